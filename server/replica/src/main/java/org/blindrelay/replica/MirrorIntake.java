package org.blindrelay.replica;

import java.util.function.Function;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Verified;
import org.blindrelay.reconcile.Intake;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;

/**
 * A mirror takes all that a replica does, but no source's word. It checks each author's rights, and
 * keeps no place for an item that it has not seen, since a made-up access record would shut a space
 * in a cluster that is founded from it. A part that a signed item names may be noted as lacking. A
 * replica takes from a mirror in the same way.
 */
record MirrorIntake(ReplicaIntake replicas, Function<Item, Batch> alsoWrite) implements Intake {
  /** Only one source at a time is asked about a space, so a report's news can come at once. */
  private static final int STREAM_BYTES = 64 * 1024;

  @Override
  public VerifiedStore verifiedStore() {
    return replicas.verifiedStore();
  }

  @Override
  public void store(Verified verified) {
    verifiedStore().admit(verified, alsoWrite.apply(verified.item()));
  }

  @Override
  public int windowBytes() {
    return replicas.windowBytes();
  }

  @Override
  public int streamBytes() {
    return STREAM_BYTES;
  }

  @Override
  public boolean giveUpOnItem(Hash space, Hash item, String cause) {
    return false;
  }

  @Override
  public boolean giveUpOnPart(Item item, Hash part) {
    return replicas.giveUpOnPart(item, part);
  }

  @Override
  public boolean doWithoutPart(Item item, Hash part) {
    return replicas.doWithoutPart(item, part);
  }
}
