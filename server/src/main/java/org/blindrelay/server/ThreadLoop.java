package org.blindrelay.server;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.blindrelay.reconcile.Loop;

/**
 * A loop on a thread of its own. A task must not throw.
 *
 * <p>Waking a thread costs more than most tasks do. So a loop is woken only if it sleeps, and a
 * loop that gives another some work wakes it only when its own step is over.
 */
class ThreadLoop implements Loop {
  private final Worker thread;

  /** Guards {@link #queued} and {@link #asleep}. */
  private final Object lock = new Object();

  private Queue<Runnable> queued = new ArrayDeque<>();
  private boolean asleep;
  private volatile boolean stopped;

  private Queue<Runnable> running = new ArrayDeque<>();
  private final TreeSet<Alarm> alarms = new TreeSet<>();
  private final List<ThreadLoop> toWake = new ArrayList<>();
  private long lastAlarm;

  /** If a task throws nevertheless, the loop ends and {@code onFailure} is told. */
  ThreadLoop(String name, Consumer<Throwable> onFailure) {
    thread = new Worker(name);
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler((unused, failure) -> onFailure.accept(failure));
  }

  final void start() {
    thread.start();
  }

  /** Drops the queued tasks, without waiting for the running one. */
  final void stop() {
    stopped = true;
    wake();
  }

  final boolean isCurrent() {
    return thread.equals(Thread.currentThread());
  }

  final boolean hasEnded() {
    return !thread.isAlive();
  }

  @Override
  public final void execute(Runnable task) {
    synchronized (lock) {
      if (stopped) {
        return;
      }
      queued.add(task);
      if (!asleep) {
        return;
      }
    }
    if (!(Thread.currentThread() instanceof Worker worker)) {
      wakeIfAsleep();
    } else if (!worker.loop().toWake.contains(this)) {
      worker.loop().toWake.add(this);
    }
  }

  private void wakeIfAsleep() {
    synchronized (lock) {
      if (!asleep) {
        return;
      }
      asleep = false;
    }
    wake();
  }

  @Override
  public final Timer after(long delayMillis, Runnable task) {
    // The clock rounds down, and a lease must not end early.
    Alarm alarm =
        new Alarm(nowMillis() + delayMillis + Long.signum(delayMillis), ++lastAlarm, task);
    alarms.add(alarm);
    return () -> alarms.remove(alarm);
  }

  /** If the machine sleeps this runs slow, which on a server only makes leases last longer. */
  @Override
  public final long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Waits for {@link #wake}, for at most that long. Zero does not wait. */
  void await(long millis) {
    if (millis > 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }
  }

  void wake() {
    LockSupport.unpark(thread);
  }

  /** Called after each wait, before the tasks. */
  void awoke() {}

  /** Called after each task. */
  void ranTask() {
    wakeOthers();
  }

  /** Called when the tasks that were queued at the start of a turn have run. */
  void endTurn() {}

  /** Called last of all. */
  void ended() {}

  final void wakeOthers() {
    while (!toWake.isEmpty()) {
      toWake.remove(toWake.size() - 1).wakeIfAsleep();
    }
  }

  private void turn() {
    long wait = alarms.isEmpty() ? Integer.MAX_VALUE : alarms.first().at - nowMillis();
    synchronized (lock) {
      wait = queued.isEmpty() ? Math.max(0, wait) : 0;
      asleep = wait > 0;
    }
    await(wait);
    synchronized (lock) {
      asleep = false;
    }
    awoke();
    runQueued();
    long now = nowMillis();
    long newest = lastAlarm;
    while (!stopped && !alarms.isEmpty() && alarms.first().isDue(now, newest)) {
      alarms.pollFirst().task.run();
      ranTask();
    }
    endTurn();
    wakeOthers();
  }

  private void runQueued() {
    synchronized (lock) {
      Queue<Runnable> empty = running;
      running = queued;
      queued = empty;
    }
    for (Runnable task; !stopped && (task = running.poll()) != null; ) {
      task.run();
      ranTask();
    }
  }

  private record Alarm(long at, long number, Runnable task) implements Comparable<Alarm> {
    /** One that another alarm has just set waits a turn, so that tasks are not starved. */
    boolean isDue(long now, long newest) {
      return at <= now && number <= newest;
    }

    @Override
    public int compareTo(Alarm other) {
      return at == other.at ? Long.compare(number, other.number) : Long.compare(at, other.at);
    }
  }

  private final class Worker extends Thread {
    Worker(String name) {
      super(name);
    }

    ThreadLoop loop() {
      return ThreadLoop.this;
    }

    @Override
    public void run() {
      while (!stopped) {
        turn();
      }
      ended();
    }
  }
}
