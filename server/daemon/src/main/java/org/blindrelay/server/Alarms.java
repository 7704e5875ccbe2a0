package org.blindrelay.server;

import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.blindrelay.reconcile.Loop;
import org.jspecify.annotations.Nullable;

/** The timers of all of a {@link Reactor}'s loops. Thread-safe. */
final class Alarms {
  private static final long NEVER = Long.MAX_VALUE / 2;

  private final Runnable onEarlier;

  /** Most alarms are cancelled. They stay until they come first, or are half of all. */
  private final PriorityQueue<Alarm> pending = new PriorityQueue<>();

  private int cancelled;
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
      first = at < firstDue();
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
      return Math.min(Integer.MAX_VALUE, firstDue() - nowMillis());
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
      Alarm due = firstDue() > now ? null : pending.remove();
      if (due != null) {
        due.rung = true;
      }
      return due;
    }
  }

  private long firstDue() {
    Alarm first;
    while ((first = pending.peek()) != null && first.task == null) {
      pending.remove();
      cancelled--;
    }
    return first == null ? NEVER : first.at;
  }

  private final class Alarm implements Loop.Timer, Runnable, Comparable<Alarm> {
    private final long at;
    private final long number;
    private final Executor loop;
    private boolean rung;

    /** Null once it is cancelled. It may have rung by then, and be waiting in its loop's queue. */
    private @Nullable Runnable task;

    Alarm(long at, long number, Executor loop, Runnable task) {
      this.at = at;
      this.number = number;
      this.loop = loop;
      this.task = task;
    }

    @Override
    public void cancel() {
      synchronized (pending) {
        cancelled += rung || task == null ? 0 : 1;
        task = null;
        if (cancelled > pending.size() / 2) {
          pending.removeIf(alarm -> alarm.task == null);
          cancelled = 0;
        }
      }
    }

    @Override
    public void run() {
      Runnable due = task; // Any thread may cancel it meanwhile.
      if (due != null) {
        due.run();
      }
    }

    @Override
    public int compareTo(Alarm other) {
      return at == other.at ? Long.compare(number, other.number) : Long.compare(at, other.at);
    }
  }
}
