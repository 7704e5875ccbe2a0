package org.blindrelay.server;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.blindrelay.host.Measure;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;

/** The totals of every measure since the process started. Thread-safe, and free of locks. */
final class Meters {
  private static final long[] BOUNDS_MILLIS = {
    1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10_000, 30_000
  };

  /** Each measure has a sum, a count for each bound, and a count of the rest. */
  private static final int CELLS = BOUNDS_MILLIS.length + 2;

  private final AtomicLongArray cells = new AtomicLongArray(Measure.values().length * CELLS);

  void add(Measure what, long amount) {
    cells.addAndGet(first(what), amount);
    if (what.kind == Measure.Kind.MICROS) {
      int bucket = 0;
      while (bucket < BOUNDS_MILLIS.length && amount > 1000 * BOUNDS_MILLIS[bucket]) {
        bucket++;
      }
      cells.incrementAndGet(first(what) + 1 + bucket);
    }
  }

  long total(Measure what) {
    return cells.get(first(what));
  }

  /** Each measure's sum. One that is timed has its count, and its sum as {@code NAME_us}. */
  Map<String, Long> totals() {
    Map<String, Long> totals = new HashMap<>();
    for (Measure what : Measure.values()) {
      long timed = IntStream.range(1, CELLS).mapToLong(cell -> cells.get(first(what) + cell)).sum();
      String name = what.name().toLowerCase(Locale.ROOT);
      totals.put(name, what.kind == Measure.Kind.COUNT ? total(what) : timed);
      if (what.kind == Measure.Kind.MICROS) {
        totals.put(name + "_us", total(what));
      }
    }
    return totals;
  }

  /** The same engine, with its fsyncs timed. */
  Engine timing(Engine engine) {
    return new ForwardingEngine(engine) {
      @Override
      public void sync() {
        long start = System.nanoTime();
        super.sync();
        add(Measure.FSYNC, (System.nanoTime() - start) / 1000);
      }
    };
  }

  void describe(Exposition out) {
    for (Measure what : Measure.values()) {
      String name = "blindrelay_" + what.name().toLowerCase(Locale.ROOT);
      if (what.kind == Measure.Kind.COUNT) {
        out.counter(name + "_total", what.meaning, total(what));
      } else {
        describeDurations(out, name + "_seconds", what);
      }
    }
  }

  private void describeDurations(Exposition out, String name, Measure what) {
    out.family(name, "histogram", what.meaning);
    long count = 0;
    for (int bucket = 0; bucket <= BOUNDS_MILLIS.length; bucket++) {
      count += cells.get(first(what) + 1 + bucket);
      Object bound = bucket < BOUNDS_MILLIS.length ? BOUNDS_MILLIS[bucket] / 1e3 : "+Inf";
      out.sample(name + "_bucket{le=\"" + bound + "\"}", count);
    }
    out.sample(name + "_sum", total(what) / 1e6);
    out.sample(name + "_count", count);
  }

  @SuppressWarnings("EnumOrdinal") // An index into this process's memory, and never stored.
  private static int first(Measure what) {
    return what.ordinal() * CELLS;
  }
}
