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
  private final Loop atOnce;
  private final List<Waiter> asked = new ArrayList<>();

  /** These take any fsync. {@link #asked} guards them. */
  private final List<Runnable> riders = new ArrayList<>();

  private volatile long busySinceMillis = IDLE;
  private final long[] recentMillis = new long[3];
  private int oldest;
  private volatile long usualMillis;

  /** {@code atOnce} is the same loop, without the spacing. */
  DiskSyncer(Runnable fsync, Runnable unnotedFsync, Loop loop, Loop atOnce) {
    this.fsync = fsync;
    this.unnotedFsync = unnotedFsync;
    this.loop = loop;
    this.atOnce = atOnce;
  }

  void sync(Waiter waiter) {
    synchronized (asked) {
      asked.add(waiter);
      if (asked.size() > 1) {
        return;
      }
    }
    loop.execute(this::syncNoted);
  }

  /** Runs a task after the next fsync, and asks for none. No notary needs to hear of that one. */
  void afterNext(Runnable task) {
    synchronized (asked) {
      riders.add(task);
    }
  }

  /** Ends the wait of such tasks. It takes no waiter along, or notes would cause notes. */
  void syncIfAwaited() {
    synchronized (asked) {
      if (riders.isEmpty()) {
        return;
      }
    }
    atOnce.execute(this::syncUnnoted);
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

  private List<Runnable> takeRiders() {
    synchronized (asked) {
      List<Runnable> taken = new ArrayList<>(riders);
      riders.clear();
      return taken;
    }
  }

  private void syncUnnoted() {
    List<Runnable> done = takeRiders();
    if (!done.isEmpty()) {
      run(unnotedFsync, done);
    }
  }

  private void syncNoted() {
    List<Runnable> done = takeRiders();
    synchronized (asked) {
      asked.forEach(waiter -> done.add(waiter.fsyncBegins()));
      asked.clear();
    }
    run(fsync, done);
  }

  private void run(Runnable sync, List<Runnable> done) {
    busySinceMillis = loop.nowMillis();
    sync.run();
    recentMillis[oldest] = busyMillis();
    oldest = (oldest + 1) % recentMillis.length;
    usualMillis = Math.min(recentMillis[0], Math.min(recentMillis[1], recentMillis[2]));
    busySinceMillis = IDLE;
    done.forEach(Runnable::run);
  }
}
