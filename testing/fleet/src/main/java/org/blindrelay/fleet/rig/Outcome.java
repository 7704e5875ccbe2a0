package org.blindrelay.fleet.rig;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.blindrelay.fleet.net.LinkFloor;
import org.blindrelay.fleet.rig.guest.TabletMain.Synced;
import org.blindrelay.fleet.rig.wire.Counts;
import org.blindrelay.fleet.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one run. Times are seconds, and each tablet's run from its own arrival.
 *
 * @param upToDate until tablets said so
 * @param text until they had the receipts and the news of all but photos
 * @param lanBytes null unless the crew synced together
 * @param relayLateMillis how much the relay added to a packet's delay, on average
 */
public record Outcome(
    Build build,
    Waits upToDate,
    Waits text,
    Way up,
    Way down,
    @Nullable Long lanBytes,
    @Nullable Double killedAt,
    double tabletCpu,
    double nodeCpu,
    double relayLateMillis,
    List<Double> arrivals,
    List<String> violations) {

  /**
   * Until half, 90% and all of the crew had got that far.
   *
   * @param each in order of arrival
   */
  public record Waits(
      double half, double ninety, double last, double floor, double goal, List<Double> each) {
    static Waits of(Timed timed, ToLongFunction<Synced> moment, LinkFloor floor) {
      List<Double> each =
          timed.arrivals().stream()
              .map(one -> round((moment.applyAsLong(one.synced()) - one.due()) / 1e9))
              .toList();
      List<Double> sorted = each.stream().sorted().toList();
      return new Waits(
          sorted.get((sorted.size() + 1) / 2 - 1),
          sorted.get((9 * sorted.size() + 9) / 10 - 1),
          sorted.get(sorted.size() - 1),
          round(floor.seconds()),
          round(floor.goalSeconds()),
          each);
    }

    String line() {
      return format(
          "half %.2f s, 90%% %.2f s, last %.2f s; floor %.2f s, goal %.2f s: %s",
          half, ninety, last, floor, goal, last <= goal ? "met" : "MISSED");
    }
  }

  /**
   * One direction of the link.
   *
   * @param bytes whole IP packets, with those sent again
   * @param busy the share of the time in which any tablet was waiting
   */
  public record Way(long bytes, long distinct, long drops, double busy, List<Double> busyBySecond) {
    static Way of(
        Timed timed,
        double megabits,
        long distinct,
        ToLongFunction<Counts> bytes,
        ToLongFunction<Counts> drops) {
      List<Counts> counts = timed.counts();
      Counts last = counts.get(counts.size() - 1);
      double rate = megabits * LinkFloor.BYTES_PER_MEGABIT;
      return new Way(
          bytes.applyAsLong(last),
          distinct,
          drops.applyAsLong(last),
          round(bytes.applyAsLong(last) / rate / timed.waitingSeconds()),
          IntStream.range(1, counts.size())
              .mapToLong(
                  i -> bytes.applyAsLong(counts.get(i)) - bytes.applyAsLong(counts.get(i - 1)))
              .mapToObj(moved -> round(moved / rate))
              .toList());
    }

    String line() {
      return format(
          "%.2f MB, %.2f times the distinct %.2f; busy %.0f%% of the time; %d packets dropped",
          bytes / 1e6, (double) bytes / Math.max(1, distinct), distinct / 1e6, 100 * busy, drops);
    }
  }

  static Outcome of(
      Build build, Workload.Link link, Survey survey, Timed timed, List<String> violations) {
    Counts last = timed.counts().get(timed.counts().size() - 1);
    Long killed = timed.killed();
    Survey.Distinct all = survey.all();
    Survey.Distinct text = survey.text();
    return new Outcome(
        build,
        Waits.of(timed, Synced::returned, new LinkFloor(link, all.up(), all.down())),
        Waits.of(timed, Synced::text, new LinkFloor(link, text.up(), text.down())),
        Way.of(timed, link.upMbit(), all.up(), Counts::bytesUp, Counts::dropsUp),
        Way.of(timed, link.downMbit(), all.down(), Counts::bytesDown, Counts::dropsDown),
        timed.arrivals().stream().anyMatch(one -> one.synced().inCrew()) ? timed.lanBytes() : null,
        killed == null ? null : round(timed.secondsAfterStart(killed)),
        round(timed.tabletCpuSeconds()),
        round(timed.nodeCpuSeconds()),
        round(last.lateNanos() / 1e6 / Math.max(1, last.packets())),
        timed.arrivals().stream().map(one -> round(timed.secondsAfterStart(one.due()))).toList(),
        violations);
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    lines.add(build.version() + " in " + build.jars() + ", tablets: " + arrivals.size());
    lines.add("  up to date  " + upToDate.line());
    lines.add("  text        " + text.line());
    lines.add("  up          " + up.line());
    lines.add("  down        " + down.line());
    lines.add(
        "  crew        "
            + (lanBytes == null
                ? "each synced by itself"
                : format("synced together, with %.2f MB on the local network", lanBytes / 1e6)));
    if (killedAt != null) {
      lines.add(format("  killed      the busiest gateway, at %.2f s", killedAt));
    }
    lines.add(
        format(
            "  CPU         tablets %.1f s, nodes %.1f s; the relay was %.2f ms late",
            tabletCpu, nodeCpu, relayLateMillis));
    lines.add("  checks      " + (violations.isEmpty() ? "all passed" : "FAILED"));
    violations.forEach(violation -> lines.add("    " + violation));
    return lines;
  }

  private static double round(double value) {
    return Math.round(value * 1000) / 1000.0;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
