package org.blindrelay.replica.scrub;

import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.replica.Quota;
import org.blindrelay.store.Batch;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.PartUses;
import org.blindrelay.store.PartUses.Use;
import org.blindrelay.store.Purge;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;

/**
 * One step of one space's scrub, within one task of its loop. It checks each item and marks the
 * parts that the item needs, and then checks or deletes each part.
 *
 * <p>Items are never deleted. A part is deleted only while every item in the log has been marked in
 * this pass and no damage hides a need. A replica admits an item only together with its parts, on
 * this same loop, so no receipt covers a deleted part. The grace period only saves uploads.
 */
final class SpaceScrub {
  /** What a seek and a signature check cost, in bytes. */
  static final int OBJECT_COST = 4096;

  private static final int MARK_COST = 256;
  private static final int MAX_ABSENT = 64;
  private static final int MAX_FORGOTTEN = 1024;

  /** When this pass began, the time now, and the time by which an idle part must have been so. */
  record Times(long pass, long now, long idleBy) {}

  private final VerifiedStore verifiedStore;
  private final SpaceStore space;
  private final PartUses uses;
  private final Place place;
  private final Times times;
  private final Use needed;
  private final NodeEvents events;
  private long cost = MARK_COST;

  SpaceScrub(VerifiedStore verifiedStore, Place place, Times times, NodeEvents events) {
    this.verifiedStore = verifiedStore;
    this.space = verifiedStore.store().space(place.space);
    this.uses = new PartUses(verifiedStore.store(), place.space);
    this.place = place;
    this.times = times;
    this.needed = new Use(true, times.pass);
    this.events = events;
  }

  long cost() {
    return cost;
  }

  /** Works until it has spent the budget. Returns whether the space is done. */
  boolean run(long budget) {
    while (place.position < space.end().position()) {
      if (cost >= budget) {
        return false;
      }
      checkItem(++place.position);
    }
    place.unsure |= place.absent.stream().anyMatch(this::hasTurnedUp);
    int limit = (int) (budget / OBJECT_COST) + 1;
    List<Hash> parts = uses.partsAfter(place.part, limit);
    for (Hash part : parts) {
      if (cost >= budget) {
        return false;
      }
      place.part = part;
      cost += OBJECT_COST;
      if (!space.isDamaged(part) && (place.unsure || !reclaim(part))) {
        checkPart(part);
      }
    }
    if (parts.size() < limit && !place.unsure) {
      forgetNeedlessDamage();
    }
    return parts.size() < limit;
  }

  private boolean hasTurnedUp(Hash part) {
    return space.holdsPart(part) || space.isDamaged(part);
  }

  private void checkItem(long position) {
    Hash id = space.entry(position).id();
    boolean held = space.holds(id);
    Item item = held ? verifiedStore.recheckedItem(space.id(), position) : null;
    cost += OBJECT_COST;
    if (item == null) {
      events.measured(Measure.SCRUB_FINDS, held ? 1 : 0);
      place.unsure |= !space.isCache(id);
      return;
    }
    checked(item.encoded());
    if (!item.parts().isEmpty() && !isSuperseded(item, position)) {
      mark(item);
    }
  }

  /** No reader is ever offered such a snapshot by this replica. */
  private boolean isSuperseded(Item item, long position) {
    int newest = SnapshotIndex.CONSIDERED;
    return item.isCache()
        && space.positions(item.topics().get(0), position, newest).size() == newest;
  }

  private void mark(Item item) {
    List<Hash> parts = verifiedStore.reachableParts(item);
    cost += (long) MARK_COST * parts.size();
    List<Hash> missing = parts.stream().filter(part -> !space.holdsPart(part)).toList();
    uses.record(parts.stream().filter(space::holdsPart).toList(), needed);
    if (item.isContent()) {
      // An access record may have come without its sheets, but a bundle never without its parts.
      events.measured(
          Measure.SCRUB_FINDS, missing.stream().filter(part -> !space.isDamaged(part)).count());
      missing.forEach(space::markPartDamaged);
    }
    if (!item.isCache()) {
      place.unsure |= place.absent.size() + missing.size() > MAX_ABSENT;
      place.absent.addAll(place.unsure ? List.of() : missing);
    }
  }

  /**
   * Deletes a part if it has been idle for long enough, and returns whether it did. While an upload
   * advances from pass to pass, all of its payer's parts stay: only its header can tell which it
   * needs.
   */
  private boolean reclaim(Hash part) {
    Use use = uses.of(part);
    if (needed.equals(use)) {
      return false;
    }
    if (use == null || use.needed()) {
      uses.record(List.of(part), new Use(false, times.now));
      return false;
    }
    PartUses.Charge charge = uses.chargeFor(part);
    if (charge != null && hasNewChunk(part)) {
      uses.recordSlowUpload(charge.payer(), times.now);
    }
    if (use.time() > times.idleBy
        || (charge != null && uses.hasSlowUploadAfter(charge.payer(), times.idleBy))) {
      return false;
    }
    drop(part);
    events.measured(Measure.RECLAIMED_PARTS, 1);
    if (!verifiedStore.access(space.id()).erasures().isEmpty()) {
      // It may be of an erased attachment, whose upload broke off.
      verifiedStore.store().engine().write(Purge.LATER.request(Batch.recomputable()));
    }
    return true;
  }

  private boolean hasNewChunk(Hash index) {
    List<Hash> chunks = space.partChildren(index);
    return chunks != null && chunks.stream().filter(space::holdsPart).anyMatch(this::isNewlyIdle);
  }

  private boolean isNewlyIdle(Hash part) {
    Use use = uses.of(part);
    return use == null || (!use.needed() && use.time() >= times.pass);
  }

  private void drop(Hash part) {
    PartUses.Charge charge = uses.chargeFor(part);
    uses.drop(part);
    if (charge != null) {
      Quota.refund(verifiedStore.store(), charge);
    }
  }

  private void checkPart(Hash part) {
    byte[] body = space.part(part);
    if (body != null && Part.isEncodingOf(part, body)) {
      checked(body);
    } else if (new ColdParts(verifiedStore.store(), space.id()).packOf(part) == null) {
      space.markPartDamaged(part);
      events.measured(Measure.SCRUB_FINDS, 1);
    }
  }

  private void checked(byte[] body) {
    cost += body.length;
    events.measured(Measure.SCRUBBED_BYTES, body.length);
  }

  /**
   * Peers may have reclaimed an idle part, or a snapshot's that repair has not mended since before
   * it was to be marked. Asking them for it would never end.
   */
  private void forgetNeedlessDamage() {
    for (Store.Damage damage : space.damage(MAX_FORGOTTEN)) {
      if (damage.isPart() && !needed.equals(uses.of(damage.id()))) {

        drop(damage.id());
      }
    }
  }
}
