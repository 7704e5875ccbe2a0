package org.blindrelay.client.sync;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Pull;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.store.ReadMark;
import org.jspecify.annotations.Nullable;

/** How far the device has read each replica of one space, by slot, as of one moment. */
final class Marks {
  private final List<Pull.Target> targets = new ArrayList<>();
  private final List<@Nullable ReadMark> marks = new ArrayList<>();
  private final int source;

  Marks(Round round, Hash space, @Nullable Topic topic) {
    Quorums quorums = round.quorums(space);
    for (int slot = 0; slot < quorums.members().size(); slot++) {
      Pull.Target target = new Pull.Target(space, quorums.node(slot).key(), topic);
      targets.add(target);
      marks.add(target.mark(round.host.holdings().store()));
    }
    int gateway = quorums.members().indexOf(round.gateway);
    source = gateway >= 0 && marks.get(gateway) != null ? gateway : furthestRead(round);
  }

  /** Ties go by the device, so that a space's readers spread over its replicas. */
  private int furthestRead(Round round) {
    int best = Math.floorMod(round.host.signer().publicKey().hashCode(), marks.size());
    for (int slot = 0; slot < marks.size(); slot++) {
      best = position(slot) > position(best) ? slot : best;
    }
    return best;
  }

  private long position(int slot) {
    ReadMark mark = marks.get(slot);
    return mark == null ? -1 : mark.cursor().position();
  }

  Pull.Target target(int slot) {
    return targets.get(slot);
  }

  /** Null if trees must be compared. */
  @Nullable ReadMark mark(int slot) {
    return marks.get(slot);
  }

  /** The replica to take bodies from: the gateway if it can be, since they then cross one link. */
  int source() {
    return source;
  }
}
