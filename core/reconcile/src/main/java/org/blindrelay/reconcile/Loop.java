package org.blindrelay.reconcile;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Runs tasks one at a time, and tells the time. Protocol classes have no other thread or clock. */
public interface Loop extends Executor {
  /** A task that has yet to run. */
  interface Timer {
    void cancel();
  }

  /** Queues a task behind those already queued. May be called from any thread. */
  @Override
  void execute(Runnable task);

  /** Runs a task later. Call this, and cancel its result, only from the loop's own tasks. */
  Timer after(long delayMillis, Runnable task);

  /**
   * Milliseconds since some moment. It never goes back. On a device it may not count time asleep.
   */
  long nowMillis();

  /** Starts to count milliseconds for a lease. In doubt it counts too many, never too few. */
  default LongSupplier leaseTimer() {
    long start = nowMillis();
    return () -> nowMillis() - start;
  }
}
