package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.access.Rights;
import org.blindrelay.access.Wraps;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.reconcile.Fragments;
import org.blindrelay.reconcile.LossProof;
import org.blindrelay.reconcile.Refused;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.wire.Denial;
import org.blindrelay.wire.Fragment;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Stored;
import org.jspecify.annotations.Nullable;

/** One replica's handling of a Put. The uploader learns at once what is missing. */
final class Writes {
  /** Keeps the reply within a frame. The uploader hears of the rest when it tries again. */
  private static final int MAX_REPORTED_IDS = 12_000;

  private static final int MAX_EXPLAINED_IDS = 4096;

  private final Replica replica;
  private final VerifiedStore verifiedStore;
  private final SpaceStore space;
  private final PublicKey uploader;
  private final Put put;
  private final Quota quota;
  private final PartAuthors authors;
  private final Authorships authorships;
  private final Gaps gaps;
  private final Set<Hash> withoutParts;
  private final Consumer<Frame.Builder> reply;
  private final Set<Hash> held = new LinkedHashSet<>();
  private final Set<Hash> missingItems = new LinkedHashSet<>();
  private final Set<Hash> missingParts = new LinkedHashSet<>();
  private final Set<Hash> unreadableItems = new LinkedHashSet<>();
  private final Set<Hash> absentParts = new LinkedHashSet<>();
  private final Stored.Builder stored = Stored.newBuilder();
  private long lastPosition;
  private @Nullable Refused refused;

  Writes(Replica replica, PublicKey uploader, Put put, Consumer<Frame.Builder> reply) {
    this.replica = replica;
    this.verifiedStore = replica.verifiedStore;
    this.space = verifiedStore.store().space(Wire.hash(put.getSpace()));
    this.uploader = uploader;
    this.put = put;
    this.quota = new Quota(verifiedStore.store(), uploader, replica.shard.host.config().quota());
    this.authors = new PartAuthors(verifiedStore, space, put.getPartsOfList());
    this.authorships = new Authorships(uploader, put);
    this.gaps = new Gaps(verifiedStore, space);
    this.withoutParts = new HashSet<>(Wire.hashes(put.getWithoutParts()));
    this.reply = reply;
  }

  void accept() {
    replica.requireVoting(put.getEpoch());
    if (put.getQuery()) {
      answerQuery();
      return;
    }
    answerOffers();
    if (!put.getChallenge().isEmpty()) {
      deny();
    }
    if (put.hasFragment()) {
      attempt(() -> takeFragment(put.getFragment()));
    }
    for (ByteString part : put.getPartsList()) {
      attempt(() -> takePart(Part.decode(part.toByteArray())));
    }
    for (int i = 0; i < put.getItemsCount(); i++) {
      int index = i;
      attempt(
          () -> takeItem(Item.parseStored(space.id(), put.getItems(index).toByteArray()), index));
    }
    quota.save();
    quota.report(replica.shard.host.events());
    if (refused != null && !replica.shard.disk.hasRoom()) {
      refused = diskFull(); // It may have kept out the very grant that is missing.
    } else if (refused != null && verifiedStore.isAccessDamaged(space.id())) {
      refused = Refused.accessDamaged(); // Its verdict on anyone's rights may be wrong.
    }
    stored.addAllIncarnations(replica.incarnations());
    stored.setMissingItems(reported(missingItems)).setMissingParts(reported(missingParts));
    stored.setUnreadableItems(reported(unreadableItems, MAX_EXPLAINED_IDS));
    stored.setAbsentParts(reported(absentParts, MAX_EXPLAINED_IDS));
    if ((!held.isEmpty() || !missingItems.isEmpty()) && isOrWasMember()) {
      stored.setEpochsWithoutSheets(Wire.bytes(replica.sheets.epochsWithout(space)));
    }
    Shard shard = replica.shard;
    Hash id = space.id();
    shard.reservations.tell(id);
    if (refused != null) {
      shard.reservations.refused(id, uploader);
    }
    boolean fits =
        stored.build().getSerializedSize() + held.size() * Hash.BYTES <= Wire.MAX_BATCH_BYTES;
    boolean together =
        refused == null && !held.isEmpty() && fits && shard.leases.isClear(id, lastPosition);
    if (!together) {
      reply.accept(refused != null ? refused.frame() : Frame.newBuilder().setStored(stored));
    }
    if (!held.isEmpty()) {
      new PendingReceipt(replica, authorships, put, reported(held), lastPosition)
          .sendWhenDue(together ? stored.build() : null, reply);
    }
  }

