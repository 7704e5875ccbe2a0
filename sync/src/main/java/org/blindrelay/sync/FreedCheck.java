package org.blindrelay.sync;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Vouching.Vote;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;

/**
 * Asks whether the host still has what the device has freed, since no cursor covers that. It asks
 * about the bundles that no other needed: a replica has those only with all the rest.
 */
final class FreedCheck {
  private final Round round;
  private final Acks acks;
  private final Set<Question> open = new HashSet<>();
  private Runnable whenAnswered = () -> {};

  FreedCheck(Round round, Acks acks) {
    this.round = round;
    this.acks = acks;
  }

  void start(Set<Hash> spaces) {
    round
        .host
        .following()
        .coverage()
        .freedHeads()
        .forEach(
            (space, heads) -> {
              if (spaces.contains(space)) {
                new Question(space, heads).ask();
              }
            });
  }

  /** Call it once a quorum has answered a later request. The rest get only so much longer. */
  void finish(long patienceMillis, Runnable done) {
    whenAnswered = done;
    if (open.isEmpty()) {
      end();
    } else {
      round.after(patienceMillis, this::end);
    }
  }

  private void end() {
    Runnable done = whenAnswered;
    whenAnswered = () -> {};
    done.run();
  }

  private final class Question {
    final Hash space;
    final List<Hash> heads;
    final Quorums quorums;
    final Map<Vote, Set<Hash>> absences = new LinkedHashMap<>();

    Question(Hash space, List<Hash> heads) {
      this.space = space;
      this.heads = heads;
      this.quorums = round.quorums(space);
    }

    void ask() {
      open.add(this);
      Put.Builder query = Put.newBuilder().setSpace(Wire.bytes(space)).setEpoch(quorums.epoch());
      query.setQuery(true).setOfferedItems(Wire.bytes(heads));
      for (int node : quorums.members()) {
        round.calls.ask(
            Frame.newBuilder().setPut(query).setNode(node), reply -> heard(node, reply));
      }
    }

    void heard(int node, Frame reply) {
      if (!open.contains(this) || !reply.hasStored()) {
        return;
      }
      Set<Hash> absent = new HashSet<>(Wire.hashes(reply.getStored().getMissingItems()));
      absences.put(
          new Vote(quorums.members().indexOf(node), reply.getStored().getIncarnationsList()),
          absent);
      List<Hash> lost = new ArrayList<>(heads);
      lost.removeIf(id -> !quorums.lack(absences, id));
      lost.forEach(id -> acks.lostAfterFreeing(space, id));
      if ((absent.isEmpty() || !lost.isEmpty()) && open.remove(this) && open.isEmpty()) {
        end();
      }
    }
  }
}
