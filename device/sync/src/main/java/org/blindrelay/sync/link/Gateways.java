package org.blindrelay.sync.link;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.download.UsualReplicas;
import org.blindrelay.sync.state.PrivateRow;

/** The order in which a device tries nodes as its gateway. */
final class Gateways {
  private static final byte[] BUSIEST = PrivateRow.BUSIEST_SPACE.key();

  private Gateways() {}

  /**
   * The replicas of its busiest space come first, so that most bytes cross no second link. Of
   * those, the ones that it has read before can stream from its cursor, and then come its {@link
   * UsualReplicas}. Its other spaces do not count: a popular one would draw the fleet to its
   * replicas.
   *
   * <p>Nearness comes before all that. But only one node that is no replica comes before the far
   * replicas, so that the device soon leaves a site that has gone dark.
   *
   * @param forRace whether the replicas are to come first wherever they are
   */
  static List<Integer> inOrder(SyncHost host, boolean forRace) {
    ClusterMap map = host.map();
    Set<Hash> spaces = host.following().spaces();
    SpaceStore busiest = host.verifiedStore().store().space(busiest(host, spaces));
    List<Integer> order =
        UsualReplicas.inOrder(map, map.partitionOf(busiest.id()), host.signer().publicKey());
    int reserve = order.get(2);
    List<Integer> others = new ArrayList<>();
    for (int node = 0; node < map.nodes().size(); node++) {
      if (!order.contains(node)) {
        others.add(node);
      }
    }
    order.removeIf(map::isGone);
    others.removeIf(map::isGone);

    Collections.shuffle(order, host.random());
    Collections.shuffle(others, host.random());

    order.sort(
        Comparator.comparing((Integer node) -> busiest.cursor(map.nodes().get(node).key()) == null)
            .thenComparing(node -> node == reserve));
    Comparator<Integer> nearer = Comparator.comparingInt(node -> host.sites().rank(map, node));
    others.sort(nearer);
    if (!forRace && !others.isEmpty()) {
      order.add(others.remove(0));
    }
    order.sort(nearer);
    order.addAll(others);
    return order;
  }

  /**
   * The space with most work to send. With none, the one that last had: a device's shipmates write
   * where it does. Failing that, its inbox, since the largest may be one that the whole fleet
   * reads.
   */
  private static Hash busiest(SyncHost host, Set<Hash> spaces) {
    Engine engine = host.verifiedStore().store().engine();
    byte[] row = engine.getUnlessDamaged(PRIVATE, BUSIEST);
    Hash last = row == null ? Hash.ZERO : Hash.fromBytes(row);
    Map<Hash, Long> unsent = new HashMap<>();
    host.outbox().entries().forEach(e -> unsent.merge(e.space(), (long) e.changes(), Long::sum));
    Hash busiest = spaces.contains(last) ? last : Notice.inboxOf(host.signer().publicKey());
    for (Hash space : spaces) {
      busiest = unsent.getOrDefault(space, 0L) > unsent.getOrDefault(busiest, 0L) ? space : busiest;
    }
    if (unsent.getOrDefault(busiest, 0L) > 0 && !busiest.equals(last)) {
      engine.write(Batch.recomputable().put(PRIVATE, BUSIEST, busiest.toBytes()));
    }
    return busiest;
  }
}
