package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.store.Engine;

/**
 * Waits for the disk on a loop of its own, so that no shard does. All who ask during one fsync
 * share the next. Thread-safe.
 *
 * <p>An fsync costs as much CPU as writing 500 KB. Whoever runs the loop can space them out, by
 * starting its tasks later.
 */
final class DiskSyncer {

  private static final long IDLE = Long.MIN_VALUE;

  /** Is called on the disk's loop. */
  interface Waiter {
    /** The fsync will cover all that is written by now. Returns what to run once it has ended. */
    Runnable fsyncBegins();
  }

  private final Engine engine;
  private final Loop loop;
  private final List<Waiter> asked = new ArrayList<>();

  private volatile long busySinceMillis = IDLE;
  private final long[] recentMillis = new long[3];
  private int oldest;
  private volatile long usualMillis;

  DiskSyncer(Engine engine, Loop loop) {
    this.engine = engine;
    this.loop = loop;
  }

  void sync(Waiter waiter) {
    boolean first;
    synchronized (asked) {
      first = asked.isEmpty();
      asked.add(waiter);
    }
    if (first) {
      loop.execute(this::syncNow);
    }
  }

  /** How long the fsync that is under way has taken, or zero. */
  long busyMillis() {
    long since = busySinceMillis;
    return since == IDLE ? 0 : loop.nowMillis() - since;
  }

  /** The shortest of the last few fsyncs, since a starved process stretches some of them. */
  long usualMillis() {
    return usualMillis;
  }

  private void syncNow() {
    List<Runnable> done = new ArrayList<>();
    synchronized (asked) {
      asked.forEach(waiter -> done.add(waiter.fsyncBegins()));
      asked.clear();
    }
    busySinceMillis = loop.nowMillis();
    engine.sync();
    recentMillis[oldest] = busyMillis();
    oldest = (oldest + 1) % recentMillis.length;
    usualMillis = Math.min(recentMillis[0], Math.min(recentMillis[1], recentMillis[2]));
    busySinceMillis = IDLE;
    done.forEach(Runnable::run);
  }
}
