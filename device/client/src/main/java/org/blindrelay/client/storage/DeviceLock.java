package org.blindrelay.client.storage;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.blindrelay.format.BlindrelayException;

/** A device's one lock. It is fair and reentrant, and tells its holder when another wants it. */
public final class DeviceLock {
  private final ReentrantLock lock = new ReentrantLock(true);
  private final AtomicInteger waiting = new AtomicInteger();
  private volatile Runnable whenWanted = () -> {};

  /** How often the lock was held when the running listener was called, or 0. */
  private int listenerDepth;

  @SuppressWarnings("ThreadLocalUsage") // A listener may sync another device.
  private final ThreadLocal<Boolean> isListening = ThreadLocal.withInitial(() -> false);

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
    boolean wasListening = isListening.get();
    isListening.set(true);
    try {
      callAtDepth(listener);
    } finally {
      isListening.set(wasListening);
    }
  }

  private void callAtDepth(Runnable listener) {
    if (!isHeld()) {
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

  /** Whether this thread holds it. */
  public boolean isHeld() {
    return lock.isHeldByCurrentThread();
  }

  /** A sync would wait for ever for the holder of the lock, or for a listener's thread. */
  public void checkMaySync() {
    if (isHeld() || isListening.get()) {
      throw new BlindrelayException(
          "a sync or fetch cannot run inside readTogether, an edit function or a sync listener; do"
              + " it afterwards, or on another thread");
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
