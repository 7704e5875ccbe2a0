package org.blindrelay.sync.receipts;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.ReceiptProof;
import org.blindrelay.reconcile.ReceiptWalk;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.PositionSet;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.ReceiptQuorum;
import org.blindrelay.wire.ReceiptQuorum.Signed;
import org.jspecify.annotations.Nullable;

/** Picks from kept receipts those that prove more of some items than the ones picked before. */
final class ReceiptChoice {
  /**
   * Receipts as another device can check them.
   *
   * @param items the wanted ones that they prove, in order of arrival
   */
  record Pick(ReceiptQuorum quorum, List<Hash> items) {}

  private final List<Pick> picks = new ArrayList<>();
  private final VerifiedStore verifiedStore;
  private final SpaceStore space;
  private final ClusterMap map;
  private final BitSet wanted = new BitSet();
  private final BitSet covered = new BitSet();
  private boolean hasMetForeign;

  ReceiptChoice(VerifiedStore verifiedStore, Hash space, Collection<Hash> items, ClusterMap map) {
    this.verifiedStore = verifiedStore;
    this.space = verifiedStore.store().space(space);
    this.map = map;
    items.forEach(id -> wanted.set(Math.toIntExact(this.space.heldPosition(id))));
    wanted.clear(0);
  }

  /** Gives up the items at any other positions. */
  void keepTo(PositionSet positions) {
    PositionSet.upTo(space.end().position(), positions)
        .forEachRun((first, count) -> wanted.clear((int) first, Math.toIntExact(first + count)));
  }

  boolean isComplete() {
    return wanted.isEmpty();
  }

  /** Of the oldest item that is still wanted. */
  long firstPosition() {
    return wanted.nextSetBit(0);
  }

  List<Pick> picks() {
    return picks;
  }

  void offer(ReceiptQuorum quorum) {
    if (isComplete()) {
      return;
    }
    if (hasMetForeign && withEntries(quorum) == null) {
      return; // A former cluster's cover nothing, so each would be followed through the whole log.
    }
    long first = firstPosition();
    BitSet proved =
        new ReceiptWalk(space, position -> position >= first && !covered.get((int) position))
            .proved(quorum, Integer.MAX_VALUE);
    if (proved.intersects(wanted)) {
      ReceiptQuorum whole = withEntries(quorum);
      if (whole == null) {
        hasMetForeign = true;
        return;
      }
      List<Hash> items = new ArrayList<>();
      proved.stream().filter(wanted::get).forEach(at -> items.add(space.entry(at).id()));
      picks.add(new Pick(whole, items));
      wanted.andNot(proved);
    }
    covered.or(proved);
  }

  /** Null if the key of a signer is no longer known. */
  @Nullable ReceiptQuorum withEntries(ReceiptQuorum quorum) {
    ReceiptQuorum.Builder whole = ReceiptQuorum.newBuilder();
    for (Signed signed : quorum.getSignedList()) {
      ClusterMap.Node signer =
          signed.getEntry().isEmpty()
              ? NodeKeys.signer(verifiedStore, map, signed.getNode(), signed.getReceipt())
              : null;
      whole.addSigned(
          signer == null
              ? signed
              : signed.toBuilder().setEntry(Wire.bytes(NodeKeys.encode(signer))).build());
    }
    return ReceiptProof.isGenuine(whole.build(), space.id(), map, verifiedStore.verifier())
        ? whole.build()
        : null;
  }
}