  /** An item that is only damaged here is not denied, since this replica has kept its word. */
  private void deny() {
    Set<Hash> unknown = new LinkedHashSet<>(missingItems);
    unknown.removeIf(space::knows);
    if (!unknown.isEmpty()) {
      NodeConfig config = replica.shard.host.config();
      Denial.Builder denial = Denial.newBuilder().setIds(reported(unknown, 1));
      denial.setEpoch(put.getEpoch()).addAllPlacement(replica.quorums().signedPlacement());
      denial.addAllIncarnations(replica.incarnations());
      denial.setGeneration(replica.quorums().generation());
      Hash digest =
          LossProof.digest(config.map().cluster(), space.id(), put.getChallenge(), denial);
      stored.setDenial(denial.setSignature(Wire.bytes(config.signer().sign(digest))));
    }
  }

  private void answerQuery() {
    answerOffers();
    if (put.getRenews()) {
      replica.shard.reservations.renew(space.id(), uploader);
    } else if (put.getReserve()
        && put.getOfferedItems().isEmpty()
        && put.getOfferedParts().isEmpty()) {
      if (put.getTakesOver()) {
        replica.shard.reservations.takeOver(space.id(), uploader);
      }
      stored.setMoreToCome(replica.shard.reservations.isWaiting(space.id(), uploader));
    } else if (put.getReserve() && isMember() && replica.shard.disk.hasRoom()) {
      // On a full disk no shipmate's share would ever arrive.
      Predicate<Hash> isMissing = id -> missingItems.contains(id) || missingParts.contains(id);
      stored.addAllReservedByOthers(
          replica.shard.reservations.reserve(space.id(), uploader, put, isMissing, reply));
    }
    stored.addAllIncarnations(replica.incarnations());
    stored.setMissingItems(reported(missingItems)).setMissingParts(reported(missingParts));
    reply.accept(Frame.newBuilder().setStored(stored));
  }

  private static ByteString reported(Set<Hash> ids) {
    return reported(ids, MAX_REPORTED_IDS);
  }

  private static ByteString reported(Set<Hash> ids, int limit) {
    return ids.isEmpty()
        ? ByteString.EMPTY
        : Wire.bytes(new ArrayList<>(ids).subList(0, Math.min(ids.size(), limit)));
  }

  /** One bad object does not keep the others out. */
  private void attempt(Runnable step) {
    try {
      step.run();
    } catch (Refused e) {
      refused = e;
    } catch (FormatException e) {
      refused = new Refused(Refusal.Reason.INVALID_ITEM, String.valueOf(e.getMessage()));
    }
  }

  /**
   * A stranger learns nothing from the id of a bundle or part, and has to show the thing itself. A
   * removed member may have no sound copy left to show, and no way to get one.
   */
  private void answerOffers() {
    if (put.getOfferedItems().isEmpty() && put.getOfferedParts().isEmpty()) {
      return;
    } else if (!isOrWasMember()) {
      stored.setWithheld(true);
      noteHeldRecords();
      return;
    }
    readAgain(put.getOfferedParts(), true);
    readAgain(put.getOfferedItems(), false);
    for (Hash id : Wire.hashes(put.getOfferedItems())) {
      if (!space.holds(id) || (!put.getQuery() && !noteHeld(id))) {
        missingItems.add(id);
        noteIfUnreadable(id);
      }
    }
    for (Hash id : Wire.hashes(put.getOfferedParts())) {
      if (!space.holdsPart(id)) {
        missingParts.add(id);
        if (isAbsent(id)) {
          absentParts.add(id);
        }
      }
    }
    replica.shard.partialUploads.report(uploader, space.id(), missingItems, stored);
    replica.shard.partialUploads.report(uploader, space.id(), missingParts, stored);
  }

