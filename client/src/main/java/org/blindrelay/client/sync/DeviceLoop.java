package org.blindrelay.client.sync;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.blindrelay.client.coverage.Coverage;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Runs a sync on its caller's thread. Tasks that are ready share one transaction, so the device is
 * unlocked, and nothing is left unsynced, whenever the loop waits.
 */
final class DeviceLoop implements Loop {
  /** The longest that an edit waits for the lock, give or take one task. */
  private static final long MAX_TURN_MILLIS = 50;

  private static final class Scheduled implements Timer {
    final long dueMillis;
    final long order;

    /** Dropped when cancelled, since it may hold a whole round until it would have been due. */
    @Nullable Runnable task;

    Scheduled(long dueMillis, long order, Runnable task) {
      this.dueMillis = dueMillis;
      this.order = order;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    void run() {
      if (task != null) {
        task.run();
      }
    }
  }

  private final LeaseClock clock;
  private final SyncHost host;
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final PriorityQueue<Scheduled> timers =
      new PriorityQueue<>(
          Comparator.<Scheduled>comparingLong(timer -> timer.dueMillis)
              .thenComparingLong(timer -> timer.order));
  private final Coverage coverage;
  private int coverageVersion;
  private Runnable restart = DeviceLoop::refuseToGoOn;
  private long scheduled;

  DeviceLoop(SyncHost host) {
    this.host = host;
    this.clock = new LeaseClock(host.platform());
    this.coverage = host.following().coverage();
    this.coverageVersion = coverage.version();
  }

  /** Sets what starts the work anew when a space is followed or freed. Otherwise it fails. */
  void whenOutdated(Runnable restart) {
    this.restart = restart;
  }

  private static void refuseToGoOn() {
    throw new BlindrelayException("the spaces to follow changed during the sync; sync again");
  }

  ClusterSync.Environment environment(Dialer dialer) {
    return new ClusterSync.Environment(this, dialer, clock::lastReading);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Timer after(long delayMillis, Runnable task) {
    Scheduled timer = new Scheduled(nowMillis() + delayMillis, scheduled++, task);
    timers.add(timer);
    return timer;
  }

  @Override
  public long nowMillis() {
    return clock.nowMillis();
  }

  void runUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      Runnable first = await();
      host.transact(
          () -> {
            if (coverageVersion != coverage.version()) {
              coverageVersion = coverage.version();
              restart.run();
            }
            long end = nowMillis() + MAX_TURN_MILLIS;
            for (Runnable task = first; task != null; ) {
              task.run();
              task = done.getAsBoolean() || nowMillis() >= end ? null : tasks.poll();
            }
            return true;
          });
    }
  }

  private Runnable await() {
    Runnable task = null;
    while (task == null) {
      queueDueTimers();
      task = poll(timers.isEmpty() ? Long.MAX_VALUE : timers.element().dueMillis - nowMillis());
    }
    return task;
  }

  /** Timers go behind the frames that have arrived, which may make them moot. */
  private void queueDueTimers() {
    long now = nowMillis();
    while (!timers.isEmpty() && timers.element().dueMillis <= now) {
      Scheduled timer = timers.remove();
      if (timer.task != null) {
        tasks.add(timer::run);
      }
    }
  }

  private @Nullable Runnable poll(long millis) {
    try {
      return tasks.poll(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  static BlindrelayException interrupted(InterruptedException e) {
    Thread.currentThread().interrupt();
    return new BlindrelayException("the sync was interrupted; the next one resumes it", e);
  }
}
