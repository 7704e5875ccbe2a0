package org.blindrelay.membership.steward;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Vouchers;
import org.blindrelay.membership.consensus.Voter;
import org.blindrelay.wire.control.Note;

/**
 * A restored node's search for {@link Vouchers} for its map. Nodes that were restored together
 * agree on their old map, though the cluster may have gone on without them. Any other node of the
 * map refuses a caller that has left, and otherwise leaves it with a charter as new as its own.
 *
 * <p>A <em>novice</em>, whose folder never had a store, may be the bare keys of one more such node.
 * It votes, but vouches for nobody until it has met a node that does. In a new cluster there is
 * none, so a voter also settles in once all that hold partitions have answered as novices.
 */
final class Probation {
  private static final long ASK_EVERY_MILLIS = 500;
  private static final long NOVICE_ASKS_EVERY_MILLIS = 2000;
  private static final long ANSWER_MILLIS = 5000;
  private static final int ASKED_AT_ONCE = 3;
  private static final int COUNTED_AT_ONCE = 64;

  private final int self;
  private final Voter.Surroundings world;
  private final MembershipAgent.Host host;
  private final Runnable passed;
  private final Set<Integer> novices = new HashSet<>();
  private final Set<Integer> vouchers = new HashSet<>();
  private boolean over;

  Probation(int self, Voter.Surroundings world, MembershipAgent.Host host, Runnable passed) {
    this.self = self;
    this.world = world;
    this.host = host;
    this.passed = passed;
  }

  boolean isOver() {
    return over;
  }

  /**
   * Asks until enough nodes vouch, or the operator does. A node that was not restored passes at
   * once.
   */
  void ask() {
    boolean confirmed = host.isConfirmed();
    if (confirmed) {
      host.settledIn();
    }
    if (confirmed || !host.isRestored()) {
      pass();
    }
    if (over && !host.isNovice()) {
      return;
    }
    ClusterConfig clusterConfig = world.configStore().clusterConfig();
    boolean votes = clusterConfig.voters().contains(self);
    if (!over) {
      askSome(
          IntStream.range(0, world.configStore().map().nodes().size()).boxed().toList(),
          ASKED_AT_ONCE);
      askSome(clusterConfig.voters(), clusterConfig.voters().size());
    } else {
      askSome(clusterConfig.voters(), 1);
      askSome(votes ? uncounted() : List.of(), COUNTED_AT_ONCE);
    }
    world.loop().after(over && !votes ? NOVICE_ASKS_EVERY_MILLIS : ASK_EVERY_MILLIS, this::ask);
  }

  private void askSome(List<Integer> nodes, int most) {
    List<Integer> others = new ArrayList<>(nodes);
    others.removeIf(node -> node == self || world.configStore().map().isGone(node));
    Collections.shuffle(others, world.random());
    for (int node : others.subList(0, Math.min(most, others.size()))) {
      Note.Builder survey = Note.newBuilder().setSurvey(true);
      world.calls().call(node, survey, ANSWER_MILLIS, reply -> heard(node, reply));
    }
  }

  /** The others that hold partitions, and have not answered as novices. */
  private List<Integer> uncounted() {
    ClusterConfig clusterConfig = world.configStore().clusterConfig();
    int[] loads = clusterConfig.loads();
    return IntStream.range(0, loads.length)
        .filter(node -> node != self && loads[node] > 0 && !clusterConfig.map().isGone(node))
        .filter(node -> !novices.contains(node))
        .boxed()
        .toList();
  }

  private void heard(int node, Note reply) {
    ClusterMap known = world.configStore().clusterConfig().map();
    if (!reply.hasCondition()
        || reply.getCondition().getRestored()
        || reply.getVersion() > known.version()
        || known.isGone(self)) {
      return;
    }
    if (!reply.getCondition().getNovice()) {
      host.settledIn();
      vouchers.add(node);
      if (Vouchers.suffice(world.configStore().clusterConfig(), vouchers)) {
        pass();
      }
    } else {
      novices.add(node);
      if (over && uncounted().isEmpty()) {
        host.settledIn();
      }
    }
  }

  private void pass() {
    if (!over) {
      over = true;
      host.vouchedFor(world.configStore().clusterConfig().version());
      passed.run();
    }
  }
}
