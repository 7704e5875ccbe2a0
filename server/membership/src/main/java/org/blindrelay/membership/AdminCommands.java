package org.blindrelay.membership;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.ClusterMap.State;
import org.blindrelay.format.MapEdit;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.control.Keys;
import org.blindrelay.wire.control.Order;

/** What an operator's order does to the charter. An order takes effect whole or not at all. */
public final class AdminCommands {
  public static final int MAX_NODES = 8192;
  public static final int MAX_SEEDS = 16;

  private AdminCommands() {}

  /** Wraps a node's entry, which the operator has endorsed. */
  public static Order.Entry entry(int number, ClusterMap.Node node) {
    ClusterMap.Endorsement endorsement = node.endorsement();
    return Order.Entry.newBuilder()
        .setNode(number)
        .setAddress(node.address())
        .setZone(node.zone())
        .setKeys(
            Keys.newBuilder().setKey(Wire.bytes(node.key())).setTlsPin(Wire.bytes(node.tlsPin())))
        .setSerial(node.serial())
        .setEndorsement(endorsement == null ? "" : endorsement.signature())
        .build();
  }

  /**
   * Returns the next charter, or the very same if the order has taken effect already. Throws {@code
   * FormatException} with the reason if it cannot.
   */
  public static ClusterConfig apply(
      ClusterConfig clusterConfig, Order order, FailureDetector failureDetector) {
    if (order.hasStopped()) {
      return unseat(order.getStopped(), clusterConfig, failureDetector);
    }
    ClusterMap map = clusterConfig.map();
    MapEdit edit = map.edit();
    List<Integer> absent = new ArrayList<>(clusterConfig.absent());
    for (Order.Entry entry : order.getPutList()) {
      put(map, edit, entry);
    }
    List<Integer> lostSafely = new ArrayList<>(clusterConfig.lostSafely());
    for (int node : order.getLoseList()) {
      check(
          !failureDetector.answers(node) || map.isGone(node),
          "node " + node + " still answers; drain it, or stop it for good first");
      setState(map, edit, node, State.LOST);
      if (order.getLosesSafely() && !map.isGone(node)) {
        lostSafely.add(node);
      } else if (!map.isGone(node)) {
        edit.beginGeneration();
      }
    }
    for (int node : order.getRetireList()) {
      setState(map, edit, node, State.RETIRED, retirable(clusterConfig, node));
    }
    for (int node : order.getDrainList()) {
      // The same order may have been decided already, and its node retired at once.
      boolean departs = order.getDepartList().stream().anyMatch(each -> each.getNode() == node);
      if (!departs || state(map, node) != State.RETIRED) {
        setState(map, edit, node, State.DRAINING);
      }
    }
    order.getResumeList().forEach(node -> setState(map, edit, node, State.ACTIVE));
    for (List<Integer> named :
        List.of(
            order.getLoseList(),
            order.getRetireList(),
            order.getDrainList(),
            order.getResumeList())) {
      absent.removeAll(named);
    }
    List<ClusterConfig.Departure> departures = new ArrayList<>(clusterConfig.departures());
    departures.removeIf(each -> order.getResumeList().contains(each.node()));
    for (var sent : order.getDepartList()) {
      ClusterConfig.Departure departure = ClusterConfig.Departure.of(sent);
      check(order.getDrainList().contains(departure.node()), "a node must be drained to depart");
      if (!departures.contains(departure) && !map.isGone(departure.node())) {
        departures.removeIf(each -> each.node() == departure.node());
        departures.add(departure);
      }
    }
    if (order.hasSeeds()) {
      check(order.getSeeds().getAddressesCount() <= MAX_SEEDS, "16 seeds are the most");
      edit.setSeeds(order.getSeeds().getAddressesList());
    }
    ClusterMap next = edit.build();
    checkNodes(next, order.getDrainCount() > 0);
    long after =
        order.hasReplaceAfterSeconds()
            ? order.getReplaceAfterSeconds()
            : clusterConfig.replaceAfterSeconds();
    boolean same =
        next.nodes().equals(map.nodes())
            && next.seeds().equals(map.seeds())
            && absent.equals(clusterConfig.absent())
            && departures.equals(clusterConfig.departures())
            && after == clusterConfig.replaceAfterSeconds();
    return same
        ? clusterConfig
        : new ClusterConfig(
            next,
            clusterConfig.voters(),
            clusterConfig.votersSince(),
            after,
            absent,
            departures,
            lostSafely,
            clusterConfig.confirmed(),
            clusterConfig.weights(),
            clusterConfig.electors());
  }

