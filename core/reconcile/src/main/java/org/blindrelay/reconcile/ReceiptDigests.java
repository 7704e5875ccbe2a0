package org.blindrelay.reconcile;

import com.google.protobuf.ByteString;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.PublicKey;
import org.blindrelay.wire.ReceiptOrBuilder;

/** What replicas sign. {@link Quorums} says which signatures are enough. */
public final class ReceiptDigests {
  /** The longest read lease. A starting replica waits this long before it vouches for anything. */
  public static final int LEASE_CAP_MILLIS = 4000;

  /** A lease that proves nothing and holds up nobody, so it is never refused. */
  public static final int TOKEN_LEASE_MILLIS = 1;

  /**
   * A replica's signed view of who the partition's replicas are.
   *
   * @param slot the signer's place among the members
   */
  public record Vote(int slot, List<Long> incarnations) {
    boolean agreesOn(int member, Vote other) {
      return incarnations.get(member).equals(other.incarnations.get(member));
    }

    // Written out to spare a first sync the generated ones' set-up. See journal/cold-sync.md.
    @Override
    public boolean equals(Object other) {
      return other instanceof Vote that
          && slot == that.slot
          && incarnations.equals(that.incarnations);
    }

    @Override
    public int hashCode() {
      return 31 * slot + incarnations.hashCode();
    }
  }

  private ReceiptDigests() {}

  /** What the signature of a receipt for a Put covers. */
  public static Hash receiptDigest(PublicKey cluster, ReceiptOrBuilder receipt) {
    return receiptDigest(
        cluster,
        receipt.getSpace(),
        receipt.getEpoch(),
        receipt.getIncarnationsList(),
        receipt.getIds(),
        receipt.getPlacementList(),
        receipt.getContext());
  }

  static Hash receiptDigest(
      PublicKey cluster,
      ByteString space,
      long epoch,
      List<Long> incarnations,
      ByteString ids,
      List<Integer> placement,
      ByteString context) {
    Encoder out = Domain.RECEIPT.begin().id(cluster).bytes(space.toByteArray());
    numbers(out.varint(epoch), incarnations);
    out.bytes(ids.toByteArray());
    for (int i = 0; i < placement.size(); i++) {
      out.varint(placement.get(i));
    }
    return context.isEmpty()
        ? out.hash()
        : Domain.RECEIPT_IN_CONTEXT.begin().id(out.hash()).bytes(context.toByteArray()).hash();
  }

  /**
   * Reads the entry of a node that once signed something. Throws {@link FormatException} unless the
   * operator endorsed it, or the map names its key.
   */
  static ClusterMap.Node signer(ClusterMap map, int number, ByteString encoded) {
    FormatException.check(number >= 0, "no node has that number");
    ClusterMap.Node entry = MapCodec.node(new Decoder(encoded.toByteArray()));
    boolean isNamed =
        number < map.nodes().size() && map.nodes().get(number).key().equals(entry.key());
    FormatException.check(
        isNamed || entry.isEndorsedBy(map.cluster(), number), "that is no node of this cluster");
    return entry;
  }

  static void numbers(Encoder out, List<? extends Number> numbers) {
    out.varint(numbers.size());
    for (int i = 0; i < numbers.size(); i++) {
      out.varint(numbers.get(i).longValue());
    }
  }
}
