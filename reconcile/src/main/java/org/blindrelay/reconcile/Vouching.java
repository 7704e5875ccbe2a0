package org.blindrelay.reconcile;

import java.util.List;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.ReceiptOrBuilder;

/** What replicas sign. {@link Quorums} says which signatures are enough. */
public final class Vouching {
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
  }

  private Vouching() {}

  public static Hash receiptDigest(PublicKey cluster, ReceiptOrBuilder receipt) {
    Encoder out = Domain.RECEIPT.begin().id(cluster).bytes(receipt.getSpace().toByteArray());
    numbers(out.varint(receipt.getEpoch()), receipt.getIncarnationsList());
    out.bytes(receipt.getIds().toByteArray());
    receipt.getPlacementList().forEach(out::varint);
    return out.hash();
  }

  /** Starts what an answer's signature covers. Add each listing with {@link #addListing}. */
  public static Encoder beginAnswer(PublicKey cluster, PublicKey reader, Read read) {
    Encoder out = Domain.ANSWER.begin().id(cluster).id(reader);
    return out.bytes(read.getNonce().toByteArray()).varint(read.getLeaseMs());
  }

  /** Adds a listing with the question that it answers, so that a gateway can change neither. */
  public static void addListing(Encoder out, Ask ask, Quorums quorums, int slot, Listing listing) {
    out.bytes(ask.getSpace().toByteArray()).varint(ask.getEpoch());
    place(out.bytes(ask.getTopic().toByteArray()), ask.getPlaces(slot));
    out.varint(listing.getStatusValue()).u8(listing.getMore() ? 1 : 0);
    out.bytes(listing.getIds().toByteArray()).bytes(listing.getRoot().toByteArray());
    place(out, listing.getEnd());
    numbers(out, listing.getIncarnationsList());
    numbers(out, quorums.signedPlacement());
  }

  private static void place(Encoder out, Place place) {
    out.varint(place.getPosition()).bytes(place.getHash().toByteArray());
  }

  static void numbers(Encoder out, List<? extends Number> numbers) {
    out.varint(numbers.size());
    numbers.forEach(number -> out.varint(number.longValue()));
  }
}
