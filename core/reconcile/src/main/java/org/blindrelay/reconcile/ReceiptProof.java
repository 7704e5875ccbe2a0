package org.blindrelay.reconcile;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.blindrelay.access.Action;
import org.blindrelay.access.Relocations.Era;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.ReceiptQuorum;
import org.blindrelay.wire.ReceiptQuorum.Signed;
import org.jspecify.annotations.Nullable;

/**
 * Checks that items were saved before a decision: a quorum that did not know of it has signed for
 * them, or for something that needs them. It does not matter who shows the receipts.
 *
 * @param generation the cluster's, when they signed. A restore can make it forget a decision.
 */
public record ReceiptProof(Validity validity, long generation) {
  public enum Validity {
    VALID,
    INVALID,
    /** It may prove valid once more items are here. */
    INCOMPLETE
  }

  private static final ReceiptProof REFUSED = new ReceiptProof(Validity.INVALID, 0);

  /** The same under any of these clusters, with the generation in their common order. */
  public static ReceiptProof check(
      VerifiedStore verifiedStore,
      Hash space,
      Action.Proof proof,
      @Nullable Hash decisionRecord,
      List<Era> eras) {
    for (Era era : eras) {
      ReceiptProof checked = check(verifiedStore, space, proof, decisionRecord, era.map());
      if (checked.validity != Validity.INVALID) {
        return new ReceiptProof(checked.validity, era.order(checked.generation));
      }
    }
    return REFUSED;
  }

  /**
   * Depends only on the items that are held.
   *
   * @param decisionRecord the removal or lower grant, which must be here; null for a revocation
   */
  public static ReceiptProof check(
      VerifiedStore verifiedStore,
      Hash space,
      Action.Proof proof,
      @Nullable Hash decisionRecord,
      ClusterMap map) {
    ReceiptQuorum quorum;
    try {
      quorum = ReceiptQuorum.parseFrom(proof.receipts());
    } catch (InvalidProtocolBufferException e) {
      return REFUSED;
    }
    SpaceAccess access = verifiedStore.access(space);
    if (!isGenuine(quorum, space, map, verifiedStore.verifier())) {
      return REFUSED;
    } else if (predate(quorum, access, proof.device(), decisionRecord)) {
      Validity reach = checkReach(verifiedStore.store().space(space), quorum, proof);
      return new ReceiptProof(reach, generationOf(quorum));
    }
    return KnownDecisions.of(quorum).stream().allMatch(known -> known.areAllIn(access))
        ? REFUSED
        : new ReceiptProof(Validity.INCOMPLETE, generationOf(quorum));
  }

  public static long generationOf(ReceiptQuorum quorum) {
    return KnownDecisions.of(quorum).stream().mapToLong(KnownDecisions::generation).max().orElse(0);
  }

  /** Whether each signer says that it did not know of a decision about a device. */
  public static boolean predate(
      ReceiptQuorum quorum, SpaceAccess access, PublicKey device, @Nullable Hash decisionRecord) {
    List<KnownDecisions> contexts = KnownDecisions.of(quorum);
    return !contexts.isEmpty()
        && contexts.stream().allMatch(known -> known.exclude(access, device, decisionRecord));
  }

  /** A log has each item after its needs, so nothing before the first head leads to any. */
  private static Validity checkReach(SpaceStore space, ReceiptQuorum quorum, Action.Proof proof) {
    BitSet heads = new BitSet();
    for (List<Hash> ids : List.of(proof.bundles(), proof.records())) {
      ids.forEach(id -> heads.set(Math.toIntExact(space.heldPosition(id))));
    }
    int first = heads.nextSetBit(0);
    if (first <= 0) {
      return heads.isEmpty() ? Validity.INVALID : Validity.INCOMPLETE;
    }
    ReceiptWalk walk = new ReceiptWalk(space, position -> position >= first);
    heads.andNot(walk.proved(quorum, Integer.MAX_VALUE));
    if (heads.isEmpty()) {
      return Validity.VALID;
    }
    return walk.metGap() ? Validity.INCOMPLETE : Validity.INVALID;
  }

  /**
   * Whether these are receipts, with contexts, of just one quorum of the cluster's nodes, under any
   * map.
   */
  public static boolean isGenuine(
      ReceiptQuorum quorum, Hash space, ClusterMap map, Verifier verifier) {
    List<Signed> all = quorum.getSignedList();
    try {
      return !KnownDecisions.of(quorum).isEmpty()
          && isQuorum(all, space, map)
          && all.stream()
              .allMatch(
                  each -> {
                    PublicKey key =
                        ReceiptDigests.signer(map, each.getNode(), each.getEntry()).key();
                    return isSignedBy(key, map.cluster(), each.getReceipt(), verifier);
                  });
    } catch (FormatException e) {
      return false;
    }
  }

  private static boolean isQuorum(List<Signed> all, Hash space, ClusterMap map) {
    if (all.size() > ClusterMap.REPLICAS) {
      return false;
    }
    Receipt first = all.get(0).getReceipt();
    for (Signed signed : all) {
      Receipt receipt = signed.getReceipt();
      if (!receipt.getSpace().equals(Wire.bytes(space))
          || receipt.getEpoch() != first.getEpoch()
          || !receipt.getPlacementList().equals(first.getPlacementList())
          || receipt.getEpoch() < 0
          || receipt.getPlacementList().stream().anyMatch(node -> node < 0)
          || receipt.getIncarnationsList().stream().anyMatch(number -> number < 0)) {
        return false;
      }
    }
    Quorums quorums = Quorums.asSigned(map, first.getEpoch(), first.getPlacementList());
    Function<Signed, Vote> vote =
        each ->
            new Vote(
                quorums.members().indexOf(each.getNode()), each.getReceipt().getIncarnationsList());
    return quorums.find(all, vote).size() == all.size();
  }

  /** Whether a node signed a receipt, for a Put or with an answer. */
  public static boolean isSignedBy(
      PublicKey node, PublicKey cluster, Receipt receipt, Verifier verifier) {
    Hash digest =
        receipt.hasInclusion()
            ? AnswerDigest.of(cluster, receipt)
            : ReceiptDigests.receiptDigest(cluster, receipt);
    return verifier.signed(node, digest, receipt.getSignature().toByteArray());
  }
}
