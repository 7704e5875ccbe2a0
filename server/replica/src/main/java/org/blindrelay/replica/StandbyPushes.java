package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
  
  /** By how long they may wait. */
  private final Map<Integer, List<Held>> gathered = new HashMap<>();

  StandbyPushes(Loop loop, PeerProbe peers) {
    this.loop = loop;
    this.peers = peers;
  }

  /** A push that may wait shares its probe with more, and that listens longer before it pings. */
  void hold(Set<Integer> firstPath, int mayWaitMillis, Runnable send) {
    List<Held> held = gathered.computeIfAbsent(mayWaitMillis, unused -> new ArrayList<>());
    if (held.isEmpty()) {
      loop.after(Math.max(GATHER_MILLIS, mayWaitMillis), () -> probe(held, mayWaitMillis));
    }
    held.add(new Held(firstPath, send));
  }

  private void probe(List<Held> held, int mayWaitMillis) {
    gathered.remove(mayWaitMillis);
    Set<Integer> nodes = new HashSet<>();
    held.forEach(push -> nodes.addAll(push.firstPath));
    peers.probe(
        nodes,
        2 * mayWaitMillis,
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
