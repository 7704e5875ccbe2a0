package org.blindrelay.replica;

import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.host.ErasureCopies;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Batch;

/**
 * Keeps a store that goes back in time from undoing an erasure. Each is copied beside the store
 * before it is acked, and is put back whenever the store has its space and lacks it.
 */
record KeptErasures(Replica replica) {
  /** Call it before the replica answers anyone. */
  void start() {
    for (Hash space : copies().spaces()) {
      if (replica.shard.seats.map().partitionNumber(space) == replica.partition) {
        putBack(space);
      }
    }
  }

  void added(Item item) {
    if (replica.verifiedStore.eraser().erasureIn(item) != null) {
      copies().keep(item);
    } else if (item.id().equals(item.space()) && copies().spaces().contains(item.space())) {
      replica.after(0, () -> putBack(item.space()));
    }
  }

  private void putBack(Hash space) {
    for (byte[] encoded : copies().read(space)) {
      try {
        admit(replica.verifiedStore, space, encoded);
      } catch (FormatException e) {
        replica.shard.host.events().log("the copy of an erasure is damaged: " + e.getMessage());
      }
    }
  }

  /** Stores an erasure out of turn, if its space is here. Throws {@link FormatException}. */
  static void admit(VerifiedStore store, Hash space, byte[] encoded) {
    Item erasure = Item.parseStored(space, encoded);
    FormatException.check(store.eraser().erasureIn(erasure) != null, "it is no erasure");
    if (!store.store().space(space).holds(erasure.id()) && store.missingNeeds(erasure).isEmpty()) {
      store.admitTrusted(store.verifier().verify(erasure), new Batch());
    }
  }

  private ErasureCopies copies() {
    return replica.shard.host.events().erasureCopies();
  }
}
