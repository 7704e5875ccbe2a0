package org.blindrelay.reconcile;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.wire.ContradictedReceipts;
import org.blindrelay.wire.ContradictedReceipts.Signed;
import org.blindrelay.wire.Denial;
import org.blindrelay.wire.DenialOrBuilder;
import org.blindrelay.wire.ReceiptQuorum;

/**
 * Checks that a cluster has contradicted itself: one quorum signed for an item, and another signed
 * that it lacked the item, in answer to those very receipts. Any two quorums share a replica, so a
 * cluster that keeps its acks cannot be made to sign both, whoever asks or relays.
 */
public final class LossProof {
  private LossProof() {}

  /** It covers the signatures, which nobody could know before they were made. */
  public static ByteString challenge(ReceiptQuorum receipts) {
    Encoder out = Domain.CHALLENGE.begin();
    receipts
        .getSignedList()
        .forEach(one -> out.bytes(one.getReceipt().getSignature().toByteArray()));
    return Wire.bytes(out.hash());
  }

  /** What a denial's signature covers. */
  public static Hash digest(
      PublicKey cluster, Hash space, ByteString challenge, DenialOrBuilder denial) {
    Encoder out = Domain.DENIAL.begin().id(cluster).id(space).bytes(challenge.toByteArray());
    out.bytes(denial.getIds().toByteArray()).varint(denial.getEpoch());
    ReceiptDigests.numbers(out, denial.getPlacementList());
    ReceiptDigests.numbers(out, denial.getIncarnationsList());
    return out.varint(denial.getGeneration()).hash();
  }

  /** Whether each of the receipts names the item itself. */
  public static boolean name(ReceiptQuorum receipts, Hash item) {
    return receipts.getSignedList().stream()
        .allMatch(one -> Wire.hashes(one.getReceipt().getIds()).contains(item));
  }

  /** Whether a quorum of that cluster signed for the item. */
  public static boolean hasReceipts(ContradictedReceipts proof, ClusterMap map, Verifier verifier) {
    try {
      return ReceiptProof.isGenuine(proof.getReceipts(), Wire.hash(proof.getSpace()), map, verifier)
          && name(proof.getReceipts(), Wire.hash(proof.getItem()));
    } catch (FormatException e) {
      return false;
    }
  }

  /** Whether a quorum of it then denied the item, in the generation that the proof gives. */
  public static boolean hasDenials(ContradictedReceipts proof, ClusterMap map) {
    List<Signed> denials = new ArrayList<>(proof.getDenialsList());
    denials.removeIf(each -> !denies(each, proof, map));
    if (denials.isEmpty()) {
      return false;
    }
    Denial first = denials.get(0).getDenial();
    denials.removeIf(
        each ->
            each.getDenial().getEpoch() != first.getEpoch()
                || !each.getDenial().getPlacementList().equals(first.getPlacementList()));
    try {
      Quorums quorums = Quorums.asSigned(map, first.getEpoch(), first.getPlacementList());
      return !quorums
          .find(
              denials,
              each ->
                  new Vote(
                      quorums.members().indexOf(each.getNode()),
                      each.getDenial().getIncarnationsList()))
          .isEmpty();
    } catch (FormatException e) {
      return false;
    }
  }

  private static boolean denies(Signed signed, ContradictedReceipts proof, ClusterMap map) {
    Denial denial = signed.getDenial();
    try {
      return denial.getEpoch() >= 0
          && denial.getGeneration() >= 0
          && denial.getGeneration() == proof.getGeneration()
          && denial.getPlacementList().stream().allMatch(node -> node >= 0)
          && denial.getIncarnationsList().stream().allMatch(number -> number >= 0)
          && Wire.hashes(denial.getIds()).contains(Wire.hash(proof.getItem()))
          && ReceiptDigests.signer(map, signed.getNode(), signed.getEntry())
              .key()
              .signed(
                  digest(
                      map.cluster(),
                      Wire.hash(proof.getSpace()),
                      challenge(proof.getReceipts()),
                      denial),
                  denial.getSignature().toByteArray());
    } catch (FormatException e) {
      return false;
    }
  }

  /** Whether a confirmed restore lies between the receipts and the loss. */
  public static boolean followsRestore(ContradictedReceipts proof) {
    return ReceiptProof.generationOf(proof.getReceipts()) < proof.getGeneration();
  }
}
