package org.blindrelay.sync.upload;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.LossProof;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.receipts.LossProofs;
import org.blindrelay.sync.receipts.NodeKeys;
import org.blindrelay.sync.receipts.ReceiptStore.Receipted;
import org.blindrelay.wire.ContradictedReceipts;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Stored;

/**
 * Shows all replicas that the device has receipts for an item which one of them lacks, before the
 * upload wipes out the traces. The receipts are older than the question, so a quorum that still
 * lacks the item has lost it or never had it, as in a second copy of the cluster.
 */
public final class Challenge {
  private final Round round;
  private final Acks acks;
  private final Quorums quorums;
  private final Receipted receipted;
  private final Runnable done;
  private final Set<Integer> replied = new HashSet<>();
  private final Set<Integer> others = new HashSet<>();
  private final Map<Vote, Set<Hash>> absences = new LinkedHashMap<>();
  private final ContradictedReceipts.Builder proof = ContradictedReceipts.newBuilder();
  private Loop.Timer limit = () -> {};
  private boolean isOver;

  public Challenge(Round round, Acks acks, Hash space, Receipted receipted, Runnable done) {
    this.round = round;
    this.acks = acks;
    this.quorums = round.quorums(space);
    this.receipted = receipted;
    this.done = done;
    proof.setSpace(Wire.bytes(space)).setItem(Wire.bytes(receipted.item()));
    proof.setReceipts(receipted.receipts()).setGeneration(quorums.generation());
  }

  public void start(Put.Builder put, long waitMillis) {
    put.setOfferedItems(proof.getItem()).setChallenge(LossProof.challenge(receipted.receipts()));
    round.calls.ask(Frame.newBuilder().setPut(put), this::heard);
    limit = round.after(waitMillis, this::end);
  }

  /** That node will not say that it lacks the item. */
  public void passOver(int node) {
    others.add(node);
    if (!quorums.canForm(slot -> !others.contains(quorums.members().get(slot)))) {
      end();
    }
  }

  private void heard(Frame reply) {
    int node = reply.getNode();
    int slot = quorums.members().indexOf(node);
    if (isOver || slot < 0 || !replied.add(node)) {
      return;
    }
    Stored stored = reply.getStored();
    Hash item = receipted.item();
    if (!Wire.hashes(stored.getMissingItems()).contains(item)
        || Wire.hashes(stored.getUnreadableItems()).contains(item)) {
      passOver(node);
      return;
    }
    absences.put(new Vote(slot, stored.getIncarnationsList()), Set.of(item));
    if (stored.hasDenial()) {
      proof.addDenials(
          ContradictedReceipts.Signed.newBuilder()
              .setNode(node)
              .setDenial(stored.getDenial())
              .setEntry(Wire.bytes(NodeKeys.encode(quorums.node(slot)))));
    }
    if (quorums.lack(absences, item)) {
      report();
      end();
    } else if (replied.size() == quorums.members().size()) {
      end();
    }
  }

  private void report() {
    if (!LossProof.hasDenials(proof.build(), quorums.map())) {
      proof.clearDenials();
    }
    boolean isNamed = LossProof.name(receipted.receipts(), receipted.item());
    if (isNamed) {
      new LossProofs(round.host.verifiedStore().store().engine())
          .keep(proof.build(), quorums.map());
    }
    acks.contradicted(proof.build(), isNamed);
  }

  private void end() {
    if (!isOver) {
      isOver = true;
      limit.cancel();
      done.run();
    }
  }
}
