package org.blindrelay.reconcile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Verifier;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.wire.Receipt;

/** Checks one space's receipts under one map, and finds the quorums among them that ack items. */
public final class ReceiptCount {
  /** Items, and the receipts by node that ack them. */
  public record Ack(List<Hash> items, Map<Integer, Receipt> receipts) {}

  /** Compared by identity, since hashing a receipt walks all its fields. */
  private static final class Signed {
    final int node;
    final Vote vote;
    final Receipt receipt;

    Signed(int node, Vote vote, Receipt receipt) {
      this.node = node;
      this.vote = vote;
      this.receipt = receipt;
    }
  }

  private final PublicKey cluster;
  private final Hash space;
  private final Quorums quorums;
  private final Verifier verifier;
  private final Map<Hash, List<Signed>> signers = new HashMap<>();

  public ReceiptCount(ClusterMap map, Hash space) {
    this(map.cluster(), new Quorums(map, map.partitionNumber(space)), space, new Verifier());
  }

  public ReceiptCount(PublicKey cluster, Quorums quorums, Hash space, Verifier verifier) {
    this.verifier = verifier;
    this.cluster = cluster;
    this.space = space;
    this.quorums = quorums;
  }

  /**
   * Returns the acks that this receipt completes, of items that are awaited. Throws {@link
   * FormatException} unless that node signed it as a replica of the space in this epoch.
   */
  public List<Ack> add(int node, Receipt receipt, Predicate<Hash> awaited) {
    int slot = quorums.members().indexOf(node);
    Hash digest = ReceiptDigests.receiptDigest(cluster, receipt);
    byte[] signature = receipt.getSignature().toByteArray();
    FormatException.check(
        slot >= 0
            && !receipt.hasInclusion()
            && receipt.getSpace().equals(Wire.bytes(space))
            && receipt.getEpoch() == quorums.epoch()
            && receipt.getPlacementList().equals(quorums.signedPlacement())
            && verifier.signed(quorums.node(slot).key(), digest, signature),
        "its receipt is wrongly signed");
    Signed signed = new Signed(node, new Vote(slot, receipt.getIncarnationsList()), receipt);
    Map<List<Signed>, List<Hash>> matches = new LinkedHashMap<>();
    for (Hash id : new LinkedHashSet<>(Wire.hashes(receipt.getIds()))) {
      if (awaited.test(id)) {
        List<Signed> sofar = signers.computeIfAbsent(id, unused -> new ArrayList<>());
        sofar.add(signed);
        List<Signed> quorum = quorums.find(sofar, one -> one.vote);
        if (!quorum.isEmpty()) {
          matches.computeIfAbsent(quorum, unused -> new ArrayList<>()).add(id);
          signers.remove(id);
        }
      }
    }
    List<Ack> acks = new ArrayList<>();
    matches.forEach(
        (quorum, items) -> {
          Map<Integer, Receipt> byNode = new TreeMap<>();
          quorum.forEach(one -> byNode.put(one.node, one.receipt));
          acks.add(new Ack(items, byNode));
        });
    return acks;
  }
}
