package org.blindrelay.client.sync;

import java.time.Instant;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.sync.cluster.ClusterSync;
import org.blindrelay.sync.state.Coverage;
import org.jspecify.annotations.Nullable;

/**
 * Runs a sync on its caller's thread, in turns that are one transaction each. A turn that has
 * written something waits for more frames, so that they share its fsync, but only while no other
 * thread wants the device. Nothing is left unsynced while the device is unlocked.
 */
final class DeviceLoop implements Loop {
  /** The longest that an edit waits for the lock, give or take one task and the fsync. */
  private static final long WANTED_TURN_MILLIS = 50;

  /** The most progress that a crash undoes. */
  private static final long MAX_TURN_MILLIS = 500;

  /** Keeps the store's log short. */
  private static final long MAX_TURN_BYTES = 4 << 20;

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
  private final LoopHost host;
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final PriorityQueue<Scheduled> timers =
      new PriorityQueue<>(
          Comparator.<Scheduled>comparingLong(timer -> timer.dueMillis)
              .thenComparingLong(timer -> timer.order));
  private final Coverage coverage;
  private int coverageVersion;
  private Runnable restart = DeviceLoop::refuseToGoOn;
  private Runnable endOfTurn = () -> {};
  private long scheduled;

  /** Nothing may go to the next cluster before the notice that leads there is on the disk. */
  private volatile boolean hasRelocated;

  DeviceLoop(LoopHost host) {
    this(host, new LeaseClock(host.platform()));
  }

  DeviceLoop(LoopHost host, LeaseClock clock) {

    this.host = host;
    this.clock = clock;
    this.coverage = host.following().coverage();
    this.coverageVersion = coverage.version();
  }

  /** Sets what starts the work anew when a space is followed or freed. Otherwise it fails. */
  void whenOutdated(Runnable restart) {
    this.restart = restart;
  }

  /** Sets the last thing that each turn does while it has the device. */
  void atEndOfTurn(Runnable task) {
    endOfTurn = task;
  }

  private static void refuseToGoOn() {
    throw new BlindrelayException("the spaces to follow changed during the sync; sync again");
  }

  ClusterSync.Environment environment(Dialer dialer) {
    return new ClusterSync.Environment(this, dialer, clock::lastReading, Instant::now);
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
    return clock.steadyMillis();
  }

  @Override
  public LongSupplier leaseTimer() {
    return clock.leaseTimer();
  }

  void runUntil(BooleanSupplier done) {
    Runnable wake = () -> tasks.add(() -> {});
    Runnable endTurn = () -> hasRelocated = true;
    coverage.versionListeners.add(wake);
    host.syncActivity().relocationListeners.add(endTurn);
    try {
      while (!done.getAsBoolean()) {
        Runnable first = await();
        host.transact(
            () -> {
              turn(first, done);
              return true;
            });
      }
    } finally {
      coverage.versionListeners.remove(wake);
      host.syncActivity().relocationListeners.remove(endTurn);
    }
  }

  private void turn(Runnable first, BooleanSupplier done) {
    if (coverageVersion != coverage.version()) {
      coverageVersion = coverage.version();
      restart.run();
    }
    long began = nowMillis();
    hasRelocated = false;
    host.lock().whenWanted(() -> tasks.add(() -> {}));
    for (Runnable task = done.getAsBoolean() ? null : first; task != null; ) {
      task.run();
      task = done.getAsBoolean() || hasRelocated ? null : nextInTurn(began);
    }
    endOfTurn.run();
  }

  private @Nullable Runnable nextInTurn(long began) {
    while (true) {
      boolean wanted = host.lock().isWanted();
      long left = began + (wanted ? WANTED_TURN_MILLIS : MAX_TURN_MILLIS) - nowMillis();
      if (left <= 0 || host.unsyncedBytes() >= MAX_TURN_BYTES) {
        return null;
      }
      queueDueTimers();
      if (wanted || host.unsyncedBytes() == 0) {
        return tasks.poll();
      }
      try {
        Runnable task = poll(left);
        if (task != null) {
          return task;
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt(); // The next wait throws, once this turn is on disk.
        return null;
      }
    }
  }

  private Runnable await() {
    Runnable task = null;
    try {
      while (task == null) {
        queueDueTimers();
        task = poll(Long.MAX_VALUE);
      }
    } catch (InterruptedException e) {
      throw interrupted(e);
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

  /** Waits for a task, but not past the next timer. */
  private @Nullable Runnable poll(long millis) throws InterruptedException {
    long untilTimer = timers.isEmpty() ? millis : timers.element().dueMillis - nowMillis();
    return tasks.poll(Math.min(millis, untilTimer), TimeUnit.MILLISECONDS);
  }

  static BlindrelayException interrupted(InterruptedException e) {
    Thread.currentThread().interrupt();
    return new BlindrelayException("the sync was interrupted; the next one resumes it", e);
  }
}
