package org.blindrelay.fleet.host;

import java.io.PrintStream;
import java.util.Collection;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Tells the user what a run is doing: a line for each step, and more while a step goes on. */
public final class Progress {
  private static final long TICK_NANOS = 2_000_000_000L;

  private final PrintStream out;
  private final long began = System.nanoTime();

  public Progress(PrintStream out) {
    this.out = out;
  }

  public void say(String line) {
    out.printf(Locale.ROOT, "[%6.1f s] %s%n", (System.nanoTime() - began) / 1e9, line);
  }

  /** Does some work, showing its status every few seconds if that has changed. */
  public void showing(Supplier<String> status, Runnable work) {
    try (Tasks ticker = Tasks.unbounded()) {
      ticker.start(
          () -> {
            for (String shown = ""; ; ) {
              Clock.sleepUntil(Clock.now() + TICK_NANOS);
              String current = status.get();
              if (!current.equals(shown)) {
                say("  " + current);
              }
              shown = current;
            }
          });
      work.run();
    }
  }

  /** Works through items on all cores, showing how many are done. */
  public <T> void forEach(String step, Collection<T> items, Consumer<T> action) {
    say(step);
    AtomicInteger done = new AtomicInteger();
    showing(
        () -> done + " of " + items.size(),
        () -> Tasks.forEach(items, action.andThen(unused -> done.incrementAndGet())));
  }
}
