package org.blindrelay.sync.background;

import java.util.function.LongSupplier;
import org.blindrelay.reconcile.Loop;

/** Notices that the device has slept, or its process was frozen. Its links may have died unseen. */
final class Waking {
  private static final int CHECK_MILLIS = 2000;

  /** More than lies between two pulses on a metered link, each of which may wake the device. */
  private static final int MIN_SLEEP_MILLIS = 8000;

  private final Loop loop;
  private final Runnable woke;
  private Loop.Timer timer;

  Waking(Loop loop, Runnable woke) {
    this.loop = loop;
    this.woke = woke;
    this.timer = checkLater();
  }

  /** Of the loop's clocks, only that of leases is sure to count sleep. */
  private Loop.Timer checkLater() {
    LongSupplier elapsed = loop.leaseTimer();
    return loop.after(
        CHECK_MILLIS,
        () -> {
          boolean slept = elapsed.getAsLong() >= MIN_SLEEP_MILLIS;
          timer = checkLater();
          if (slept) {
            woke.run();
          }
        });
  }

  void stop() {
    timer.cancel();
  }
}
