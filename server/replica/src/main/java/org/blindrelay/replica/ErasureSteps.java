package org.blindrelay.replica;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.blindrelay.access.ErasureIndex;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Eraser;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.PartUses;
import org.jspecify.annotations.Nullable;

/** Runs one store's {@link Eraser} in short steps, with pauses for the shard's other work. */
final class ErasureSteps implements Eraser.Owner {
  private static final int PAUSE_MILLIS = 5;
  private static final int BLOCKED_MILLIS = 4000;
  private static final int UPLOAD_MILLIS = 10 * 60_000;

  private final VerifiedStore verifiedStore;
  private final Loop loop;
  private final BooleanSupplier isRunning;
  private boolean scheduled;
  private Loop.@Nullable Timer lateSweep;

  ErasureSteps(VerifiedStore verifiedStore, Loop loop, BooleanSupplier isRunning) {
    this.verifiedStore = verifiedStore;
    this.loop = loop;
    this.isRunning = isRunning;
  }

  /** Also takes up what an earlier process left undone. */
  void start() {
    verifiedStore.eraser().setOwner(this);
    step();
  }

  @Override
  public void due() {
    schedule(PAUSE_MILLIS);
  }

  @Override
  public void dueLater() {
    if (lateSweep != null) {
      lateSweep.cancel();
    }
    lateSweep = loop.after(UPLOAD_MILLIS, this::due);
  }

  @Override
  public void erasing(Hash space, Set<Topic> documents) {
    documents.forEach(new ColdParts(verifiedStore.store(), space)::search);
  }

  @Override
  public boolean keepsIndexes() {
    return true;
  }

  /** Even with no buckets, since this node may be given those that its peers already have. */
  @Override
  public boolean mayHavePartsElsewhere() {
    return true;
  }

  @Override
  public void destroying(Hash space, Hash item, List<Hash> parts) {
    condemnPacks(space, item, parts);
    PartUses uses = new PartUses(verifiedStore.store(), space);
    for (Hash part : parts) {
      PartUses.Charge charge = uses.chargeFor(part);
      if (charge != null) {
        Quota.refund(verifiedStore.store(), charge);
      }
    }
  }

  /** A shared part lies under the header that named it first, which may have been erased before. */
  private void condemnPacks(Hash space, Hash item, List<Hash> parts) {
    ColdParts cold = new ColdParts(verifiedStore.store(), space);
    ErasureIndex erasures = verifiedStore.access(space).erasures();
    Set<Hash> headers = erasures.withSharers(item);
    parts.stream()
        .map(cold::packOf)
        .filter(Objects::nonNull)
        .forEach(pack -> headers.add(pack.header()));
    headers.stream()
        .filter(header -> erasures.tombstone(space, header) != null)
        .forEach(cold::condemn);
  }

  private void schedule(int millis) {
    if (!scheduled) {
      scheduled = true;
      loop.after(millis, this::step);
    }
  }

  private void step() {
    scheduled = false;
    Eraser.Left left =
        isRunning.getAsBoolean() ? verifiedStore.eraser().step() : Eraser.Left.NOTHING;
    if (left != Eraser.Left.NOTHING) {
      schedule(left == Eraser.Left.WORK ? PAUSE_MILLIS : BLOCKED_MILLIS);
    }
  }
}
