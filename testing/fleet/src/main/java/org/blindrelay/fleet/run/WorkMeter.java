package org.blindrelay.fleet.run;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.record.WorkerRecord.Work;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.LocalCluster;

/**
 * Adds up one server's own counters over its restarts. What it counted between the last reading and
 * a kill is lost. Thread-safe.
 */
final class WorkMeter {
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(1);

  private final LocalCluster cluster;
  private final int node;
  private final Map<String, Long> sums = new TreeMap<>();
  private Map<String, Long> last = Map.of();
  private int kills;
  private long since = Clock.now();
  private long cpuMillisThen;

  WorkMeter(LocalCluster cluster, int node) {
    this.cluster = cluster;
    this.node = node;
  }

  void read() {
    int life = kills();
    Map<String, Long> totals;
    try {
      totals = cluster.totals(node, ANSWER_LIMIT);
    } catch (BlindrelayException silent) {
      return; // The next reading covers this one.
    }
    add(life, totals);
  }

  private synchronized int kills() {
    return kills;
  }

  private synchronized void add(int life, Map<String, Long> totals) {
    if (life == kills) {
      totals.forEach(
          (name, total) -> sums.merge(name, total - last.getOrDefault(name, 0L), Long::sum));
      last = totals;
    }
  }

  synchronized void killed() {
    kills++;
    last = Map.of();
  }

  /** Returns the work since the last lap, and starts another. */
  Work lap() {
    read();
    long cpuMillis = cluster.cpuMillis(node);
    synchronized (this) {
      Work work = soFar(cpuMillis - cpuMillisThen);
      sums.clear();
      since = Clock.now();
      cpuMillisThen = cpuMillis;
      return work;
    }
  }

  /** The work of this lap, up to the last reading. */
  synchronized Work soFar(long cpuMillis) {
    Map<String, Long> amounts = new TreeMap<>(sums);
    amounts.put(Work.CPU_MILLIS, cpuMillis);
    return new Work(Clock.now() - since, amounts);
  }

  /** Goes on with a lap that an earlier process began. */
  synchronized void restore(Work work) {
    sums.putAll(work.amounts());
    since -= work.nanos();
  }
}
