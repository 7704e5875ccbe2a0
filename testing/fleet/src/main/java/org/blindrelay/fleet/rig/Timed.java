package org.blindrelay.fleet.rig;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import org.blindrelay.fleet.rig.guest.TabletMain.Synced;
import org.blindrelay.fleet.rig.wire.Counts;
import org.jspecify.annotations.Nullable;

/**
 * What was noted from a crew's first arrival until its last tablet was up to date.
 *
 * @param arrivals in order
 * @param counts the link's at the start, after each second, and at the end
 * @param killed when a gateway was killed
 */
record Timed(
    List<Arrival> arrivals,
    List<Counts> counts,
    @Nullable Long killed,
    long lanBytes,
    double tabletCpuSeconds,
    double nodeCpuSeconds) {
  private static final long SECOND = 1_000_000_000;

  record Arrival(long due, Synced synced) {}

  static Timed of(
      List<Arrival> arrivals,
      LongFunction<Counts> link,
      @Nullable Long killed,
      long lanBytes,
      double tabletCpuSeconds,
      double nodeCpuSeconds) {
    List<Arrival> sorted =
        arrivals.stream()
            .sorted(Comparator.comparingLong(Arrival::due).thenComparing(a -> a.synced.tablet()))
            .toList();
    long end = arrivals.stream().mapToLong(one -> one.synced.returned()).max().orElseThrow();
    List<Counts> counts = new ArrayList<>();
    for (long at = sorted.get(0).due; at < end; at += SECOND) {
      counts.add(link.apply(at));
    }
    counts.add(link.apply(end));
    return new Timed(sorted, counts, killed, lanBytes, tabletCpuSeconds, nodeCpuSeconds);
  }

  double secondsAfterStart(long moment) {
    return (moment - arrivals.get(0).due) / 1e9;
  }

  /** For how long any tablet was waiting. */
  double waitingSeconds() {
    long total = 0;
    long until = arrivals.get(0).due;
    for (Arrival arrival : arrivals) {
      total += Math.max(0, arrival.synced.returned() - Math.max(until, arrival.due));
      until = Math.max(until, arrival.synced.returned());
    }
    return total / 1e9;
  }
}
