package org.blindrelay.membership.steward;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.consensus.Voter;
import org.blindrelay.wire.control.Note;

/**
 * A restored node's search for one that vouches for its map. Nodes that were restored together
 * agree on their old map, though the cluster may have gone on without them. Any other node of the
 * map refuses a caller that has left, and otherwise leaves it with a charter as new as its own.
 *
 * <p>A <em>novice</em>, whose folder never had a store, may be the bare keys of one more such node.
 * It votes, but vouches for nobody until it has met a node that was not restored.
 */
final class Probation {
  private static final long ASK_EVERY_MILLIS = 500;
  private static final long NOVICE_ASKS_EVERY_MILLIS = 2000;
  private static final long ANSWER_MILLIS = 5000;
  private static final int ASKED_AT_ONCE = 3;

  private final int self;
  private final Voter.Surroundings world;
  private final Steward.Host host;
  private final Runnable passed;
  private boolean over;

  Probation(int self, Voter.Surroundings world, Steward.Host host, Runnable passed) {
    this.self = self;
    this.world = world;
    this.host = host;
    this.passed = passed;
  }

  boolean isOver() {
    return over;
  }

  /**
   * Asks until a node vouches, or the operator does. A node that was not restored passes at once.
   */
  void ask() {
    if (!host.isRestored()) {
      pass();
    }
    if (over && !host.isNovice()) {
      return;
    }
    ClusterMap map = world.knowledge().map();
    List<Integer> others = new ArrayList<>();
    IntStream.range(0, map.nodes().size())
        .filter(node -> node != self && !map.isGone(node))
        .forEach(others::add);
    Collections.shuffle(others, world.random());
    for (int node : others.subList(0, Math.min(ASKED_AT_ONCE, others.size()))) {
      world.calls().call(node, Note.newBuilder().setSurvey(true), ANSWER_MILLIS, this::heard);
    }
    world.loop().after(over ? NOVICE_ASKS_EVERY_MILLIS : ASK_EVERY_MILLIS, this::ask);
  }

  private void heard(Note reply) {
    ClusterMap known = world.knowledge().charter().map();
    if (reply.hasCondition()
        && !reply.getCondition().getRestored()
        && reply.getVersion() <= known.version()
        && !known.isGone(self)) {
      host.settledIn();
      if (!reply.getCondition().getNovice()) {
        pass();
      }
    }
  }

  private void pass() {
    if (!over) {
      over = true;
      host.vouchedFor(world.knowledge().charter().version());
      passed.run();
    }
  }
}
