package org.blindrelay.fleet.run;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.fleet.workload.Draws;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Workload;

/** One ship's time at sea: its crew edits, and between legs syncs in pairs over loopback. */
final class Voyage {
  private static final SyncOptions PATIENT =
      SyncOptions.defaults().withTimeout(Duration.ofMinutes(10));

  private Voyage() {}

  /** Takes the crew in number order, and closed. */
  static void sail(Fleet fleet, List<Tablet> crew) {
    Workload workload = fleet.workload();
    int first = crew.get(0).number();
    int ship = fleet.ship(first);
    int legs = workload.voyage().peerSyncs() + 1;
    Draws peers = workload.draws("peers", ship);
    try {
      List<Editor> editors = new ArrayList<>();
      for (Tablet tablet : crew) {
        tablet.openUntimed();
        tablet.mark();
        Draws draws = workload.draws("backlog", tablet.number());
        editors.add(
            new Editor(fleet, tablet, draws, workload.voyage().backlogChanges().draw(draws)));
      }
      if (fleet.isPhotoShip(ship)) {
        editors.forEach(editor -> editor.photograph(workload.voyage().photoShips().photos()));
      }
      for (int leg = 0; leg < legs; leg++) {
        for (Editor editor : editors) {
          editor.finishLeg(leg, legs);
        }
        List<Integer> order = leg < legs - 1 ? fleet.shuffledCrew(ship, peers) : List.of();
        for (int i = 0; i + 1 < order.size(); i += 2) {
          meet(crew.get(order.get(i) - first), crew.get(order.get(i + 1) - first));
        }
      }
    } finally {
      crew.forEach(Tablet::close);
    }
  }

  private static void meet(Tablet caller, Tablet called) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (PeerServer server = called.device().servePeers(new InetSocketAddress(loopback, 0))) {
      caller.device().syncWithPeer(loopback.getHostAddress() + ":" + server.port(), PATIENT);
    }
    caller.met(called);
  }
}
