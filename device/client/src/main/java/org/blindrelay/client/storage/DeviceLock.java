package org.blindrelay.client.storage;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.blindrelay.format.BlindrelayException;

/** A device's one lock. It is fair and reentrant, and tells its holder when another wants it. */
public final class DeviceLock {
  private final ReentrantLock lock = new ReentrantLock(true);
  private final AtomicInteger waiting = new AtomicInteger();
  private volatile Runnable whenWanted = () -> {};

  /** How often the lock was held when the running listener was called, or 0. */
  private int listenerDepth;

  private boolean refusesSyncs;

  public void lock() {
    if (lock.isHeldByCurrentThread()) {
      lock.lock();
      return;
    }
    waiting.incrementAndGet();
    try {
      whenWanted.run();
      lock.lock();
    } finally {
      waiting.decrementAndGet();
    }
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

  /** Runs an application's listener, which may call the device. */
  public void callListener(Runnable listener) {
    if (!lock.isHeldByCurrentThread()) {
      listener.run();
      return;
    }
    int outer = listenerDepth;
    listenerDepth = lock.getHoldCount();
    try {
      listener.run();
    } finally {
      listenerDepth = outer;
    }
  }

  /** Runs a function of the application's for the holder. A sync would wait for it for ever. */
  public <T> T withoutSyncing(Supplier<T> reads) {
    boolean outer = refusesSyncs;
    refusesSyncs = true;
    try {
      return reads.get();
    } finally {
      refusesSyncs = outer;
    }
  }

  public void checkMaySync() {
    if (lock.isHeldByCurrentThread() && refusesSyncs) {
      throw new BlindrelayException(
          "a sync or fetch cannot run inside readTogether; do it before or after");
    }
  }

  /** Whether the holder's latest hold is that of a call which a listener has made. */
  public boolean isListenersCall() {
    return listenerDepth > 0 && lock.getHoldCount() == listenerDepth + 1;
  }

  /**
   * Until the holder lets go, each thread that starts to wait runs this first. Ask {@link
   * #isWanted} afterwards, for those that already wait.
   */
  public void whenWanted(Runnable wake) {
    whenWanted = wake;
  }

  /** Whether a thread is waiting for it. */
  public boolean isWanted() {
    return waiting.get() > 0;
  }
}
