package org.blindrelay.sync.revocation;

import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.Action;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.CutoffProof;
import org.blindrelay.reconcile.CutoffProof.Question;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.SignedCutoff;

/** Gets a quorum's signed word for what a device had written before a decision, to be recorded. */
final class ProofQuery {
  private final Round round;
  private final Removals.Due due;
  private final boolean isBehind;
  private final Runnable done;
  private final Quorums quorums;
  private final Question question;
  private final Set<Integer> open = new LinkedHashSet<>();
  private final List<SignedCutoff> answers = new ArrayList<>();
  private final Set<String> refusals = new LinkedHashSet<>();

  /** A replica is of a release that signs no such thing. */
  private boolean metOldNode;

  /** {@code isBehind} says that this device may lack the space's bundles. */
  ProofQuery(Round round, Removals.Due due, boolean isBehind, Runnable done) {
    this.round = round;
    this.due = due;
    this.isBehind = isBehind;
    this.done = done;
    this.quorums = round.quorums(due.space());
    Hash record = due.record();
    Hash decision = record != null ? record : round.host.revocations().list().term(due.device());
    this.question = new Question(due.space(), due.device(), decision);
  }

  void start() {
    open.addAll(quorums.members());
    quorums.members().forEach(this::ask);
    round.onUnreachable(this::ended);
  }

  private void ask(int node) {
    round.calls.ask(
        Frame.newBuilder().setNode(node).setLocate(due.request().setSigned(true)),
        reply -> heard(node, reply));
  }

  private void heard(int node, Frame reply) {
    SignedCutoff cutoff = reply.getCutoff().getSigned();
    if (!open.contains(node)) {
      return;
    } else if (reply.getCutoff().getIncarnationsCount() > 0) {
      metOldNode = true;
    } else if (reply.getCutoff().getResume() != 0) {
      ask(node);
      return;
    } else if (!reply.hasCutoff()) {
      refusals.add(round.refused(node, reply.getRefusal()));
    } else if (!question.isFreshlyAnsweredBy(cutoff, round.host.map())) {
      refusals.add(round.wronglySigned(node, "date"));
    } else if (cutoff.getEpoch() != quorums.epoch()
        || !cutoff.getPlacementList().equals(quorums.signedPlacement())) {
      refusals.add("node " + node + " has another map");
    } else if (!isHere(cutoff)) {
      refusals.add("node " + node + " has items that are yet to be read");
    } else {
      answers.add(cutoff);
    }
    ended(node);
  }

  /** Its word counts only where all that it names is, and one replica may lose that. */
  private boolean isHere(SignedCutoff cutoff) {
    List<Hash> named = new ArrayList<>(Wire.hashes(cutoff.getRecords()));
    named.addAll(isBehind ? List.of() : Wire.hashes(cutoff.getBundles()));
    return named.stream().allMatch(round.host.verifiedStore().store().space(due.space())::knows);
  }

  private void ended(int node) {
    if (!open.remove(node)) {
      return;
    }
    List<byte[]> quorum =
        CutoffProof.quorumOf(answers, round.host.map()).stream()
            .map(SignedCutoff::toByteArray)
            .collect(toList());
    if (!quorum.isEmpty()) {
      open.clear();
      round
          .host
          .removals()
          .proved(due, new Action.Dating(due.device(), question.decision(), quorum));
    } else if (open.isEmpty() && metOldNode) {
      round.host.removals().bearWitness();
    } else if (open.isEmpty()) {
      round.noQuorum(due.space(), due.toDo(), refusals);
    }
    if (open.isEmpty()) {
      done.run();
    }
  }
}
