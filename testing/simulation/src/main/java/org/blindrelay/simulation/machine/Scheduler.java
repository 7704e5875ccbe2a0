package org.blindrelay.simulation.machine;

import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * True time, in microseconds, and the run's only source of chance.
 *
 * <p>A task blocks by running the scheduler inside itself. So the world goes on during an fsync,
 * and the process may be killed in the middle of a method, with no threads.
 */
public final class Scheduler {
  public static final long MILLI = 1000;
  public static final long SECOND = 1000 * MILLI;

  /** Far more than any healthy run needs. */
  private static final long MAX_EVENTS = 5_000_000;

  private record Event(long time, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
    }
  }

  public final Random random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final @Nullable Consumer<String> log;
  private long now;
  private long scheduled;
  private long fingerprint;

  /** {@code log}, if there is one, gets a line for everything that happens. */
  public Scheduler(long seed, @Nullable Consumer<String> log) {
    // Random's first draws are alike for neighbouring seeds.
    this.random = new Random(new Random(seed * 0x9E3779B97F4A7C15L).nextLong());
    this.log = log;
    Violation.beginRun();
  }

  public long now() {
    return now;
  }

  public void after(long micros, Runnable action) {
    if (++scheduled > MAX_EVENTS) {
      throw new Violation("progress: something spins without end");
    }
    events.add(new Event(now + Math.max(0, micros), scheduled, action));
  }

  public void at(long time, Runnable action) {
    after(time - now, action);
  }

  /** Runs events until the condition holds or the time is up, and returns whether it holds. */
  public boolean await(long micros, BooleanSupplier condition) {
    long deadline = now + micros;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().time > deadline) {
        now = Math.max(now, deadline);
        return false;
      }
      Event next = events.remove();
      now = next.time;
      mix(now);
      next.action.run();
      Violation.throwFirst();
    }
    return true;
  }

  public void sleep(long micros) {
    await(micros, () -> false);
  }

  /** Adds to the fingerprint, which two runs of one seed must share. */
  public void mix(long value) {
    fingerprint = (fingerprint ^ value) * 0x100000001B3L + (fingerprint >>> 29);
  }

  public long fingerprint() {
    return fingerprint;
  }

  public void log(Supplier<String> line) {
    if (log != null) {
      log.accept(String.format("%10.3f  %s", now / (double) MILLI, line.get()));
    }
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** From {@code min} to {@code max}, both included. */
  public int between(int min, int max) {
    return min + random.nextInt(max - min + 1);
  }

  /** A span in which every order of magnitude from {@code min} to {@code max} is as likely. */
  public long span(long min, long max) {
    return (long) (min * StrictMath.pow((double) max / min, random.nextDouble()));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
