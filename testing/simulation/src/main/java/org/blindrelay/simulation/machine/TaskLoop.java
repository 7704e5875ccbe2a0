package org.blindrelay.simulation.machine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.reconcile.Loop;

/** One thread of a program. It runs its tasks in order, a few in each turn, at uneven speed. */
public final class TaskLoop implements Loop {
  /** The calendar's time when a run begins. */
  public static final long START_UNIX_SECONDS = 1_800_000_000;

  private static final int MAX_TASKS_PER_TURN = 4;
  private static final int MAX_WAKE_MICROS = 150;

  /** What loops share if they must not run at the same time. */
  private static final class Lock {
    final List<TaskLoop> waiting = new ArrayList<>();
    boolean held;
  }

  private final Program program;
  private final Scheduler scheduler;
  private final Consumer<Runnable> aroundTurn;
  private final Lock lock;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private boolean awake;
  private boolean stopped;

  /** {@code aroundTurn} runs each turn. Any exception that escapes it fails the run. */
  public TaskLoop(Program program, Consumer<Runnable> aroundTurn) {
    this(program, aroundTurn, new Lock());
  }

  private TaskLoop(Program program, Consumer<Runnable> aroundTurn, Lock lock) {
    this.program = program;
    this.scheduler = program.scheduler;
    this.aroundTurn = aroundTurn;
    this.lock = lock;
  }

  /** Another thread, whose turns never overlap with this one's. */
  public TaskLoop sibling(Consumer<Runnable> aroundItsTurn) {
    return new TaskLoop(program, aroundItsTurn, lock);
  }

  public void stop() {
    stopped = true;
    tasks.clear();
  }

  @Override
  public void execute(Runnable task) {
    if (!stopped && program.isAlive()) {
      tasks.add(task);
      if (!awake) {
        awake = true;
        wake();
      }
    }
  }

  @Override
  public Timer after(long delayMillis, Runnable task) {
    Alarm alarm = new Alarm(task);
    scheduler.after(program.trueMicros(delayMillis), alarm::ring);
    return alarm;
  }

  @Override
  public long nowMillis() {
    return program.clockMillis();
  }

  /** The simulated calendar. */
  public static long unixSeconds(Scheduler scheduler) {
    return START_UNIX_SECONDS + scheduler.now() / 1_000_000;
  }

  private void wake() {
    scheduler.after(scheduler.random.nextInt(MAX_WAKE_MICROS), this::takeTurn);
  }

  private void takeTurn() {
    if (stopped || !program.isAlive()) {
      return;
    }
    if (program.pausedUntil() > scheduler.now()) {
      scheduler.at(program.pausedUntil(), this::wake);
    } else if (lock.held) {
      lock.waiting.add(this);
    } else {
      lock.held = true;
      runTurn();
      lock.held = false;
      lock.waiting.forEach(TaskLoop::wake);
      lock.waiting.clear();
      awake = !tasks.isEmpty();
      if (awake) {
        wake();
      }
    }
  }

  private void runTurn() {
    try {
      aroundTurn.accept(this::runTasks);
    } catch (Program.Killed e) {
      stop();
    } catch (RuntimeException e) {
      throw new Violation("crash: a task on " + program.host() + " threw " + e, e);
    }
  }

  private void runTasks() {
    int left = scheduler.between(1, MAX_TASKS_PER_TURN);
    while (left-- > 0 && !tasks.isEmpty() && program.isAlive()) {
      tasks.remove().run();
    }
  }

  private final class Alarm implements Timer {
    private final Runnable task;
    private boolean cancelled;

    Alarm(Runnable task) {
      this.task = task;
    }

    void ring() {
      if (!cancelled) {
        execute(
            () -> {
              if (!cancelled) {
                task.run();
              }
            });
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }
}