  /** The node that could take the seat of a silent one of two voters. */
  public static OptionalInt standIn(
      int stopped, ClusterConfig clusterConfig, FailureDetector failureDetector) {
    List<Integer> voters = clusterConfig.voters();
    if (voters.size() != 2 || !voters.contains(stopped) || failureDetector.answers(stopped)) {
      return OptionalInt.empty();
    }
    return IntStream.range(0, clusterConfig.map().nodes().size())
        .filter(node -> !voters.contains(node) && failureDetector.answers(node))
        .findFirst();
  }

  private static ClusterConfig unseat(
      int stopped, ClusterConfig clusterConfig, FailureDetector failureDetector) {
    OptionalInt standIn = standIn(stopped, clusterConfig, failureDetector);
    return standIn.isEmpty()
        ? clusterConfig
        : clusterConfig.nextWithVoters(
            clusterConfig.voters().stream()
                .map(node -> node == stopped ? standIn.getAsInt() : node)
                .sorted()
                .toList());
  }

  private static void put(ClusterMap map, MapEdit edit, Order.Entry entry) {
    ClusterMap.Node node =
        new ClusterMap.Node(
            entry.getAddress(),
            entry.getZone(),
            PublicKey.fromBytes(entry.getKeys().getKey().toByteArray()),
            Wire.hash(entry.getKeys().getTlsPin()),
            new ClusterMap.Endorsement(entry.getSerial(), entry.getEndorsement()),
            State.ACTIVE,
            1);
    int number = entry.getNode();
    if (number >= 0 && number < map.nodes().size()) {
      ClusterMap.Node known = map.nodes().get(number);
      if (known.isSameHostAs(node)) {
        return;
      }
      // A changed node's serial is above a new one's, so two additions never collide.
      check(
          node.serial() > Math.max(map.firstSerial(), known.serial()),
          "node " + number + " has changed meanwhile; run the command again");
      check(known.zone().equals(node.zone()), "a node cannot change its zone; replace it");
    }
    edit.putNode(number, node);
  }

  /** Returns whether there is anything to do. */
  private static boolean retirable(ClusterConfig clusterConfig, int node) {
    State state = state(clusterConfig.map(), node);
    check(
        clusterConfig.loads()[node] == 0,
        "node " + node + " still holds partitions; drain it first");
    check(
        state.isGone() || !clusterConfig.voters().contains(node),
        "node " + node + " is still a voter; drain it first, with three other zones up");
    return !state.isGone();
  }

  private static void setState(ClusterMap map, MapEdit edit, int node, State state) {
    boolean settled = state(map, node) == State.LOST && state == State.DRAINING;
    setState(map, edit, node, state, !settled && state(map, node) != state);
  }

  private static void setState(
      ClusterMap map, MapEdit edit, int node, State state, boolean needed) {
    if (needed) {
      check(!map.isGone(node), "node " + node + " has left for good; add a new node in its place");
      edit.setState(node, state);
    }
  }

  private static State state(ClusterMap map, int node) {
    check(
        node >= 0 && node < map.nodes().size(),
        "there is no node " + node + "; choose one from 0 to " + (map.nodes().size() - 1));
    return map.nodes().get(node).state();
  }

  private static void checkNodes(ClusterMap map, boolean drains) {
    check(map.nodes().size() <= MAX_NODES, "a cluster can number 8,192 nodes in its life");
    Set<String> addresses = new HashSet<>();
    for (ClusterMap.Node node : map.nodes()) {
      check(
          node.state().isGone() || addresses.add(node.address()),
          ("two nodes would have the address " + node.address())
              + "; choose another, or first remove the old node or declare it lost");
    }
    int[] zone = Planner.zones(map.nodes().stream().map(ClusterMap.Node::zone).toList());
    long zones =
        IntStream.range(0, zone.length)
            .filter(node -> map.nodes().get(node).state() == State.ACTIVE)
            .map(node -> zone[node])
            .distinct()
            .count();
    check(
        !drains || zones >= ClusterMap.REPLICAS,
        "three replicas need active nodes in three zones; add a node first, or use 'replace'");
  }
}
