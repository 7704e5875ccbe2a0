package org.blindrelay.replica;

import com.google.protobuf.ByteString;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Verified;
import org.blindrelay.reconcile.Intake;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.replica.cold.ColdTier;
import org.blindrelay.store.Batch;
import org.blindrelay.store.ColdParts;
import org.blindrelay.store.ColdParts.PackKey;
import org.jspecify.annotations.Nullable;

/**
 * A replica takes everything. What a peer lists but cannot supply is recorded as damaged: catch-up
 * goes on, repair keeps trying, and readers are still told that it exists.
 */
record ReplicaIntake(VerifiedStore verifiedStore, @Nullable ColdTier cold) implements Intake {
  private static final int WINDOW_BYTES = 1024 * 1024;
  private static final int STREAM_BYTES = 32 * 1024;

  @Override
  public void store(Verified verified) {
    verifiedStore.admitTrusted(verified, new Batch());
  }

  @Override
  public int windowBytes() {
    return WINDOW_BYTES;
  }

  /** A small space comes whole with its listing. More might come from both peers at once. */
  @Override
  public int streamBytes() {
    return STREAM_BYTES;
  }

  /** What the buckets have lost, only its bytes can mend. */
  @Override
  public ByteString coldTierFor(Hash space, List<Hash> parts) {
    return cold == null || parts.stream().anyMatch(coldParts(space)::isLost)
        ? ByteString.EMPTY
        : cold.id();
  }

  @Override
  public boolean takesCold(Hash part, PackKey pack) {
    if (cold != null && !verifiedStore.store().space(pack.space()).holdsPart(part)) {
      coldParts(pack.space()).adopt(part, pack);
    }
    return cold != null;
  }

  private ColdParts coldParts(Hash space) {
    return new ColdParts(verifiedStore.store(), space);
  }

  @Override
  public boolean giveUpOnItem(Hash space, Hash item, String cause) {
    verifiedStore.store().space(space).markDamaged(item);
    return true;
  }

  @Override
  public void lacksRecord(Hash space, Hash record) {
    verifiedStore.markRecordDamaged(space, record);
  }

  @Override
  public boolean doWithoutPart(Item item, Hash part) {
    verifiedStore.store().space(item.space()).markPartGivenUp(part);
    return true;
  }

  @Override
  public boolean giveUpOnPart(Item item, Hash part) {
    verifiedStore.store().space(item.space()).markPartDamaged(part);
    return true;
  }
}
