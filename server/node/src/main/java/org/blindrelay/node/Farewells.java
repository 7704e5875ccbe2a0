package org.blindrelay.node;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.wire.Frame;

/**
 * Keeps telling the nodes that have left that they have. Three of them that come back with old
 * disks agree with each other, and may know of no node that knows better. Each has two live nodes
 * that call at its address, and its certificate must be the one that it left with.
 */
final class Farewells {
  /** Well within the time for which a restarted replica waits before it votes. */
  private static final int PERIOD_MILLIS = 2000;

  private static final int CALLERS = 2;
  private static final int MAX_CALLS_PER_PERIOD = 8;

  /** A handshake over a cold route can take seconds. */
  private static final int CALL_MILLIS = 3 * PERIOD_MILLIS;

  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final Maps maps;
  private List<ClusterMap.Node> due = List.of();
  private int next;
  private boolean running;

  Farewells(NodeConfig config, NodeEnvironment environment, Maps maps) {
    this.config = config;
    this.environment = environment;
    this.maps = maps;
  }

  void adopt(ClusterMap map) {
    List<Integer> live = new ArrayList<>();
    Set<String> inUse = new HashSet<>();
    for (int node = 0; node < map.nodes().size(); node++) {
      if (!map.isGone(node)) {
        live.add(node);
        inUse.add(map.nodes().get(node).address());
      }
    }
    int rank = live.indexOf(config.self());
    due = new ArrayList<>();
    for (int node = 0; node < map.nodes().size() && rank >= 0; node++) {
      if (map.isGone(node)
          && Math.floorMod(rank - node, live.size()) < CALLERS
          && !inUse.contains(map.nodes().get(node).address())) {
        due.add(map.nodes().get(node));
      }
    }
    callLater();
  }

  private void callLater() {
    if (!running && !due.isEmpty()) {
      running = true;
      environment.gateway().after(PERIOD_MILLIS, this::callSome);
    }
  }

  private void callSome() {
    running = false;
    for (int left = Math.min(due.size(), MAX_CALLS_PER_PERIOD); left > 0; left--) {
      next = (next + 1) % due.size();
      ClusterMap.Node gone = due.get(next);
      Link link = environment.dialer().dial(gone.address(), gone.tlsPin(), new Call());
      environment.gateway().after(CALL_MILLIS, link::abort);
    }
    callLater();
  }

  /** Introduces this node with the whole map, which the other checks and adopts. */
  private final class Call implements Link.Listener {
    @Override
    public void opened(Link link, Hash tlsPin) {
      environment
          .gateway()
          .execute(
              () -> {
                link.send(maps.update(0).build());
                link.send(Hellos.ofNode(config.self(), config.signer(), tlsPin));
              });
    }

    @Override
    public void received(Link link, Frame frame) {}

    @Override
    public void closed(Link link, String reason) {}
  }
}
