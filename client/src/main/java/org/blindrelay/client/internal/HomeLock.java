package org.blindrelay.client.internal;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.Waits;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a device's directory to one user at a time. The operating system drops the lock when its
 * process ends, so the file never needs removing.
 */
final class HomeLock implements AutoCloseable {
  private static final long POLL_MILLIS = 20;

  /** Closing any channel to a file drops the process's lock on it, so only one may be open. */
  private static final Set<Path> HELD_BY_THIS_PROCESS = ConcurrentHashMap.newKeySet();

  private final Path file;
  private final FileChannel channel;

  private HomeLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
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
    FileChannel channel = null;
    HomeLock lock = null;
    try {
      channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      lock = channel.tryLock() == null ? null : new HomeLock(file, channel);
      return lock;
    } finally {
      if (lock == null) {
        release(file, channel);
      }
    }
  }

  private static void release(Path file, @Nullable FileChannel channel) throws IOException {
    try {
      if (channel != null) {
        channel.close();
      }
    } finally {
      HELD_BY_THIS_PROCESS.remove(file);
    }
  }

  @Override
  public void close() {
    try {
      release(file, channel);
    } catch (IOException e) {
      throw new StoreException("Cannot release " + file + ": " + e, e);
    }
  }
}
