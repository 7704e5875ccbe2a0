package org.blindrelay.reconcile;

import com.google.protobuf.ByteString;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Verified;
import org.blindrelay.store.ColdParts.PackKey;
import org.jspecify.annotations.Nullable;

/** What differs between those who pull: a replica, a device from the cluster, one from a peer. */
public interface Intake {
  /** Why an item that was fetched is given up on, when that is no fault of its own. */
  String NEED_IS_ABSENT = "it needs an item that was not sent";

  VerifiedStore verifiedStore();

  /** Parses an item and checks its signature, or throws. */
  default Verified verify(Hash space, ByteString encoded) {
    return verifiedStore().verifier().verify(space, encoded.toByteArray());
  }

  /** Admits an item whose needs and wanted parts are here. */
  void store(Verified verified);

  /** Hears of so many bytes before any of them is stored. It may throw, to keep its disk usable. */
  default void receiving(int bytes) {}

  /** How many bytes may be on their way at once. */
  int windowBytes();

  /** About how much to ask for in one request. No more than this default. */
  default int getBytes() {
    return Fetcher.GET_BYTES;
  }

  /** How much a source may send unasked behind its first listing. */
  default int streamBytes() {
    return takesRidingParts() ? windowBytes() : 0;
  }

  /** Whether a bundle's parts should come along with it, unasked. */
  default boolean takesRidingParts() {
    return true;
  }

  /** Whether a few attachments' parts should follow a stream's items, unasked. */
  default boolean takesTrailingParts(Hash space) {
    return false;
  }

  /** Hears of an item that may have to wait for its turn, and could keep it meanwhile. */
  default void setAside(Verified verified) {}

  /** An item that an earlier pull fetched but did not live to store. */
  default @Nullable Verified setAside(Hash space, Hash id) {
    return null;
  }

  default List<Hash> wantedParts(Item item) {
    return item.parts();
  }

  /** Whether to store an item without its wanted parts, whatever keeps them away. */
  default boolean mayLackParts(Item item) {
    return false;
  }

  /** Whether a source that never had an item's parts can still be read on from. */
  default boolean sourceMayLackParts() {
    return false;
  }

  default List<Hash> wantedChildren(Item item, Hash part, List<Hash> children) {
    return children;
  }

  /** Those of an item's wanted parts that are not here. */
  default List<Hash> missingParts(Item item) {
    return missingParts(item, wantedParts(item));
  }

  /** The same, among these of its parts and what lies under them. */
  default List<Hash> missingParts(Item item, List<Hash> roots) {
    return verifiedStore()
        .missingParts(
            item.space(), roots, (part, children) -> wantedChildren(item, part, children));
  }

  /** Whether a bundle may be stored although this need is unknown here, which leaves a hole. */
  default boolean excuses(Hash need) {
    return false;
  }

  /** Whether what it stores enters the log, where it would leave such a hole. */
  default boolean storesInLog() {
    return true;
  }

  /** The source's copy of an item is damaged or invalid. Returns whether to read on past it. */
  boolean giveUpOnItem(Hash space, Hash item, String cause);

  /** An item that was given up on is an access record. */
  default void lacksRecord(Hash space, Hash record) {}

  /** The source's copy of a part is damaged. Returns whether to store its item all the same. */
  boolean giveUpOnPart(Item item, Hash part);

  /** The same, for a part that was lost before its bundle was uploaded again without it. */
  default boolean doWithoutPart(Item item, Hash part) {
    return giveUpOnPart(item, part);
  }

  /** Names the buckets in which these parts may be left, if the source has them there. */
  default ByteString coldTierFor(Hash space, List<Hash> parts) {
    return ByteString.EMPTY;
  }

  /** Takes the source's word that a part is in a pack there, and returns whether it did. */
  default boolean takesCold(Hash part, PackKey pack) {
    return false;
  }

  /** Whether items have moved in a log since it was made, so that its pulls must end. */
  default boolean isOutdated() {
    return false;
  }

  /** Whether to keep, with each cursor, which items its source has listed. */
  default boolean notesListed() {
    return false;
  }
}
