package org.blindrelay.reconcile;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.store.SpaceStore;

/** What a device may still read of a space that it was removed from. */
public final class FormerMember {
  private FormerMember() {}

  /**
   * The records, each after its needs, that prove its removal and decide which of its own work is
   * held. Empty for a member, and for a device that never was one.
   */
  public static List<Hash> records(VerifiedStore verifiedStore, Hash space, PublicKey device) {
    SpaceAccess access = verifiedStore.access(space);
    List<Hash> records = new ArrayList<>(access.removalEvidence(device));
    if (records.isEmpty()) {
      return records;
    }
    SpaceStore store = verifiedStore.store().space(space);
    for (AccessRecord record : access.records()) {
      if (record.action() instanceof Action.Admit admit
          && admit.bundles().stream().anyMatch(bundle -> isBy(device, bundle, store))) {
        records.add(record.id());
        if (!access.rights().stands(record.id())) {
          records.addAll(access.removalsWithPast());
        }
      }
    }
    if (!access.isRemoved(device)) {
      access.testimonyOn(device).forEach(word -> records.add(word.id()));
    }
    return access.withPast(records);
  }

  private static boolean isBy(PublicKey device, Hash bundle, SpaceStore store) {
    return store.item(bundle) instanceof Bundle stored && stored.context().author().equals(device);
  }
}
