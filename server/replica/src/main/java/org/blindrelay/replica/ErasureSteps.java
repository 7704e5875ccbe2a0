package org.blindrelay.replica;

import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Eraser;
import org.blindrelay.store.PartUses;

/** Runs one replica's {@link Eraser} in short steps, with pauses for the shard's other work. */
final class ErasureSteps implements Eraser.Owner {
  private static final int PAUSE_MILLIS = 5;
  private static final int BLOCKED_MILLIS = 4000;

  private final Replica replica;
  private boolean scheduled;

  ErasureSteps(Replica replica) {
    this.replica = replica;
  }

  /** Also takes up what an earlier process left undone. */
  void start() {
    replica.verifiedStore.eraser().setOwner(this);
    step();
  }

  @Override
  public void due() {
    schedule(PAUSE_MILLIS);
  }

  @Override
  public boolean keepsIndexes() {
    return true;
  }

  @Override
  public void destroying(PartUses uses, List<Hash> parts) {
    for (Hash part : parts) {
      PartUses.Charge charge = uses.chargeFor(part);
      if (charge != null) {
        Quota.refund(replica.verifiedStore.store(), charge);
      }
    }
  }

  private void schedule(int millis) {
    if (!scheduled) {
      scheduled = true;
      replica.after(millis, this::step);
    }
  }

  private void step() {
    scheduled = false;
    Eraser.Left left = replica.verifiedStore.eraser().step();
    if (left != Eraser.Left.NOTHING) {
      schedule(left == Eraser.Left.WORK ? PAUSE_MILLIS : BLOCKED_MILLIS);
    }
  }
}
