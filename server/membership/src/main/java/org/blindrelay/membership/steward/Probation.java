package org.blindrelay.membership.steward;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.blindrelay.format.Build;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.Vouchers;
import org.blindrelay.membership.consensus.Voter;
import org.blindrelay.wire.control.Note;

/**
 * A restored node's search for {@link Vouchers} for its map. Nodes that were restored together
 * agree on their old map, though the cluster may have gone on without them. Any other node of the
 * map refuses a caller that has left, and otherwise leaves it with a charter as new as its own.
 */
final class Probation {
  private static final long ASK_EVERY_MILLIS = 500;

  private static final long ANSWER_MILLIS = 5000;
  private static final int ASKED_AT_ONCE = 3;

  private final int self;
  private final Voter.Surroundings world;
  private final MembershipAgent.Host host;
  private final Runnable passed;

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

  /** Asks until enough nodes vouch, the operator does, or the node finds its own store whole. */
  void ask() {
    if (host.isConfirmed() || !host.isRestored()) {
      pass();
    }
    if (!over) {
      List<Integer> voters = world.configStore().clusterConfig().voters();
      askSome(
          IntStream.range(0, world.configStore().map().nodes().size()).boxed().toList(),
          ASKED_AT_ONCE);
      askSome(voters, voters.size());
      world.loop().after(ASK_EVERY_MILLIS, this::ask);
    }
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

  private void heard(int node, Note reply) {
    ClusterMap known = world.configStore().clusterConfig().map();
    if (reply.hasCondition()
        && !reply.getCondition().getRestored()
        && !Build.isTooOld(reply.getCondition().getRelease())
        && reply.getVersion() <= known.version()
        && !known.isGone(self)) {
      vouchers.add(node);
      if (Vouchers.suffice(world.configStore().clusterConfig(), vouchers)) {
        pass();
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
