package org.blindrelay.server;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.blindrelay.transport.Daemons;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run a node's jobs, earliest deadline first. Thread-safe.
 *
 * <p>Waking a thread costs more than most jobs do. So one worker does everything for as long as it
 * keeps up, and when it has nothing left it waits in the selector. Another is called in only when a
 * job is overdue and a core is free, or to stand in for one that is stuck in a job, as on a disk
 * that hangs. A job that is stuck therefore holds up no other for long.
 */
final class Workers {
  /** A job that has waited this long is worth another thread's wake-up. */
  private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Together these bound a node's silence, to under the 100 ms between its pulses. */
  private static final long STUCK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final Duration LOOK_EVERY = Duration.ofMillis(25);

  /** After a look that found every worker at rest. Looking is most of an idle node's work. */
  private static final Duration LOOK_AGAIN_AT_REST = Duration.ofMillis(75);

  private record Job(long queuedNanos, long dueNanos, Runnable work) implements Comparable<Job> {

    @Override
    public int compareTo(Job other) {
      return Long.signum(dueNanos - other.dueNanos);
    }
  }

  private final int cores;
  private final Runnable wakeSelector;
  private final Consumer<Throwable> onFailure;

  /** Guards the fields below, and those of each worker. */
  private final Object lock = new Object();

  private final Queue<Job> jobs = new PriorityQueue<>();
  private final List<Worker> all = new ArrayList<>();
  private final Deque<Worker> parked = new ArrayDeque<>();
  private @Nullable Job last;
  private @Nullable Worker selecting;

  /** The workers that will soon look for a job: those that are not parked, selecting or stuck. */
  private int active;

  private volatile boolean stopped;

  /** A job must not throw. If one does, its thread ends and {@code onFailure} is told. */
  Workers(int cores, Runnable wakeSelector, Consumer<Throwable> onFailure) {
    this.cores = cores;
    this.wakeSelector = wakeSelector;
    this.onFailure = onFailure;
    Daemons.start("stand-ins", this::replaceStuckWorkers);
  }

  static boolean isWorker() {
    return Thread.currentThread() instanceof Worker;
  }

  void submit(Runnable work, Turn turn) {
    long now = System.nanoTime();
    Job job = new Job(now, now + turn.slackNanos, work);
    Runnable call;
    synchronized (lock) {
      jobs.add(job);
      call = callOneIfBehind(now);
    }
    run(call);
  }

  /**
   * Runs a job once all others have ended, or else at the given time. Only a job may call this, and
   * only one such may wait.
   */
  void submitLast(Runnable work, long dueNanos) {
    synchronized (lock) {
      last = new Job(dueNanos, dueNanos, work);
    }
  }

  /**
   * Returns whether the calling job may block in the selector, because no other job waits. If so it
   * must call {@link #leaveSelector} afterwards.
   */
  boolean enterSelector() {
    synchronized (lock) {
      if (stopped || !jobs.isEmpty()) {
        return false;
      }
      selecting = (Worker) Thread.currentThread();
      selecting.setActive(false);
      return true;
    }
  }

  void leaveSelector() {
    synchronized (lock) {
      selecting = null;
      ((Worker) Thread.currentThread()).activate();
    }
  }

  /** Ends the wait in the selector, if there is one. */
  void interruptSelector() {
    Runnable call;
    synchronized (lock) {
      call = selecting == null ? null : callOne();
    }
    run(call);
  }

  /** Drops the queued jobs, and waits a while for those that run. */
  void stop() {
    List<Worker> ending;
    synchronized (lock) {
      stopped = true;
      ending = List.copyOf(all);
    }
    wakeSelector.run();
    ending.forEach(LockSupport::unpark);
    Polling.until(Duration.ofSeconds(10), () -> ending.stream().noneMatch(Thread::isAlive));
  }

  /** Makes one more worker active, and returns what wakes it, to be run outside the lock. */
  private @Nullable Runnable callOne() {
    if (stopped) {
      return null;
    }
    if (selecting != null) {
      selecting.activate();
      selecting = null;
      return wakeSelector;
    }
    if (!parked.isEmpty()) {
      Worker worker = parked.pop();
      worker.activate();
      return () -> LockSupport.unpark(worker);
    }
    // Enough for a stand-in for each shard, the gateway and the selector.
    if (all.size() == 2 * cores + 2) {
      return null;
    }
    Worker worker = new Worker("worker-" + all.size());
    all.add(worker);
    worker.activate();
    return worker::start;
  }

  private @Nullable Runnable callOneIfBehind(long now) {
    Job first = jobs.isEmpty() ? last : jobs.peek();
    boolean behind = first != null && (active == 0 || now - first.queuedNanos > OVERDUE_NANOS);
    return behind && active < cores ? callOne() : null;
  }

  private void replaceStuckWorkers() {
    boolean atRest = false;
    while (!stopped) {
      Polling.pause(atRest ? LOOK_AGAIN_AT_REST : LOOK_EVERY);
      Runnable call;
      synchronized (lock) {
        long now = System.nanoTime();
        atRest = true;
        for (Worker worker : all) {
          atRest &= worker.restsSince(now, LOOK_EVERY);
          if (now - worker.sinceNanos > STUCK_NANOS) {
            worker.setActive(false);
          }
        }
        call = callOneIfBehind(now);
      }
      run(call);
    }
  }

  private static void run(@Nullable Runnable call) {
    if (call != null) {
      call.run();
    }
  }

  private final class Worker extends Thread {
    private boolean isActive;
    private long sinceNanos;
    private long restNanos;

    Worker(String name) {
      super(name);
      setDaemon(true);
      setUncaughtExceptionHandler((unused, failure) -> onFailure.accept(failure));
    }

    void activate() {
      setActive(true);
      sinceNanos = System.nanoTime();
    }

    boolean restsSince(long now, Duration time) {
      return (equals(selecting) || parked.contains(this)) && now - sinceNanos > time.toNanos();
    }

    void setActive(boolean now) {
      active += Boolean.compare(now, isActive);
      isActive = now;
    }

    @Override
    public void run() {
      while (!stopped) {
        Job job = take();
        if (job != null) {
          job.work.run();
        } else if (restNanos > 0) {
          LockSupport.parkNanos(restNanos);
        } else {
          LockSupport.park();
        }
      }
    }

    private @Nullable Job next() {
      Job job = last;
      if (job != null && (sinceNanos - job.dueNanos >= 0 || (jobs.isEmpty() && active == 1))) {
        last = null;
        return job;
      }
      return jobs.poll();
    }

    /** Returns null if this worker is not needed. */
    private @Nullable Job take() {
      Job job;
      Runnable call;
      synchronized (lock) {
        parked.remove(this); // A park may end for no reason.
        activate();
        job = active > cores ? null : next();
        // Those that the last job waits for may be stuck.
        restNanos = last != null && active <= cores ? last.dueNanos - sinceNanos : 0;
        if (job == null) {
          setActive(false);
          parked.push(this);
        }
        call = callOneIfBehind(sinceNanos);
      }
      Workers.run(call);
      return job;
    }
  }
}
