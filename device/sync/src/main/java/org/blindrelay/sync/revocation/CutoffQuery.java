package org.blindrelay.sync.revocation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.Store;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Cutoff;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Locate;
import org.blindrelay.wire.Refusal;

/**
 * Asks a space's replicas what a device wrote before and after it was revoked, suspended or
 * demoted, for its removal, and for members to hold what came late until then. Whatever any replica
 * of a quorum had in time is kept, so all that was acked is. A replica that lacks an item has no
 * say in it. Nor has one that cannot date it, and all that are within reach are then heard.
 */
final class CutoffQuery {
  private static final int MAX_DISPUTED = 4096;
  private static final int NOBODY = -1;

  /** What one replica has said so far. */
  private record Pages(Set<Hash> late, Set<Hash> undated, Set<Hash> heads) {}

  private record Answer(int node, Vote vote, Pages pages) {}

  private final Round round;
  private final Removals.Due due;
  private final Runnable done;
  private final Quorums quorums;
  private final Store store;
  private final boolean isMember;
  private final boolean isBehind;
  private final Map<Integer, Pages> open = new LinkedHashMap<>();
  private final List<Answer> answers = new ArrayList<>();
  private final Set<String> refusals = new LinkedHashSet<>();

  /** The answers that decide, and the node of the one that is being cross-checked. */
  private List<Answer> deciding = List.of();

  private int crossChecked = NOBODY;

  /** A replica is of a release that does not know the question. */
  private boolean metOldNode;

  CutoffQuery(Round round, Removals.Due due, boolean readAll, Runnable done) {
    this.round = round;
    this.due = due;
    this.done = done;
    this.isMember = round.host.following().isMember(due.space());
    this.isBehind =
        !readAll || !isMember || round.host.following().coverage().isBehind(due.space());
    this.store = round.host.verifiedStore().store();
    this.quorums = round.quorums(due.space());
  }

  void start() {
    for (int node : quorums.members()) {
      open.put(
          node, new Pages(new LinkedHashSet<>(), new LinkedHashSet<>(), new LinkedHashSet<>()));
      ask(node, 0);
    }
    round.onUnreachable(
        node -> {
          ended(node);
          if (node == crossChecked) {
            giveUp();
          }
        });
  }

  private void ask(int node, long after) {
    Locate.Builder request = due.request().setAfter(after);
    PublicKey key = quorums.node(quorums.members().indexOf(node)).key();
    Cursor held = store.space(due.space()).cursor(key);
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
    Refusal.Reason why = reply.getRefusal().getReason();
    metOldNode |=
        due.record() != null
            ? !reply.hasCutoff() && why == Refusal.Reason.MALFORMED
            : !isMember && why == Refusal.Reason.NOT_A_MEMBER;
    List<Hash> needed = isMember ? Wire.hashes(page.getRecords()) : new ArrayList<>();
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
    pages.undated.addAll(Wire.hashes(page.getUndated()));
    Wire.hashes(page.getFollowed()).forEach(pages.heads::remove);
    pages.heads.addAll(Wire.hashes(page.getHeads()));
    if (page.getResume() != 0) {
      ask(node, page.getResume());
    } else {
      Vote vote = new Vote(quorums.members().indexOf(node), page.getIncarnationsList());
      answers.add(new Answer(node, vote, pages));
      ended(node);
    }
  }

  private void ended(int node) {
    if (open.remove(node) == null) {
      return;
    }
    List<Answer> quorum = quorums.find(answers, Answer::vote);
    if (!quorum.isEmpty()) {
      boolean allDated = quorum.stream().allMatch(answer -> answer.pages.undated.isEmpty());
      if (allDated || open.isEmpty()) {
        open.clear();
        Set<Hash> late = new LinkedHashSet<>();
        deciding = allDated ? quorum : answers;
        deciding.forEach(answer -> late.addAll(answer.pages.late));
        crossCheck(late, 0);
      }
    } else if (open.isEmpty()) {
      giveUp();
    }
  }

  /** Asks each replica in turn whether it had in time what only others call late. */
  private void crossCheck(Set<Hash> late, int index) {
    if (index == deciding.size()) {
      complete(late);
      prove();
      return;
    }
    Answer answer = deciding.get(index);
    List<Hash> disputed = new ArrayList<>(late);
    disputed.removeIf(id -> answer.pages.late.contains(id) || answer.pages.undated.contains(id));
    if (disputed.isEmpty()) {
      crossCheck(late, index + 1);
      return;
    }
    List<Hash> some = disputed.subList(0, Math.min(MAX_DISPUTED, disputed.size()));
    crossChecked = answer.node;
    round.calls.ask(
        Frame.newBuilder()
            .setNode(answer.node)
            .setLocate(due.request().setDisputed(Wire.bytes(some))),
        reply -> {
          if (crossChecked == answer.node && !reply.hasCutoff()) {
            refusals.add(round.refused(answer.node, reply.getRefusal()));
            giveUp();
          } else if (crossChecked == answer.node) {
            crossChecked = NOBODY;
            answer.pages.late.addAll(Wire.hashes(reply.getCutoff().getMissed()));
            some.stream().filter(id -> !answer.pages.late.contains(id)).forEach(late::remove);
            crossCheck(late, index);
          }
        });
  }

  private void giveUp() {
    crossChecked = NOBODY;
    if (metOldNode) {
      round.host.removals().complete(due, List.of(), List.of());
      round.host.removals().bearWitness();
    } else {
      round.noQuorum(due.space(), due.toDo(), refusals);
    }
    done.run();
  }

  private void prove() {
    if (round.host.removals().lacksProof(due)) {
      new ProofQuery(round, due, isBehind, done).start();
    } else {
      done.run();
    }
  }

  private void complete(Set<Hash> late) {
    Set<Hash> heads = new LinkedHashSet<>();
    for (Answer answer : deciding) {
      if (Collections.disjoint(late, answer.pages.undated)) {
        heads.addAll(answer.pages.heads);
      }
    }
    round.host.removals().complete(due, late, heads);
  }
}
