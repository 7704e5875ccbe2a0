package org.blindrelay.server;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.blindrelay.reconcile.Loop;

/**
 * Spaces out a busy node's rounds of writes, so that each carries more frames. A small packet costs
 * both machines far more than the frames in it do. Below the sustained rate, and in a short burst,
 * nothing waits. Thread-safe.
 */
final class WritePace {
  private static final int BURST_MILLIS = 100;
  private static final int MAX_WAIT_MILLIS = 8;

  private final Loop clock;
  private final int writesPerMilli;
  private final Executor workers;
  private final List<Runnable> held = new ArrayList<>();

  /** When the writes so far are paid for, in units of one write. */
  private long paidAt = Long.MIN_VALUE;

  /** The clock must take timers from any thread. */
  WritePace(Loop clock, int cores, Executor workers) {
    this.clock = clock;
    this.writesPerMilli = Math.max(2, cores / 2);
    this.workers = workers;
  }

  /** Hands a writer to the workers, now or with the next round. */
  synchronized void write(Runnable writer) {
    long now = clock.nowMillis();
    long wait = Math.max(now, paidAt / writesPerMilli) - now;
    long earliest = (now - BURST_MILLIS) * writesPerMilli;
    long latest = (now + MAX_WAIT_MILLIS) * writesPerMilli;
    paidAt = Math.min(latest, Math.max(paidAt, earliest) + 1);
    if (wait == 0) {
      workers.execute(writer);
      return;
    }
    if (held.isEmpty()) {
      clock.after(wait, this::release);
    }
    held.add(writer);
  }

  private synchronized void release() {
    held.forEach(workers::execute);
    held.clear();
  }
}
