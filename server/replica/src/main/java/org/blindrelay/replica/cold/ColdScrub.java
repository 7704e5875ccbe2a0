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
 * Goes over all that has had its turn to move. It has packs checked and mended, and moves out what
 * is on the disk again after a repair.
 *
 * <p>A partition's replicas each take a third of the packs, and another third in the next pass. So
 * they share the reading, and each still covers all by itself. A pass that met any trouble is
 * followed by the next at once, and a bucket with a new label starts one afresh.
 */
final class ColdScrub implements Walk {
  private static final String PROGRESS = "cold scrub";

  private final VerifiedStore verifiedStore;
  private final Store store;
  private final ColdTier tier;
  private final IntSupplier slot;
  private Hash labels = Hash.ZERO;
  private long passes;
  private long passStart;
  private long lastPassEnd;
  private boolean metTrouble = true;
  private @Nullable Hash space;
  private long position;

  ColdScrub(VerifiedStore verifiedStore, ColdTier tier, IntSupplier slot) {
    this.verifiedStore = verifiedStore;
    this.store = verifiedStore.store();
    this.tier = tier;
    this.slot = slot;
    lastPassEnd = now();
    byte[] saved = store.meta(PROGRESS);
    if (saved != null) {
      Decoder in = new Decoder(saved);
      labels = in.hash();
      passes = in.varint();
      passStart = in.varint();
      lastPassEnd = in.varint();
      metTrouble = in.u8() == 1;
      position = in.varint();
      space = in.remaining() == 0 ? null : in.hash();
    }
  }

  private long now() {
    return tier.policy.clock().getAsLong();
  }

  /** Since a pass last ended, or since this replica first had buckets. */
  long millisSincePass() {
    return Math.max(0, now() - lastPassEnd);
  }

  @Override
  public @Nullable Step next() {
    Hash seen = tier.probe.pair();
    if (seen != null && !seen.equals(labels)) {
      labels = seen;
      passes = 0;
      begin();
    } else if (space == null
        && (metTrouble || Math.abs(now() - passStart) >= tier.policy.scrubPeriodMillis())) {
      begin();
    }
    Hash current = space;
    if (current == null) {
      return null;
    }
    long limit = new Ages(store, current).moved;
    if (position >= limit) {
      goTo(store.spaceAfter(current));
      return Step.NOTHING;
    }
    Stretch stretch = Stretch.after(verifiedStore, current, position, limit);
    return new Step(
        stretch.groups().stream().filter(this::isDue).toList(),
        outcomes -> passed(stretch, outcomes));
  }

  private boolean isDue(Stretch.Group group) {
    long share = (group.key().pack().longAt(0) >>> Byte.SIZE) + passes + slot.getAsInt();
    return !group.isCold() || share % ClusterMap.REPLICAS == 0;
  }

  private void passed(Stretch stretch, List<Outcome> outcomes) {
    position = stretch.through();
    metTrouble |= outcomes.contains(Outcome.FAILED) || outcomes.contains(Outcome.WRITTEN);
    if (!outcomes.isEmpty()) {
      save();
    }
  }

  private void begin() {
    passStart = now();
    metTrouble = false;
    goTo(store.spaceAfter(null));
  }

  private void goTo(@Nullable Hash next) {
    space = next;
    position = 0;
    if (next == null) {
      passes++;
      lastPassEnd = now();
      save();
    }
  }

  private void save() {
    Encoder out = new Encoder().id(labels).varint(passes).varint(passStart).varint(lastPassEnd);
    out.u8(metTrouble ? 1 : 0).varint(position);
    byte[] row = (space == null ? out : out.id(space)).toBytes();
    store.engine().write(store.putMeta(Batch.recomputable(), PROGRESS, row));
  }
}
