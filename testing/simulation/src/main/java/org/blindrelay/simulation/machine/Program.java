package org.blindrelay.simulation.machine;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;

/** One process, from its start to its death, with a clock of its own. */
public final class Program {
  /** Unwinds a task whose process died under it. */
  static final class Killed extends Error {
    private static final long serialVersionUID = 1;

    Killed() {
      super("killed", null, false, false);
    }
  }

  final Scheduler scheduler;
  private final String host;
  private final double clockRate;
  private final long clockOffsetMillis;
  private final TaskLoop networkLoop;
  private boolean alive = true;
  private long pausedUntil;

  /** The clock counts {@code clockRate} of its seconds in a true one, from anywhere. */
  public Program(Scheduler scheduler, String host, double clockRate) {
    this.scheduler = scheduler;
    this.host = host;
    this.clockRate = clockRate;
    this.clockOffsetMillis = scheduler.random.nextLong() >> 24;
    this.networkLoop = new TaskLoop(this, Runnable::run);
  }

  public String host() {
    return host;
  }

  public boolean isAlive() {
    return alive;
  }

  public void kill() {
    alive = false;
  }

  /** Freezes every loop. The clock goes on. */
  public void pauseUntil(long time) {
    pausedUntil = Math.max(pausedUntil, time);
  }

  public boolean isPaused() {
    return pausedUntil > scheduler.now();
  }

  long pausedUntil() {
    return pausedUntil;
  }

  TaskLoop networkLoop() {
    return networkLoop;
  }

  public long clockMillis() {
    return clockOffsetMillis + (long) (scheduler.now() * clockRate / MILLI);
  }

  long trueMicros(long clockMillis) {
    return (long) Math.ceil(clockMillis * MILLI / clockRate);
  }

  /** Holds up the running task, and for longer if the process is paused meanwhile. */
  void block(long micros) {
    scheduler.await(micros, () -> !alive);
    while (alive && pausedUntil > scheduler.now()) {
      scheduler.await(pausedUntil - scheduler.now(), () -> !alive);
    }
    requireAlive();
  }

  void requireAlive() {
    if (!alive) {
      throw new Killed();
    }
  }
}
