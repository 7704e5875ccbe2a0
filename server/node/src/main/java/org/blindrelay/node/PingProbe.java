package org.blindrelay.node;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.replica.PeerProbe;

/** Listens for some peers, and pings those that have not spoken anyway, as busy ones have. */
final class PingProbe implements PeerProbe {
  private static final int LISTEN_MILLIS = 20;
  private static final int ANSWER_MILLIS = 40;

  private final int self;
  private final Loop loop;
  private final Peers peers;

  PingProbe(int self, Loop loop, Peers peers) {
    this.self = self;
    this.loop = loop;
    this.peers = peers;
  }

  @Override
  public void probe(Set<Integer> nodes, Consumer<Set<Integer>> silent) {
    loop.execute(
        () -> {
          long since = loop.nowMillis();
          loop.after(LISTEN_MILLIS, () -> ping(unheard(nodes, since), since, silent));
        });
  }

  private void ping(Set<Integer> nodes, long since, Consumer<Set<Integer>> silent) {
    if (nodes.isEmpty()) {
      silent.accept(nodes);
    } else {
      nodes.forEach(peers::ping);
      loop.after(ANSWER_MILLIS, () -> silent.accept(unheard(nodes, since)));
    }
  }

  private Set<Integer> unheard(Set<Integer> nodes, long since) {
    Set<Integer> unheard = new TreeSet<>(nodes);
    unheard.removeIf(node -> node == self || peers.hasSpokenSince(node, since));
    return unheard;
  }
}