  /** Any device may carry access records, and one whose copy has rotted can only name it. */
  private void noteHeldRecords() {
    for (Hash id : Wire.hashes(put.getOfferedItems())) {
      if (space.holds(id) && space.isRecord(space.position(id))) {
        noteHeld(id);
      }
    }
  }

  /** A read's error may have passed, and the uploader takes what is missing for a loss. */
  private void readAgain(ByteString offered, boolean areParts) {
    if (verifiedStore.store().damageCount() > 0) {
      for (Hash id : Wire.hashes(offered)) {
        verifiedStore.mendFromOwnCopy(new Store.Damage(space.id(), id, areParts));
      }
    }
  }

  /** Whether a missing part was never here or is given up. Any other may yet be read or mended. */
  private boolean isAbsent(Hash part) {
    return !space.isDamaged(part) || space.isGivenUp(part);
  }

  private void noteIfUnreadable(Hash item) {
    if (space.knows(item) && !isHeldWithPartsGivenUp(item)) {
      unreadableItems.add(item);
    }
  }

  private boolean isHeldWithPartsGivenUp(Hash id) {
    Item item = space.holds(id) ? verifiedStore.item(space.id(), space.position(id)) : null;
    List<Hash> missing = item == null ? List.of() : verifiedStore.missingParts(item);
    return !missing.isEmpty() && missing.stream().allMatch(space::isGivenUp);
  }

  /** Adds a stored item to the receipt, unless one of its parts has been lost since. */
  private boolean noteHeld(Hash id) {
    long position = space.position(id);
    if (mayLackParts(id) && space.entry(position).partCount() > 0) {
      Item item = verifiedStore.item(space.id(), position);
      if (item == null || (!item.isCache() && lacksParts(item))) {
        return false;
      }
      giveUpParts(item);
    }
    return addToReceipt(id, position);
  }

  /** A bundle is stored only after its parts, and one that is lost afterwards counts as damage. */
  private boolean mayLackParts(Hash id) {
    return verifiedStore.store().damageCount() > 0 || verifiedStore.access(space.id()).has(id);
  }

  private boolean addToReceipt(Hash id, long position) {
    Hash gap = gaps.before(id);
    if (gap != null) {
      missingItems.add(gap);
      return false;
    }
    held.add(id);
    lastPosition = Math.max(lastPosition, position);
    return true;
  }

  /** Whoever relays another's access record may have no way to get its sheets of keys. */
  private boolean lacksParts(Item item) {
    if (comesWithoutParts(item)
        || (item instanceof Statement record
            && record.isAccessRecord()
            && !record.author().equals(uploader))) {
      return false;
    }
    List<Hash> missing = verifiedStore.missingParts(item);
    missingParts.addAll(missing);
    return !missing.isEmpty();
  }

  /**
   * Once stored it could count as saved, and yet be readable only on the devices that are at sea.
   */
  private boolean lacksKey(Item item) {
    return item instanceof Bundle bundle
        && replica.sheets.isWithout(space, bundle.context().epoch());
  }

  /** A bundle that has a place here was once stored whole, but for what is given up already. */
  private boolean comesWithoutParts(Item item) {
    return item instanceof Bundle
        && withoutParts.contains(item.id())
        && isOrWasMember()
        && verifiedStore.missingParts(item).stream()
            .allMatch(space.knows(item.id()) ? space::isGivenUp : this::isAbsent);
  }

  /** They stay marked, so that a peer or a device that has them still supplies them. */
  private void giveUpParts(Item item) {
    if (comesWithoutParts(item)) {
      markParts(item, space::markPartGivenUp);
    }
  }

