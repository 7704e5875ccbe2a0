package org.blindrelay.client.sync;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;

/** The order in which a device tries nodes as its gateway. */
final class Gateways {
  private Gateways() {}

  /** The replicas of its busiest space come first, so that most bytes cross no second link. */
  static List<Integer> inOrder(SyncHost host) {
    Map<Hash, Long> unsent = new HashMap<>();
    host.outbox().entries().forEach(e -> unsent.merge(e.space(), (long) e.changes(), Long::sum));
    Hash busiest = Notice.inboxOf(host.signer().publicKey());
    long mostUnsent = -1;
    long largest = -1;
    for (Hash space : host.following().spaces()) {
      long changes = unsent.getOrDefault(space, 0L);
      long size = host.holdings().store().space(space).end().position();
      if (changes > mostUnsent || (changes == mostUnsent && size > largest)) {
        busiest = space;
        mostUnsent = changes;
        largest = size;
      }
    }
    List<Integer> order = new ArrayList<>(host.map().partitionOf(busiest).replicas());
    List<Integer> others = new ArrayList<>();
    for (int node = 0; node < host.map().nodes().size(); node++) {
      if (!order.contains(node)) {
        others.add(node);
      }
    }
    order.removeIf(host.map()::isGone);
    others.removeIf(host.map()::isGone);
    Collections.shuffle(order, host.random());
    Collections.shuffle(others, host.random());
    order.addAll(others);
    return order;
  }
}
