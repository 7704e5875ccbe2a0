package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.reconcile.Loop;

/**
 * Holds back the pushes for standby links. One is sent only if a node that the device's first link
 * may depend on stays silent meanwhile, and is otherwise dropped.
 */
final class StandbyPushes {
  /** Lets a busy shard's pushes share a probe. */
  private static final int GATHER_MILLIS = 10;

  private record Held(Set<Integer> firstPath, Runnable send) {}

  private final Loop loop;
  private final PeerProbe peers;
  private List<Held> gathered = new ArrayList<>();

  StandbyPushes(Loop loop, PeerProbe peers) {
    this.loop = loop;
    this.peers = peers;
  }

  void hold(Set<Integer> firstPath, Runnable send) {
    if (gathered.isEmpty()) {
      loop.after(GATHER_MILLIS, this::probe);
    }
    gathered.add(new Held(firstPath, send));
  }

  private void probe() {
    List<Held> held = gathered;
    gathered = new ArrayList<>();
    Set<Integer> nodes = new HashSet<>();
    held.forEach(push -> nodes.addAll(push.firstPath));
    peers.probe(
        nodes,
        silent -> {
          if (!silent.isEmpty()) {
            loop.execute(() -> sendPast(silent, held));
          }
        });
  }

  private static void sendPast(Set<Integer> silent, List<Held> held) {
    for (Held push : held) {
      if (!Collections.disjoint(push.firstPath, silent)) {
        push.send.run();
      }
    }
  }
}
