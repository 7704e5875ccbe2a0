package org.blindrelay.reconcile;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MerkleTree;
import org.blindrelay.format.PublicKey;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Inclusion;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * What an answer's one signature covers: its listings, and a receipt for each that has a context.
 * Those are leaves of a Merkle tree, so one can be shown without the reader's other spaces.
 */
public final class AnswerDigest {
  /** A listing that serves as a receipt. Only a device needs that as a message. */
  private record Leaf(Ask ask, Listing listing, List<Integer> placement, ByteString ids) {
    Hash digest(PublicKey cluster) {
      return ReceiptDigests.receiptDigest(
          cluster,
          ask.getSpace(),
          ask.getEpoch(),
          listing.getIncarnationsList(),
          ids,
          placement,
          listing.getContext());
    }

    Receipt.Builder toReceipt() {
      return Receipt.newBuilder()
          .setSpace(ask.getSpace())
          .setEpoch(ask.getEpoch())
          .addAllIncarnations(listing.getIncarnationsList())
          .addAllPlacement(placement)
          .setIds(ids)
          .setContext(listing.getContext());
    }
  }

  private final PublicKey cluster;
  private final Encoder listings;
  private final Map<Integer, Leaf> receipts = new LinkedHashMap<>();
  private byte @Nullable [] leaves;

  public AnswerDigest(PublicKey cluster, PublicKey reader, Read read) {
    this.cluster = cluster;
    this.listings = Domain.ANSWER.begin().id(cluster).id(reader);
    listings.bytes(read.getNonce().toByteArray()).varint(read.getLeaseMs());
  }

  /** Adds a listing with the question that it answers, so that a gateway can change neither. */
  public void add(Ask ask, Quorums quorums, int slot, Listing listing) {
    leaves = null;
    listings.bytes(ask.getSpace().toByteArray()).varint(ask.getEpoch());
    listings.bytes(ask.getTopic().toByteArray());
    add(Briefs.isBrief(ask) ? Place.getDefaultInstance() : ask.getPlaces(slot));
    listings.varint(listing.getStatusValue()).u8(listing.getMore() ? 1 : 0);
    listings.bytes(listing.getIds().toByteArray()).bytes(listing.getRoot().toByteArray());
    add(listing.getEnd());
    ReceiptDigests.numbers(listings, listing.getIncarnationsList());
    List<Integer> placement = quorums.signedPlacement();
    ReceiptDigests.numbers(listings, placement);
    if (!listing.getContext().isEmpty()) {
      receipts.put(listing.getIndex(), new Leaf(ask, listing, placement, receiptIds(ask, listing)));
    }
  }

  private void add(Place place) {
    listings.varint(place.getPosition()).bytes(place.getHash().toByteArray());
  }

  private static ByteString receiptIds(Ask ask, Listing listing) {
    boolean counts = !listing.getMore() && listing.getIds().size() % Hash.BYTES == 0;
    ByteString listed = counts ? listing.getIds() : ByteString.EMPTY;
    if (ask.getUnproved().isEmpty()) {
      return listed;
    }
    Set<Hash> ids = new LinkedHashSet<>(Wire.hashes(listed));
    Set<Integer> lacking = new HashSet<>(listing.getLackingList());
    List<Hash> asked = Wire.hashes(ask.getUnproved());
    for (int index = 0; index < asked.size(); index++) {
      if (!lacking.contains(index)) {
        ids.add(asked.get(index));
      }
    }
    return Wire.bytes(ids);
  }

  public Hash hash() {
    return receipts.isEmpty() ? listings.hash() : ofRoot(MerkleTree.root(leaves()));
  }

  /** The receipts, by the index of their asks. */
  public Map<Integer, Receipt> receipts(ByteString signature) {
    List<List<Hash>> paths = MerkleTree.paths(leaves());
    Map<Integer, Receipt> signed = new HashMap<>();
    receipts.forEach(
        (ask, receipt) -> {
          int leaf = signed.size() + 1;
          Inclusion.Builder place = Inclusion.newBuilder().setIndex(leaf).setCount(paths.size());
          place.setPath(Wire.bytes(paths.get(leaf)));
          signed.put(ask, receipt.toReceipt().setInclusion(place).setSignature(signature).build());
        });
    return signed;
  }

  private byte[] leaves() {
    if (leaves == null) {
      Encoder all = new Encoder((1 + receipts.size()) * Hash.BYTES).id(listings.hash());
      for (Leaf leaf : receipts.values()) {
        all.id(leaf.digest(cluster));
      }
      leaves = all.toBytes();
    }
    return leaves;
  }

  /** The {@link #hash} of the answer that a receipt came with. */
  static Hash of(PublicKey cluster, Receipt receipt) {
    Hash leaf = ReceiptDigests.receiptDigest(cluster, receipt);
    Inclusion place = receipt.getInclusion();
    List<Hash> path = Wire.hashes(place.getPath());
    return ofRoot(MerkleTree.rootFromPath(leaf, place.getIndex(), place.getCount(), path));
  }

  private static Hash ofRoot(Hash root) {
    return Domain.ANSWER_WITH_RECEIPTS.begin().id(root).hash();
  }
}
