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
import org.blindrelay.format.Signer;

/**
 * The first charter of a cluster that comes back from backups. The lost cluster may have decided
 * any number of later versions, which live on in devices, operators' folders and other backups. So
 * this version is read off the clock, which runs faster than voters decide.
 *
 * <p>One node makes it, without the voters. That is safe for the data because no replica carries a
 * vote into it: each first takes in what every other node holds of its partition.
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
    long ticks = Duration.between(ORIGIN, now).dividedBy(TICK);
    check(ticks > 0 && ticks < ClusterMap.MAX_VERSION / 2, "this machine's clock is wrong; set it");
    this.base = base;
    this.voters = base.voters();
    this.confirmed = base.confirmed();
    this.nodes = new ArrayList<>(base.map().nodes());
    this.departures = new ArrayList<>(base.departures());
    int lanes = Math.max(MIN_LANES, 2 * Integer.highestOneBit(Math.max(self, nodes.size() - 1)));
    this.version = (Math.max(ticks, base.version() + HEAD_START) / lanes + 1) * lanes + self;
  }

  /**
   * What a node makes of a newer charter. If that began from an older backup than the node's own,
   * it may lack nodes, which hold data, or their later keys. Another generation then brings them.
   */
  public static ClusterConfig meet(ClusterMap own, ClusterConfig newer, int self, Instant now) {
    if (newer.map().generation() <= own.generation()) {
      return newer;
    }
    boolean complete = merged(newer.map(), own).equals(newer.map().nodes());
    return complete ? newer : join(newer, own, newer.confirmed(), self, now);
  }

  /**
   * Begins one that follows a charter, and has the nodes and later keys of another map too. That
   * also unites two that began together, once the earlier has overtaken the other's version.
   */
  public static ClusterConfig join(
      ClusterConfig base, ClusterMap other, Confirmed confirmed, int self, Instant now) {
    Generation next = new Generation(base, self, now);
    next.confirm(confirmed);
    next.nodes.clear();
    next.nodes.addAll(merged(base.map(), other));
    for (int number = 0; number < other.nodes().size(); number++) {
      if (next.nodes.get(number).state() == State.RETIRED && !other.isGone(number)) {
        next.recall(number);
      }
    }
    return next.build();
  }

  private static List<Node> merged(ClusterMap base, ClusterMap other) {
    List<Node> merged = new ArrayList<>(base.nodes());
    for (int number = 0; number < other.nodes().size(); number++) {
      Node known = other.nodes().get(number);
      if (number == merged.size()) {
        merged.add(known);
      } else if (known.serial() > merged.get(number).serial()) {
        merged.set(number, known.stamped(merged.get(number).state(), known.changed()));
      }
    }
    return merged;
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

  /** Takes a retired node back, until the replicas have read its store and it can leave again. */
  public void recall(int number) {
    nodes.set(number, nodes.get(number).stamped(State.DRAINING, version));
    departures.add(new ClusterConfig.Departure(number, null));
  }

  /** Gives a node the keys that it was restored with. They count once they are endorsed. */
  public void restoreKeys(int number, Node entry) {
    nodes.set(number, entry.stamped(nodes.get(number).state(), version));
  }

  /** Makes each node's keys count for more than any that the lost cluster gave it later. */
  public void endorse(Signer operator) {
    check(
        operator.publicKey().equals(base.map().cluster()),
        "that is not this cluster's operator key");
    for (int number = 0; number < nodes.size(); number++) {
      if (nodes.get(number).state() != State.LOST) {
        nodes.set(number, nodes.get(number).endorsed(operator, number, version));
      }
    }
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
        base.absent(),
        departures,
        base.lostSafely(),
        confirmed,
        base.weights(),
        Map.of());
  }
}