  private void markParts(Item item, Consumer<Hash> mark) {
    verifiedStore.access(space.id()).check(item, verifiedStore.verifier());
    verifiedStore.missingParts(item).forEach(mark);
  }

  private void takeFragment(Fragment fragment) {
    PartialUploads begun = replica.shard.partialUploads;
    Hash id = Wire.hash(fragment.getId());
    byte[] whole = begun.add(uploader, space.id(), fragment);
    if (whole != null && fragment.getPart()) {
      takePart(Part.decode(whole));
    } else if (whole != null) {
      takeItem(Item.parseStored(space.id(), whole), 0);
    } else if (begun.offset(uploader, space.id(), id) < Fragments.end(fragment)) {
      (fragment.getPart() ? missingParts : missingItems).add(id);
    }
  }

  private void takePart(Part part) {
    if (!space.holdsPart(part.id())) {
      // Sheets of keys go ahead of their record, and so of the grant that makes one a member.
      require(isOrWasMember() || Wraps.couldInclude(part));
      requireRoom();
      verifiedStore.eraser().partArriving(space.id(), part.id());
      quota.chargePart(part, () -> authors.of(part.id()), payer -> space.addPart(part, payer));
    }
    replica.shard.reservations.arrived(space.id(), part.id(), part.encoded().length);
  }

  private void takeItem(Item item, int index) {
    authorships.add(item);
    if (space.holds(item.id())) {
      noteArrival(item);
      verifiedStore.eraser().cameAgain(item);
      if (!noteHeld(item.id())) {
        missingItems.add(item.id());
      }
      return;
    }
    // Access records and notices are how one becomes a member, so any enrolled device may bring
    // them.
    if (!item.topics().equals(List.of(Topic.ACCESS))) {
      require(
          item.isCache()
              ? isMember()
              : isOrWasMember() && !verifiedStore.isAccessDamaged(space.id()));
    }
    Verified verified = verifiedStore.verifier().verify(item);
    noteIfUnreadable(item.id());
    List<Hash> needs = verifiedStore.missingNeeds(item);
    // A damaged bundle is mended even so, for what builds on it. It gets no receipt until whole.
    boolean mends = item.isContent() && space.knows(item.id());
    boolean lacksParts = lacksParts(item);
    if (((lacksParts || lacksKey(item)) && !mends) || !needs.isEmpty()) {
      missingItems.add(item.id());
      missingItems.addAll(needs);
      replica.pullNow(space.id());
      return;
    }
    requireRoom();
    quota.charge(
        item.encoded().length,
        () -> {
          giveUpParts(item);
          if (lacksParts) {
            markParts(item, space::markPartDamaged);
          }
          verifiedStore.admit(verified, new Batch());
        });
    if (item.isContent() && !item.parts().isEmpty() && !mends) {
      quota.passOn(verifiedStore, item);
    }
    noteArrival(item);
    stored.addAdded(index);
    if (lacksParts || !addToReceipt(item.id(), space.position(item.id()))) {
      missingItems.add(item.id());
    }
  }

  private void noteArrival(Item item) {
    replica.shard.reservations.arrived(space.id(), item.id(), item.encoded().length);
  }

  private boolean isMember() {
    return verifiedStore.isSurelyMember(space.id(), uploader);
  }

  /**
   * A former member still hands in its unsent work, to be held. A suspended one's would not be, so
   * it waits for an administrator's decision.
   */
  private boolean isOrWasMember() {
    Rights rights = verifiedStore.access(space.id()).rights();
    return !rights.allGrants(uploader).isEmpty() && rights.suspension(uploader) == null;
  }

  private void require(boolean member) {
    if (!member) {
      replica.pullNow(space.id());
      throw Refused.notAMember();
    }
  }

  private void requireRoom() {
    if (!replica.shard.disk.hasRoom()) {
      throw diskFull();
    }
  }

  private static Refused diskFull() {
    return new Refused(Refusal.Reason.DISK_FULL, "the server's disk is full; tell its operator");
  }
}
