package org.blindrelay.node;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.replica.PeerProbe;

/** Listens for some peers. Busy ones speak anyway, so it pings only once one has gone quiet. */
final class PingProbe implements PeerProbe {
  /** Pinging sooner would take more frames than the pushes that it spares. */
  private static final int QUIET_MILLIS = 140;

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
  public void silenceOf(int node, LongConsumer millis) {
    loop.execute(
        () -> {
          peers.watch(node);
          long heardAt = peers.heardAt(node);
          millis.accept(heardAt == Long.MIN_VALUE ? Long.MAX_VALUE : loop.nowMillis() - heardAt);
        });
  }

  @Override
  public void probe(Set<Integer> nodes, int listenMillis, Consumer<Set<Integer>> silent) {
    loop.execute(
        () -> {
          long since = loop.nowMillis();
          long quietSince = since;
          for (int node : nodes) {
            quietSince = node == self ? quietSince : Math.min(quietSince, peers.heardAt(node));
          }
          loop.after(
              Math.max(quietSince + QUIET_MILLIS, since + listenMillis) - since,
              () -> ping(unheard(nodes, since), since, silent));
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
    Set<Integer> unheard = new HashSet<>();
    for (int node : nodes) {
      if (node != self && peers.heardAt(node) < since) {
        unheard.add(node);
      }
    }
    return unheard;
  }
}
