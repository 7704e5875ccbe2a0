package org.blindrelay.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Receipt;

/**
 * Rules that keep a changing map safe. A breach of one needs several more faults to lose anything,
 * so they are checked for themselves, in the maps and in the frames to and from tablets.
 */
final class MapChecks implements Network.Tap {
  private record Signed(int partition, long epoch, long incarnation) {}

  private final World world;
  private final Set<Signed> signed = new HashSet<>();

  /** By partition, when its latest move began. */
  private final Map<Integer, Long> moveBegan = new HashMap<>();

  MapChecks(World world) {
    this.world = world;
  }

  /** Until a move begins, its old replicas may give leases that the newcomer knows nothing of. */
  void checkNewestMap() {
    List<ClusterMap.Partition> before = world.maps.get(world.maps.size() - 2).partitions();
    for (int number = 0; number < before.size(); number++) {
      ClusterMap.Partition old = before.get(number);
      ClusterMap.Partition now = world.map.partitions().get(number);
      long lasted = world.scheduler.now() - moveBegan.getOrDefault(number, 0L);
      if (!now.replicas().equals(old.replicas())
          && lasted * (1 + World.MAX_DRIFT) < ReceiptDigests.LEASE_CAP_MILLIS * Scheduler.MILLI) {
        throw new Violation("map: a move of partition " + number + " ends under older leases");
      }
      if (now.move() != null && !now.move().equals(old.move())) {
        moveBegan.put(number, world.scheduler.now());
      }
    }
  }

  @Override
  public List<Frame> pass(Socket from, Frame frame) {
    Tablet sender = world.tabletOf(from.program());
    if (sender != null) {
      checkEndorsed(sender);
    } else if (frame.hasReceipt()
        && world.tabletOf(from.other().program()) != null
        && world.scenario.host() == Scenario.Host.HONEST) {
      checkIncarnation(frame.getNode(), frame.getReceipt());
    }
    return List.of(frame);
  }

  /** Whatever a tablet has been told, it trusts only keys that the operator has given a node. */
  private void checkEndorsed(Tablet tablet) {
    List<ClusterMap.Node> nodes = tablet.run().core.map().nodes();
    for (int node = 0; node < nodes.size(); node++) {
      if (!wasEndorsed(node, nodes.get(node))) {
        throw new Violation("map: " + tablet + " trusts a key that node " + node + " never had");
      }
    }
  }

  private boolean wasEndorsed(int number, ClusterMap.Node node) {
    return Stream.concat(world.maps.stream(), world.formerMaps.stream())
        .map(ClusterMap::nodes)
        .anyMatch(nodes -> number < nodes.size() && nodes.get(number).isSameHostAs(node));
  }

  /** A newcomer outranks all who signed before its move, so that none of them can pass for it. */
  private void checkIncarnation(int node, Receipt receipt) {
    int partition = world.map.partitionNumber(Wire.hash(receipt.getSpace()));
    List<ClusterMap.Partition> epochs =
        world.maps.stream().map(map -> map.partitions().get(partition)).toList();
    int at = epochs.stream().map(ClusterMap.Partition::epoch).toList().indexOf(receipt.getEpoch());
    ClusterMap.Move move = epochs.get(at).move();
    long own = receipt.getIncarnations(epochs.get(at).members().indexOf(node));
    signed.add(new Signed(partition, receipt.getEpoch(), own));
    if (move == null || move.to() != node) {
      return;
    }
    while (Objects.equals(epochs.get(at).move(), move)) {
      at--;
    }
    long before = epochs.get(at).epoch();
    if (signed.stream()
        .anyMatch(
            old -> old.partition == partition && old.epoch <= before && old.incarnation >= own)) {
      throw new Violation("map: node " + node + " joins as incarnation " + own + ", a used number");
    }
  }
}
