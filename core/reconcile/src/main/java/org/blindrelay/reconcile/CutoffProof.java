package org.blindrelay.reconcile;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.Action;
import org.blindrelay.access.Relocations.Era;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.ReceiptDigests.Vote;
import org.blindrelay.wire.SignedCutoff;
import org.blindrelay.wire.SignedCutoffOrBuilder;
import org.jspecify.annotations.Nullable;

/**
 * What a quorum of replicas had of one device when a decision about it came. All that was acked by
 * then is among it, whichever quorum signed.
 *
 * @param bundles the heads of those bundles
 * @param records those of its records that need an admin
 * @param restored whether the cluster has come back from backups, so that acked work may be missing
 * @param epoch that of the placement under which they signed
 */
public record CutoffProof(List<Hash> bundles, List<Hash> records, boolean restored, long epoch) {
  /** Of either kind, in one replica's word or one member's. */
  public static final int MAX_HEADS = 128;

  /** What a replica is asked. */
  public record Question(Hash space, PublicKey device, Hash decision) {
    /** What its signature covers. */
    public Hash digest(PublicKey cluster, SignedCutoffOrBuilder cutoff) {
      Encoder out = Domain.CUTOFF.begin().id(cluster).id(space).id(device).id(decision);
      out.bytes(cutoff.getBundles().toByteArray()).bytes(cutoff.getRecords().toByteArray());
      out.u8(cutoff.getRestored() ? 1 : 0).varint(cutoff.getNode()).varint(cutoff.getEpoch());
      ReceiptDigests.numbers(out, cutoff.getPlacementList());
      ReceiptDigests.numbers(out, cutoff.getIncarnationsList());
      return out.hash();
    }

    /** The same as {@link #isAnsweredBy}, under the key that the node has now. */
    public boolean isFreshlyAnsweredBy(SignedCutoff cutoff, ClusterMap map) {
      return isAnsweredBy(cutoff, map)
          && cutoff.getNode() < map.nodes().size()
          && isSignedBy(map.nodes().get(cutoff.getNode()), cutoff, map);
    }

    private boolean isSignedBy(ClusterMap.Node node, SignedCutoff cutoff, ClusterMap map) {
      return node.key().signed(digest(map.cluster(), cutoff), cutoff.getSignature().toByteArray());
    }

    /** Whether a node of the cluster signed this: an endorsed one, or one that the map names. */
    public boolean isAnsweredBy(SignedCutoff cutoff, ClusterMap map) {
      try {
        ClusterMap.Node entry = ReceiptDigests.signer(map, cutoff.getNode(), cutoff.getEntry());
        return cutoff.getEpoch() >= 0
            && cutoff.getPlacementList().stream().allMatch(node -> node >= 0)
            && isSignedBy(entry, cutoff, map);
      } catch (FormatException e) {
        return false;
      }
    }
  }

  /** The same under any of these clusters. A later one may lack acked work, as if restored. */
  public static @Nullable CutoffProof of(Hash space, Action.Dating dating, List<Era> eras) {
    for (Era era : eras) {
      CutoffProof proof = of(space, dating, era.map());
      if (proof != null) {
        return new CutoffProof(
            proof.bundles,
            proof.records,
            proof.restored || era.number() > 0,
            era.order(proof.epoch));
      }
    }
    return null;
  }

  /** Null unless the record has the word of a quorum. */
  public static @Nullable CutoffProof of(Hash space, Action.Dating dating, ClusterMap map) {
    Question question = new Question(space, dating.device(), dating.decision());
    List<SignedCutoff> cutoffs = new ArrayList<>();
    try {
      for (byte[] encoded : dating.cutoffs()) {
        cutoffs.add(SignedCutoff.parseFrom(encoded));
      }
      cutoffs.removeIf(cutoff -> !question.isAnsweredBy(cutoff, map));
      List<SignedCutoff> quorum = quorumOf(cutoffs, map);
      List<Hash> bundles = new ArrayList<>();
      List<Hash> records = new ArrayList<>();
      for (SignedCutoff cutoff : quorum) {
        bundles.addAll(Wire.hashes(cutoff.getBundles()));
        records.addAll(Wire.hashes(cutoff.getRecords()));
      }
      return quorum.isEmpty()
          ? null
          : new CutoffProof(
              bundles,
              records,
              quorum.stream().anyMatch(SignedCutoff::getRestored),
              quorum.get(0).getEpoch());
    } catch (InvalidProtocolBufferException | FormatException e) {
      return null;
    }
  }

  /** Two or three of these that form a quorum under the first one's placement, or none. */
  public static List<SignedCutoff> quorumOf(List<SignedCutoff> cutoffs, ClusterMap map) {
    if (cutoffs.isEmpty()) {
      return List.of();
    }
    SignedCutoff first = cutoffs.get(0);
    Quorums quorums = Quorums.asSigned(map, first.getEpoch(), first.getPlacementList());
    List<SignedCutoff> alike = new ArrayList<>(cutoffs);
    alike.removeIf(
        each ->
            each.getEpoch() != first.getEpoch()
                || !each.getPlacementList().equals(first.getPlacementList()));
    return quorums.find(
        alike,
        each -> new Vote(quorums.members().indexOf(each.getNode()), each.getIncarnationsList()));
  }
}
