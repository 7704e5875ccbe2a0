package org.blindrelay.reconcile;

import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.ReceiptOrBuilder;

/** What replicas sign, and when two of their signatures form a quorum. */
public final class Vouching {
  /** The longest read lease. A starting replica waits this long before it vouches for anything. */
  public static final int LEASE_CAP_MILLIS = 4000;

  /**
   * A replica's signed view of who the partition's replicas are.
   *
   * @param slot the signer's place among the three
   */
  public record Vote(int slot, List<Long> incarnations) {
    /** Whether the signers differ, and agree on both their incarnations. The third is ignored. */
    public boolean formsQuorumWith(Vote other) {
      return slot != other.slot
          && incarnations.size() == ClusterMap.REPLICAS
          && other.incarnations.size() == ClusterMap.REPLICAS
          && incarnations.get(slot).equals(other.incarnations.get(slot))
          && incarnations.get(other.slot).equals(other.incarnations.get(other.slot));
    }
  }

  private Vouching() {}

  public static Hash receiptDigest(PublicKey cluster, ReceiptOrBuilder receipt) {
    Encoder out = Domain.RECEIPT.begin().id(cluster).bytes(receipt.getSpace().toByteArray());
    numbers(out.varint(receipt.getEpoch()), receipt.getIncarnationsList());
    return out.bytes(receipt.getIds().toByteArray()).hash();
  }

  /** Starts what an answer's signature covers. Add each listing with {@link #addListing}. */
  public static Encoder beginAnswer(PublicKey cluster, PublicKey reader, Read read) {
    Encoder out = Domain.ANSWER.begin().id(cluster).id(reader);
    return out.bytes(read.getNonce().toByteArray()).varint(read.getLeaseMs());
  }

  /** Adds a listing with the question that it answers, so that a gateway can change neither. */
  public static void addListing(Encoder out, Ask ask, int slot, Listing listing) {
    out.bytes(ask.getSpace().toByteArray()).varint(ask.getEpoch());
    place(out.bytes(ask.getTopic().toByteArray()), ask.getPlaces(slot));
    out.varint(listing.getStatusValue()).u8(listing.getMore() ? 1 : 0);
    out.bytes(listing.getIds().toByteArray()).bytes(listing.getRoot().toByteArray());
    place(out, listing.getEnd());
    numbers(out, listing.getIncarnationsList());
  }

  private static void place(Encoder out, Place place) {
    out.varint(place.getPosition()).bytes(place.getHash().toByteArray());
  }

  private static void numbers(Encoder out, List<Long> numbers) {
    out.varint(numbers.size());
    numbers.forEach(out::varint);
  }
}
