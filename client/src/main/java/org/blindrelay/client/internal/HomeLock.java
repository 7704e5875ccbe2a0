package org.blindrelay.client.internal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.Waits;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a device's directory to one user at a time. The operating system drops the lock when its
 * process ends, so the file never needs removing.
 *
 * <p>It also drops it when the holder closes any other descriptor of the file, as an application
 * that copies its own folder does. So the file names its holder's process, which is believed for as
 * long as {@code /proc} shows that it has this very file open.
 */
final class HomeLock implements AutoCloseable {
  private static final long POLL_MILLIS = 20;
  private static final int PROCESS_BYTES = 16;
  private static final Path PROCESSES = Paths.get("/proc");

  /** Closing any descriptor of a file drops the process's lock on it, so only one may be open. */
  private static final Set<Path> HELD_BY_THIS_PROCESS = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final RandomAccessFile opened;

  private HomeLock(Path file, RandomAccessFile opened) {
    this.file = file;
    this.opened = opened;
  }

  static HomeLock acquire(Path home, Duration wait) throws IOException {
    Path file = home.toRealPath().resolve("lock");
    for (long waited = 0; ; waited += POLL_MILLIS) {
      HomeLock lock = tryAcquire(file);
      if (lock != null) {
        return lock;
      }
      if (waited >= Waits.millis(wait)) {
        throw new BlindrelayException(
            "The device in "
                + home
                + " is in use by another program or command. Try again when that has finished.");
      }
      try {
        Thread.sleep(POLL_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new BlindrelayException("Interrupted while waiting for the device in " + home, e);
      }
    }
  }

  private static @Nullable HomeLock tryAcquire(Path file) throws IOException {
    if (!HELD_BY_THIS_PROCESS.add(file)) {
      return null;
    }
    RandomAccessFile opened = null;
    HomeLock lock = null;
    try {
      opened = new RandomAccessFile(file.toFile(), "rw");
      if (opened.getChannel().tryLock() != null && !isHeldByNamedProcess(file, opened)) {
        nameThisProcess(opened);
        lock = new HomeLock(file, opened);
      }
      return lock;
    } finally {
      if (lock == null) {
        release(file, opened);
      }
    }
  }

  private static boolean isHeldByNamedProcess(Path file, RandomAccessFile opened)
      throws IOException {
    byte[] content = new byte[PROCESS_BYTES];
    opened.read(content);
    String holder = new String(content, US_ASCII).trim();
    if (!holder.matches("[0-9]+") || holder.equals(thisProcess())) {
      return false;
    }
    File[] descriptors = PROCESSES.resolve(holder).resolve("fd").toFile().listFiles();
    return descriptors != null && Arrays.stream(descriptors).anyMatch(one -> leadsTo(one, file));
  }

  private static boolean leadsTo(File descriptor, Path file) {
    try {
      return Files.isSameFile(descriptor.toPath(), file);
    } catch (IOException closed) {
      return false;
    }
  }

  /** Empty where there is no {@code /proc}. */
  private static String thisProcess() {
    try {
      return Files.readSymbolicLink(PROCESSES.resolve("self")).toString();
    } catch (IOException e) {
      return "";
    }
  }

  private static void nameThisProcess(RandomAccessFile opened) {
    byte[] name = Arrays.copyOf(thisProcess().getBytes(US_ASCII), PROCESS_BYTES);
    try {
      opened.seek(0);
      opened.write(name);
    } catch (IOException e) {
      // A full disk must not keep the device shut. The system's lock then stands alone.
    }
  }

  private static void release(Path file, @Nullable RandomAccessFile opened) throws IOException {
    try {
      if (opened != null) {
        opened.close();
      }
    } finally {
      HELD_BY_THIS_PROCESS.remove(file);
    }
  }

  @Override
  public void close() {
    try {
      release(file, opened);
    } catch (IOException e) {
      throw new StoreException("Cannot release " + file + ": " + e, e);
    }
  }
}
