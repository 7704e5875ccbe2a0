package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.reconcile.Loop;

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

  private final Runnable fsync;
  private final Runnable unnotedFsync;
  private final Loop loop;
  private final List<Waiter> asked = new ArrayList<>();

  private boolean isToBeNoted;
  private boolean isDue;

  private volatile long busySinceMillis = IDLE;
  private final long[] recentMillis = new long[3];
  private int oldest;
  private volatile long usualMillis;

  DiskSyncer(Runnable fsync, Runnable unnotedFsync, Loop loop) {
    this.fsync = fsync;
    this.unnotedFsync = unnotedFsync;
    this.loop = loop;
  }

  void sync(Waiter waiter) {
    synchronized (asked) {
      isToBeNoted = true;
      asked.add(waiter);
    }
    syncIfAwaited();
  }

  /** Runs a task after the next fsync, and asks for none. No notary needs to hear of that one. */
  void afterNext(Runnable task) {
    synchronized (asked) {
      asked.add(() -> task);
    }
  }

  void syncIfAwaited() {
    synchronized (asked) {
      if (isDue || asked.isEmpty()) {
        return;
      }
      isDue = true;
    }
    loop.execute(this::syncNow);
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
    Runnable sync;
    synchronized (asked) {
      sync = isToBeNoted ? fsync : unnotedFsync;
      isToBeNoted = false;
      isDue = false;
      asked.forEach(waiter -> done.add(waiter.fsyncBegins()));
      asked.clear();
    }
    busySinceMillis = loop.nowMillis();
    sync.run();
    recentMillis[oldest] = busyMillis();
    oldest = (oldest + 1) % recentMillis.length;
    usualMillis = Math.min(recentMillis[0], Math.min(recentMillis[1], recentMillis[2]));
    busySinceMillis = IDLE;
    done.forEach(Runnable::run);
  }
}
