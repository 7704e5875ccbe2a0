package org.blindrelay.client.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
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
 * that copies its own folder does. So the holder keeps taking the lock again, and names itself in
 * the file until it lets go. Whoever finds a free lock with a name in it looks for that {@link
 * LockHolder}, and if it is out of sight, gives it time to take the lock again.
 */
final class HomeLock implements AutoCloseable {
  private static final long POLL_MILLIS = 20;
  private static final long RENEW_MILLIS = 250;
  private static final long UNSEEN_HOLDER_MILLIS = 2000;
  private static final int NAME_BYTES = 48;

  /** Closing any descriptor of a file drops the process's lock on it, so only one may be open. */
  private static final Map<Path, HomeLock> OF_THIS_PROCESS = new ConcurrentHashMap<>();

  /** Runs while there is a lock to renew. Guarded by the class. */
  private static @Nullable Thread renewer;

  private enum Attempt {
    TAKEN,
    IN_USE,
    PERHAPS_IN_USE
  }

  private final Path file;

  /** The first byte and the rest, so that one stays locked while the other is taken again. */
  private final @Nullable FileLock[] halves = new FileLock[2];

  private @Nullable RandomAccessFile opened;

  private HomeLock(Path file) {
    this.file = file;
  }

  static HomeLock acquire(Path home, Duration wait) throws IOException {
    HomeLock lock = new HomeLock(home.toRealPath().resolve("lock"));
    long freeFor = 0;
    for (long waited = 0; ; waited += POLL_MILLIS) {
      Attempt attempt = lock.tryAcquire(freeFor >= UNSEEN_HOLDER_MILLIS);
      if (attempt == Attempt.TAKEN) {
        startRenewing();
        return lock;
      }
      freeFor = attempt == Attempt.IN_USE ? 0 : freeFor + POLL_MILLIS;
      if (attempt == Attempt.IN_USE && waited >= Waits.millis(wait)) {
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

  private synchronized Attempt tryAcquire(boolean waitedOutHolder) throws IOException {
    if (OF_THIS_PROCESS.putIfAbsent(file, this) != null) {
      return Attempt.IN_USE;
    }
    Attempt attempt = Attempt.IN_USE;
    try {
      RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw");
      opened = content;
      if (lockHalves(content)) {
        byte[] name = new byte[NAME_BYTES];
        content.read(name);
        attempt =
            switch (LockHolder.of(new String(name, US_ASCII).trim(), file)) {
              case GONE -> Attempt.TAKEN;
              case THERE -> Attempt.IN_USE;
              case OUT_OF_SIGHT -> waitedOutHolder ? Attempt.TAKEN : Attempt.PERHAPS_IN_USE;
            };
      }
      if (attempt == Attempt.TAKEN) {
        sign(content, LockHolder.thisProcess());
      }
      return attempt;
    } finally {
      if (attempt != Attempt.TAKEN) {
        release();
      }
    }
  }

  private boolean lockHalves(RandomAccessFile content) throws IOException {
    for (int half = 0; half < halves.length; half++) {
      FileLock held = halves[half];
      halves[half] = null;
      if (held != null) {
        held.release();
      }
      halves[half] = content.getChannel().tryLock(half, half == 0 ? 1 : Long.MAX_VALUE - 1, false);
    }
    return Arrays.stream(halves).allMatch(Objects::nonNull);
  }

  private static void sign(RandomAccessFile content, String name) {
    try {
      content.seek(0);
      content.write(Arrays.copyOf(name.getBytes(US_ASCII), NAME_BYTES));
    } catch (IOException e) {
      // A full disk must not keep the device shut. The system's lock then stands alone.
    }
  }

  private static synchronized void startRenewing() {
    if (renewer == null) {
      Thread thread = new Thread(HomeLock::renewAll, "blindrelay-lock");
      thread.setDaemon(true);
      thread.start();
      renewer = thread;
    }
  }

  private static synchronized boolean goesOnRenewing() {
    if (OF_THIS_PROCESS.isEmpty()) {
      renewer = null;
    }
    return renewer != null;
  }

  private static void renewAll() {
    while (goesOnRenewing()) {
      try {
        MILLISECONDS.sleep(RENEW_MILLIS);
        OF_THIS_PROCESS.values().forEach(HomeLock::renew);
      } catch (InterruptedException | OutOfMemoryError e) {
        // The devices are still open, so their locks are still needed.
      }
    }
  }

  private synchronized void renew() {
    try {
      if (opened != null) {
        lockHalves(opened);
      }
    } catch (IOException e) {
      // The next round tries again.
    }
  }

  private void release() throws IOException {
    try (RandomAccessFile unused = opened) {
      opened = null;
      Arrays.fill(halves, null);
    } finally {
      OF_THIS_PROCESS.remove(file, this);
    }
  }

  @Override
  public synchronized void close() {
    try {
      if (opened != null) {
        sign(opened, "");
      }
      release();
    } catch (IOException e) {
      throw new StoreException("Cannot release " + file + ": " + e, e);
    }
  }
}
