package org.blindrelay.server;

import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.blindrelay.reconcile.Loop;
import org.jspecify.annotations.Nullable;

/** The timers of all of a {@link Reactor}'s loops. Thread-safe. */
final class Alarms {
  private final Runnable onEarlier;
  private final TreeSet<Alarm> pending = new TreeSet<>();
  private long lastNumber;

  /** {@code onEarlier} runs when an alarm is set that is due before all others. */
  Alarms(Runnable onEarlier) {
    this.onEarlier = onEarlier;
  }

  /** If the machine sleeps this runs slow, which on a server only makes leases last longer. */
  static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Once one of the loop's own tasks has cancelled the result, {@code task} never runs. */
  Loop.Timer set(long delayMillis, Executor loop, Runnable task) {
    // The clock rounds down, and a lease must not end early.
    long at = nowMillis() + delayMillis + Long.signum(delayMillis);
    Alarm alarm;
    boolean first;
    synchronized (pending) {
      alarm = new Alarm(at, ++lastNumber, loop, task);
      first = pending.isEmpty() || at < pending.first().at;
      pending.add(alarm);
    }
    if (first) {
      onEarlier.run();
    }
    return alarm;
  }

  /** How long until the next is due. */
  long waitMillis() {
    synchronized (pending) {
      return pending.isEmpty() ? Integer.MAX_VALUE : pending.first().at - nowMillis();
    }
  }

  /** Queues the tasks that are due on their loops. */
  void ring() {
    long now = nowMillis();
    for (Alarm alarm; (alarm = takeDue(now)) != null; ) {
      alarm.loop.execute(alarm);
    }
  }

  private @Nullable Alarm takeDue(long now) {
    synchronized (pending) {
      return pending.isEmpty() || pending.first().at > now ? null : pending.pollFirst();
    }
  }

  private final class Alarm implements Loop.Timer, Runnable, Comparable<Alarm> {
    private final long at;
    private final long number;
    private final Executor loop;
    private final Runnable task;
    private boolean cancelled;

    Alarm(long at, long number, Executor loop, Runnable task) {
      this.at = at;
      this.number = number;
      this.loop = loop;
      this.task = task;
    }

    @Override
    public void cancel() {
      cancelled = true; // It may have rung, and be waiting in its loop's queue.
      synchronized (pending) {
        pending.remove(this);
      }
    }

    @Override
    public void run() {
      if (!cancelled) {
        task.run();
      }
    }

    @Override
    public int compareTo(Alarm other) {
      return at == other.at ? Long.compare(number, other.number) : Long.compare(at, other.at);
    }
  }
}
