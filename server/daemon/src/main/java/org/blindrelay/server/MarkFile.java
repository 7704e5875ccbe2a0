package org.blindrelay.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Arrays;
import java.util.Set;
import org.blindrelay.format.PublicKey;
import org.blindrelay.membership.ratis.ChamberMark;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.replica.notary.FsyncWatermark;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link FsyncWatermark}, as a locked and mapped file in shared memory. It holds the run,
 * the count and the leases' end, and then the node's directory, so that it can be cleared away once
 * that has gone. After a zero byte, its voter's {@link ChamberMark} follows.
 *
 * <p>That end is a reading of {@code System.nanoTime}, which on Linux is one clock for all
 * processes until the next boot.
 */
public final class MarkFile implements FsyncWatermark, AutoCloseable {
  private static final Path MEMORY = Path.of("/dev/shm");
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");
  private static final int LEASES_END = 2 * Long.BYTES;
  private static final int BYTES = 3 * Long.BYTES;

  private final FileChannel channel;
  private final ByteBuffer memory;
  private final ChamberMark chamber;

  private MarkFile(FileChannel channel, NodeDirectory node) throws IOException {
    this.channel = channel;
    // Written before it is mapped, so that a full file system fails here.
    byte[] directory = node.path().toAbsolutePath().toString().getBytes(UTF_8);
    int padded = (directory.length / Long.BYTES + 1) * Long.BYTES;
    int chamberBytes = ChamberMark.LONGS * Long.BYTES;
    if (channel.size() != BYTES + padded + chamberBytes) {
      channel.truncate(BYTES);
      channel.write(ByteBuffer.allocate(chamberBytes), BYTES + padded);
    }
    channel.write(ByteBuffer.wrap(Arrays.copyOf(directory, padded)), BYTES);
    this.chamber =
        new ChamberMark(
            channel
                .map(FileChannel.MapMode.READ_WRITE, BYTES + padded, chamberBytes)
                .asLongBuffer());
    this.memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
    long left = Math.min(leaseMillisLeft(), ReceiptDigests.LEASE_CAP_MILLIS);
    memory.putLong(LEASES_END, Alarms.nowMillis() + left);
  }

  /** Where the mark of the node with this key and directory is. Deleting it is always safe. */
  public static Path path(NodeDirectory node, PublicKey key) throws IOException {
    return folder(node).resolve(key.toString());
  }

  private static Path folder(NodeDirectory node) throws IOException {
    return MEMORY.resolve("blindrelay-" + owner(node).getName());
  }

  private static UserPrincipal owner(NodeDirectory node) throws IOException {
    return Files.getOwner(node.lock());
  }

  /** Whether the node has run on this machine since it booted, and its process has ended. */
  static boolean isAbandoned(NodeDirectory node, PublicKey key) {
    try (FileChannel channel = FileChannel.open(path(node, key), WRITE)) {
      return channel.tryLock() != null;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns null, and logs why, if this process can have no mark. */
  static @Nullable MarkFile open(NodeDirectory node, PublicKey key) {
    try {
      Path file = path(node, key);
      deleteOrphans(privateFolder(node));
      FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
      try {
        if (channel.tryLock() == null) {
          throw new IOException("another process has " + file);
        }
        return new MarkFile(channel, node);
      } catch (IOException e) {
        channel.close();
        throw e;
      }
    } catch (IOException e) {
      Log.line("no mark in memory, so each start will wait for both peers: " + e);
      return null;
    }
  }

  /** The folder of the marks, which is in memory and closed to other users. */
  static Path privateFolder(NodeDirectory node) throws IOException {
    if (!Files.getFileStore(MEMORY).type().equals("tmpfs")) {
      throw new IOException(MEMORY + " is not in memory");
    }
    createPrivately(folder(node), owner(node));
    return folder(node);
  }

  /** Anyone may make a folder there, and whoever can write a mark can pass off an old disk. */
  private static void createPrivately(Path folder, UserPrincipal owner) throws IOException {
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(PRIVATE));
    PosixFileAttributes found =
        Files.readAttributes(folder, PosixFileAttributes.class, NOFOLLOW_LINKS);
    if (!found.owner().equals(owner) || !found.permissions().equals(PRIVATE)) {
      throw new IOException(folder + " is open to another user");
    }
  }

  private static void deleteOrphans(Path folder) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
      for (Path file : files) {
        if (isOrphan(file)) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  private static boolean isOrphan(Path file) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      int start = Math.min(BYTES, bytes.length);
      Path directory =
          Path.of(new String(bytes, start, bytes.length - start, UTF_8).split("\0", 2)[0]);
      return directory.isAbsolute() && Files.notExists(directory);
    } catch (IOException | InvalidPathException e) {
      return false; // Another node is deleting or writing it.
    }
  }

  ChamberMark chamber() {
    return chamber;
  }

  @Override
  public synchronized Fsync get() {
    return new Fsync(memory.getLong(0), memory.getLong(Long.BYTES));
  }

  /** The run goes first: a kill in between must not leave the last run with a lower count. */
  @Override
  public synchronized void set(Fsync fsync) {
    memory.putLong(0, fsync.run());
    VarHandle.storeStoreFence();
    memory.putLong(Long.BYTES, fsync.count());
  }

  @Override
  public synchronized void leased(long millis) {
    if (millis >= leaseMillisLeft()) {
      memory.putLong(LEASES_END, Alarms.nowMillis() + millis + 1);
    }
  }

  @Override
  public synchronized long leaseMillisLeft() {
    return Math.max(0, memory.getLong(LEASES_END) - Alarms.nowMillis());
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
