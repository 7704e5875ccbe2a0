package org.blindrelay.server;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.replica.notary.FsyncWatermark;
import org.blindrelay.replica.notary.FsyncWatermark.Fsync;
import org.blindrelay.replica.notary.MarkedEngine;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * A file beside the store that names each of its fsyncs before anything rests on that, and so
 * outlives a power cut. It can show that a store is old. It never proves one current, since it may
 * have gone back too. It also has the folder's {@link FolderStamp}, which gives away a copy.
 */
final class FsyncNote {
  private record Content(long stamp, Fsync fsync) {
    private static final int BYTES = 4 * Long.BYTES;

    /** Null if it is torn or has rotted. */
    static @Nullable Content decode(byte[] bytes) {
      ByteBuffer in = ByteBuffer.wrap(Arrays.copyOf(bytes, BYTES));
      Content content = new Content(in.getLong(), new Fsync(in.getLong(), in.getLong()));
      return Arrays.equals(bytes, content.encode()) ? content : null;
    }

    byte[] encode() {
      ByteBuffer out = ByteBuffer.allocate(BYTES);
      CRC32C checksum = new CRC32C();
      checksum.update(out.putLong(stamp).putLong(fsync.run()).putLong(fsync.count()).array());
      return out.putLong(checksum.getValue()).array();
    }
  }

  /** While the file cannot be written, one fsync in this many tries again. */
  private static final int FSYNCS_PER_RETRY = 64;

  private final Path file;
  private final FolderStamp folder;
  private volatile boolean storeIsOld;
  private volatile boolean isCopy;
  private long stamp;
  private @Nullable Content written;
  private Fsync latest = Fsync.NONE;
  private long fsyncsUnnoted;
  private volatile Fsync shown = Fsync.NONE;

  FsyncNote(NodeDirectory node) {
    this.file = node.path().resolve("last-fsync");
    this.folder = new FolderStamp(file);
  }

  /** The last fsync that the node showed to anybody, if that is known. */
  @Nullable Fsync last() {
    Content noted = read();
    return noted == null || noted.fsync.equals(Fsync.NONE) ? null : noted.fsync;
  }

  private @Nullable Content read() {
    try {
      return Content.decode(Files.readAllBytes(file));
    } catch (IOException absentOrDamaged) {
      return null;
    }
  }

  /**
   * Call it before a run's first fsync, and give the run the watermark that it returns. The note
   * stays as it is for as long as the store lacks its fsync.
   */
  synchronized FsyncWatermark runBegins(Engine engine, FsyncWatermark memory) {
    Content noted = read();
    written = null;
    isCopy = isOfACopy();
    stamp = isCopy ? FolderStamp.OF_A_COPY : folder.isMade() && noted != null ? noted.stamp : 0;
    storeIsOld = isAheadOf(engine);
    fsyncsUnnoted = 0;
    Fsync made = noted == null || storeIsOld ? Fsync.NONE : noted.fsync;
    if (!made.equals(Fsync.NONE)) {
      MarkedEngine.keepProof(engine, made);
    }
    note(made);
    return new Noting(memory);
  }

  /** Whether the file says so, even of a node that does not run. */
  boolean isOfACopy() {
    Content noted = read();
    return noted != null && !folder.matches(noted.stamp);
  }

  /**
   * A change of owner or mode spoils the stamp as a copy does. While the note is the one that this
   * run wrote, the folder has not gone back, so it gets a new stamp.
   */
  synchronized void renewStamp() {
    if (stamp != 0
        && stamp != FolderStamp.OF_A_COPY
        && written != null
        && written.equals(read())
        && !folder.matches(stamp)) {
      stamp = 0;
      note(latest);
    }
  }

  /** Whether it names an fsync that this store lacks. */
  boolean isAheadOf(Engine engine) {
    Fsync noted = last();
    return noted != null && !MarkedEngine.hasMade(engine, noted);
  }

  /** Whether this process has shown an fsync that this store lacks, whatever the file says. */
  boolean hasShownMoreThan(Engine engine) {
    return !shown.equals(Fsync.NONE) && !MarkedEngine.hasMade(engine, shown);
  }

  boolean isStoreOld() {
    return storeIsOld;
  }

  /** Whether the folder was copied, at whatever age, and the node has not caught up since. */
  boolean isCopy() {
    return isCopy;
  }

  void caughtUp() {
    if (storeIsOld || isCopy) {
      adoptStore();
    }
  }

  private synchronized void adoptStore() {
    storeIsOld = false;
    isCopy = false;
    stamp = 0;
    note(latest);
  }

  void forget() {
    Disk.delete(file);
  }

  private synchronized void note(Fsync fsync) {
    latest = fsync;
    if (storeIsOld) {
      return;
    } else if (fsyncsUnnoted > 0 && fsyncsUnnoted % FSYNCS_PER_RETRY != 1) {
      fsyncsUnnoted++;
      return;
    }
    try {
      write();
      fsyncsUnnoted = 0;
    } catch (IOException | BlindrelayException e) {
      giveUp(e);
    }
  }

  /** In place, so that it costs the file system no metadata and no room. */
  private void write() throws IOException {
    if (stamp == 0) {
      Files.write(file, new byte[0], CREATE, APPEND); // A note that is there stays in force.
      stamp = folder.make();
    } else if (isOverwritten()) {
      stamp = FolderStamp.OF_A_COPY; // This write removes the only sign of that.
    }
    Content content = new Content(stamp, latest);
    try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rwd")) {
      out.write(content.encode());
      if (out.length() > Content.BYTES) {
        out.setLength(Content.BYTES);
      }
    }
    written = content;
  }

  private boolean isOverwritten() {
    Content noted = read();
    return written != null && noted != null && !noted.equals(written);
  }

  /** The node can do without a note, but not with one that lags. */
  private void giveUp(Exception cause) {
    try {
      forget();
    } catch (BlindrelayException e) {
      throw new StoreException(String.valueOf(e.getMessage()), cause);
    }
    stamp = 0;
    if (fsyncsUnnoted++ == 0) {
      Log.warn("cannot write " + file + " (" + cause.getMessage() + "); check its disk");
    }
  }

  private final class Noting implements FsyncWatermark {
    private final FsyncWatermark memory;

    Noting(FsyncWatermark memory) {
      this.memory = memory;
    }

    @Override
    public @Nullable Fsync get() {
      return memory.get();
    }

    @Override
    public void set(Fsync fsync) {
      shown = fsync;
      note(fsync);
      memory.set(fsync);
    }

    @Override
    public void leased(long millis) {
      memory.leased(millis);
    }

    @Override
    public long leaseMillisLeft() {
      return memory.leaseMillisLeft();
    }
  }
}
