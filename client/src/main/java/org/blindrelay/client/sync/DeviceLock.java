package org.blindrelay.client.sync;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;

/** A device's one lock. It is fair and reentrant, and tells its holder when another wants it. */
public final class DeviceLock {
  private final ReentrantLock lock = new ReentrantLock(true);
  private final AtomicInteger waiting = new AtomicInteger();
  private volatile Runnable whenWanted = () -> {};

  public void lock() {
    if (lock.isHeldByCurrentThread()) {
      lock.lock();
      return;
    }
    waiting.incrementAndGet();
    whenWanted.run();
    lock.lock();
    waiting.decrementAndGet();
  }

  public void unlock() {
    if (!isNested()) {
      whenWanted = () -> {};
    }
    lock.unlock();
  }

  /** Whether this thread holds it more than once. */
  public boolean isNested() {
    return lock.getHoldCount() > 1;
  }

  /**
   * Until the holder lets go, each thread that starts to wait runs this first. Ask {@link
   * #isWanted} afterwards, for those that already wait.
   */
  void whenWanted(Runnable wake) {
    whenWanted = wake;
  }

  /** Whether a thread is waiting for it. */
  public boolean isWanted() {
    return waiting.get() > 0;
  }
}
