package org.blindrelay.membership;

import static org.blindrelay.format.FormatException.check;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.ClusterMap.Node;
import org.blindrelay.format.ClusterMap.Partition;
import org.blindrelay.format.ClusterMap.State;

/**
 * The first charter of a cluster that comes back from backups. The lost cluster may have decided
 * any number of later versions, which live on in devices, operators' folders and other backups. So
 * this version is read off the clock, which runs faster than voters decide.
 *
 * <p>One command makes it, without the voters, and stamps every entry, so that it {@linkplain
 * ClusterMap#continues continues} no earlier map. That is safe for the data because no replica
 * carries a vote into it: each first takes in what every other node holds of its partition.
 */
public final class Generation {
  private static final Instant ORIGIN = Instant.parse("2025-01-01T00:00:00Z");
  private static final Duration TICK = Duration.ofMillis(100);

  /** Room for what voters decide while the new charter is on its way to them. */
  private static final int HEAD_START = 600;

  /** Nodes that begin one at the same moment get different versions. */
  private static final int MIN_LANES = 64;

  private final ClusterConfig base;
  private final List<Node> nodes;
  private final List<ClusterConfig.Departure> departures;
  private final long version;
  private Confirmed confirmed;
  private List<Integer> voters;

  /** Follows the newest charter that node {@code self} could find. */
  public Generation(ClusterConfig base, int self, Instant now) {
    this(base, self, now, 0);
  }

  /** Its version is above that one too. */
  public Generation(ClusterConfig base, int self, Instant now, long above) {
    long ticks = Duration.between(ORIGIN, now).dividedBy(TICK);
    check(ticks > 0 && ticks < ClusterMap.MAX_VERSION / 2, "this machine's clock is wrong; set it");
    this.base = base;
    this.voters = base.voters();
    this.confirmed = base.confirmed();
    this.nodes = new ArrayList<>(base.map().nodes());
    this.departures = new ArrayList<>(base.departures());
    int lanes = Math.max(MIN_LANES, 2 * Integer.highestOneBit(Math.max(self, nodes.size() - 1)));
    long least = Math.max(ticks, Math.max(base.version(), above) + HEAD_START);
    this.version = (least / lanes + 1) * lanes + self;
  }

  /** Without this, it only carries on the operator's earlier word. */
  public void confirm(Confirmed word) {
    confirmed = word;
  }

  /** Gives the seats to these nodes. If they are too few, former voters keep the rest. */
  public void seat(List<Integer> running) {
    voters =
        Stream.concat(running.stream(), voters.stream())
            .distinct()
            .limit(ClusterMap.REPLICAS)
            .sorted()
            .toList();
  }

  /** Sets a node's entry, or adds the next one. */
  public void enter(int number, Node entry, State state) {
    if (number == nodes.size()) {
      nodes.add(entry);
    }
    nodes.set(number, entry.stamped(state, version));
  }

  /** Has a draining node retired once the replicas have read its store. */
  public void depart(int number) {
    departures.add(new ClusterConfig.Departure(number, null));
  }

  public long version() {
    return version;
  }

  /** Moves are called off. What their newcomers had copied is taken in like anything else. */
  public ClusterConfig build() {
    ClusterMap old = base.map();
    ClusterMap map =
        new ClusterMap(
            old.cluster(),
            version,
            nodes.stream().map(node -> node.stamped(node.state(), version)).toList(),
            old.partitions().stream().map(each -> new Partition(version, each.replicas())).toList(),
            old.seeds(),
            version);
    old.checkVouchesFor(map);
    return new ClusterConfig(
        map,
        voters,
        version,
        base.replaceAfterSeconds(),
        base.absent().stream().filter(node -> !map.isGone(node)).toList(),
        departures,
        base.lostSafely().stream().filter(map::isGone).toList(),
        confirmed,
        base.weights(),
        Map.of());
  }
}
