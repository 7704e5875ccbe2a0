package org.blindrelay.sync;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Vouching.Vote;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Cutoff;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Locate;

/**
 * Asks a space's replicas what a revoked device wrote before and after its revocation, and records
 * the removal. Whatever any replica of a quorum had in time is kept, so all that was acked is.
 */
final class CutoffQuery {
  /** What one replica has said so far. */
  private record Pages(Set<Hash> late, Set<Hash> heads) {}

  private record Answer(Vote vote, Pages pages) {}

  private final Round round;
  private final Removals.Due due;
  private final Runnable done;
  private final Quorums quorums;
  private final Store store;
  private final boolean isBehind;
  private final Map<Integer, Pages> open = new LinkedHashMap<>();
  private final List<Answer> answers = new ArrayList<>();
  private final Set<String> refusals = new LinkedHashSet<>();

  CutoffQuery(Round round, Removals.Due due, Runnable done) {
    this.round = round;
    this.due = due;
    this.done = done;
    this.isBehind = round.host.following().coverage().isBehind(due.space());
    this.store = round.host.holdings().store();
    this.quorums = round.quorums(due.space());
  }

  void start() {
    for (int node : quorums.members()) {
      open.put(node, new Pages(new LinkedHashSet<>(), new LinkedHashSet<>()));
      ask(node, 0);
    }
    round.onUnreachable(this::ended);
  }

  private void ask(int node, long after) {
    Locate.Builder request = Locate.newBuilder().setSpace(Wire.bytes(due.space())).setAfter(after);
    request.setRevoked(Wire.bytes(due.device()));
    Cursor held = store.space(due.space()).cursor(round.host.map().nodes().get(node).key());
    if (held != null && !isBehind) {
      request.setHeld(Wire.place(held));
    }
    round.calls.ask(
        Frame.newBuilder().setNode(node).setLocate(request), reply -> heard(node, reply));
  }

  private void heard(int node, Frame reply) {
    Pages pages = open.get(node);
    if (pages == null) {
      return;
    }
    Cutoff page = reply.getCutoff();
    List<Hash> needed = Wire.hashes(page.getRecords());
    needed.addAll(isBehind ? List.of() : Wire.hashes(page.getHeads()));
    if (!reply.hasCutoff() || !needed.stream().allMatch(store.space(due.space())::knows)) {
      refusals.add(
          reply.hasCutoff()
              ? "node " + node + " has items that are yet to be read"
              : round.refused(node, reply.getRefusal()));
      ended(node);
      return;
    }
    pages.late.addAll(Wire.hashes(page.getLate()));
    Wire.hashes(page.getFollowed()).forEach(pages.heads::remove);
    pages.heads.addAll(Wire.hashes(page.getHeads()));
    if (page.getResume() != 0) {
      ask(node, page.getResume());
    } else {
      Vote vote = new Vote(quorums.members().indexOf(node), page.getIncarnationsList());
      answers.add(new Answer(vote, pages));
      ended(node);
    }
  }

  private void ended(int node) {
    if (open.remove(node) == null) {
      return;
    }
    List<Answer> quorum = quorums.find(answers, Answer::vote);
    if (!quorum.isEmpty()) {
      open.clear();
      Set<Hash> late = new LinkedHashSet<>(quorum.get(0).pages.late);
      Set<Hash> heads = new LinkedHashSet<>();
      for (Answer answer : quorum) {
        late.retainAll(answer.pages.late);
        heads.addAll(answer.pages.heads);
      }
      round.host.removals().complete(due, late, heads);
      done.run();
    } else if (open.isEmpty()) {
      round.noQuorum(due.space(), "date a revocation in", refusals);
      done.run();
    }
  }
}
