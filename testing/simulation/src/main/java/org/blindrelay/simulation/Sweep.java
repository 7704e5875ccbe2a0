package org.blindrelay.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a range of seeds on many threads. */
public final class Sweep {
  private final List<Simulation.Outcome> failures = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final Consumer<Simulation.Outcome> onFailure;
  private final int maxFailures;
  private long seeds;

  /** Seeds start in order, and no more start once {@code maxFailures} have failed. */
  public Sweep(int maxFailures, Consumer<Simulation.Outcome> onFailure) {
    this.maxFailures = maxFailures;
    this.onFailure = onFailure;
  }

  public void run(long firstSeed, long count, int threads) {
    AtomicLong next = new AtomicLong(firstSeed);
    Runnable work =
        () -> {
          while (failures().size() < maxFailures) {
            long seed = next.getAndIncrement();
            if (seed >= firstSeed + count) {
              return;
            }
            add(Simulation.run(seed, null));
          }
        };
    List<CompletableFuture<Void>> workers = new ArrayList<>();
    while (workers.size() < threads) {
      workers.add(CompletableFuture.runAsync(work, task -> new Thread(task).start()));
    }
    workers.forEach(CompletableFuture::join);
  }

  /** In order of seed. */
  public synchronized List<Simulation.Outcome> failures() {
    return failures.stream().sorted(Comparator.comparingLong(Simulation.Outcome::seed)).toList();
  }

  /** How often each fault and each outcome occurred, over all seeds. */
  public synchronized Map<String, Long> counts() {
    return new TreeMap<>(counts);
  }

  public synchronized long seeds() {
    return seeds;
  }

  private synchronized void add(Simulation.Outcome outcome) {
    seeds++;
    outcome.counts().forEach((what, count) -> counts.merge(what, count, Long::sum));
    if (outcome.violation() != null) {
      failures.add(outcome);
      onFailure.accept(outcome);
    }
  }
}
