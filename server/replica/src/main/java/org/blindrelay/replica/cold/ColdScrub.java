package org.blindrelay.replica.cold;

import java.util.List;
import java.util.function.IntSupplier;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.replica.cold.BucketPair.Outcome;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Goes over all that is cold or has had its turn to move. It has packs checked and mended, and
 * moves out what is on the disk again after a repair.
 *
 * <p>A partition's replicas each take a third of the packs, and another third in the next pass. So
 * they share the reading, and each still covers all by itself. After any trouble, and with a new
 * bucket, a replica relies on no other: it makes <em>full</em> passes until one finds every pack
 * sound. A bucket that lost its label may still be losing packs, so full passes then recur at
 * doubling intervals.
 */
final class ColdScrub implements Walk {
  private static final String PROGRESS = "cold scrub";
  private static final String CHANGED = "cold buckets changed";
  private static final int MIN_RECHECK_MILLIS = 10_000;
  private static final int TROUBLE = 1;
  private static final int FULL = 2;

  private final VerifiedStore verifiedStore;
  private final Store store;
  private final ColdTier tier;
  private final IntSupplier slot;
  private Hash labels = Hash.ZERO;
  private long passes;
  private long passStart;
  private long lastPassEnd;
  private boolean metTrouble = true;
  private boolean full;

  /** When a bucket was last replaced or relabelled, or 0 if that needs no more passes. */
  private long changedAt;

  private @Nullable Hash space;
  private long position;

  ColdScrub(VerifiedStore verifiedStore, ColdTier tier, IntSupplier slot) {
    this.verifiedStore = verifiedStore;
    this.store = verifiedStore.store();
    this.tier = tier;
    this.slot = slot;
    lastPassEnd = now();
    byte[] changed = store.meta(CHANGED);
    changedAt = changed == null ? 0 : new Decoder(changed).varint();
    byte[] saved = store.meta(PROGRESS);
    if (saved != null) {
      Decoder in = new Decoder(saved);
      labels = in.hash();
      passes = in.varint();
      passStart = in.varint();
      lastPassEnd = in.varint();
      int flags = in.u8();
      metTrouble = (flags & TROUBLE) != 0;
      full = (flags & FULL) != 0;
      position = in.varint();
      space = in.remaining() == 0 ? null : in.hash();
    }
    if (changed == null) {
      labels = Hash.ZERO; // The passes of 0.4.0 may have left packs out, so one full pass is due.
    }
  }

  private long now() {
    return tier.policy.clock().getAsLong();
  }

  /** Since a pass last ended without trouble, or since this replica first had buckets. */
  long millisSincePass() {
    return Math.max(0, now() - lastPassEnd);
  }

  @Override
  public @Nullable Step next() {
    Hash seen = tier.probe.pair();
    if (seen != null && !seen.equals(labels)) {
      changedAt = labels.equals(Hash.ZERO) ? 0 : now();
      labels = seen;
      passes = 0;
      begin(true);
    } else if (space == null && (metTrouble || isRecheckDue())) {
      begin(true);
    } else if (space == null && Math.abs(now() - passStart) >= tier.policy.scrubPeriodMillis()) {
      changedAt = 0;
      begin(false);
    }
    Hash current = space;
    if (current == null) {
      return null;
    }
    long limit = store.space(current).end().position();
    if (position >= limit) {
      goTo(store.spaceAfter(current));
      return Step.NOTHING;
    }
    Stretch stretch = Stretch.after(verifiedStore, current, position, limit);
    boolean hadTurn = stretch.through() <= new Ages(store, current).moved;
    return new Step(
        stretch.groups().stream().filter(group -> group.isCold() ? isDue(group) : hadTurn).toList(),
        outcomes -> passed(stretch, outcomes));
  }

  private boolean isRecheckDue() {
    return changedAt != 0
        && Math.abs(now() - lastPassEnd) >= Math.max(MIN_RECHECK_MILLIS, lastPassEnd - changedAt);
  }

  private boolean isDue(Stretch.Group group) {
    long share = (group.key().pack().longAt(0) >>> Byte.SIZE) + passes + slot.getAsInt();
    return full || share % ClusterMap.REPLICAS == 0;
  }

  private void passed(Stretch stretch, List<Outcome> outcomes) {
    position = stretch.through();
    metTrouble |= outcomes.contains(Outcome.FAILED) || outcomes.contains(Outcome.WRITTEN);
    if (!outcomes.isEmpty()) {
      save();
    }
  }

  private void begin(boolean allPacks) {
    full = allPacks;
    passStart = now();
    metTrouble = false;
    goTo(store.spaceAfter(null));
  }

  private void goTo(@Nullable Hash next) {
    space = next;
    position = 0;
    if (next == null) {
      passes++;
      lastPassEnd = metTrouble ? lastPassEnd : now();
      save();
    }
  }

  private void save() {
    Encoder out = new Encoder().id(labels).varint(passes).varint(passStart).varint(lastPassEnd);
    out.u8((metTrouble ? TROUBLE : 0) | (full ? FULL : 0)).varint(position);
    byte[] row = (space == null ? out : out.id(space)).toBytes();
    Batch batch = store.putMeta(Batch.recomputable(), PROGRESS, row);
    store.engine().write(store.putMeta(batch, CHANGED, new Encoder().varint(changedAt).toBytes()));
  }
}
