package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.LruMap;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.SpaceStore;

/**
 * Finds the epochs whose keys not every member can fetch here, since their records were brought by
 * a device that lacked their sheets. Whoever writes under one has the key, and can mend that.
 */
final class Sheets {
  private static final int MAX_REMEMBERED = 4096;
  private static final int MAX_NAMED = 64;

  private final VerifiedStore verifiedStore;

  /** The records that were found to have all their sheets. One lost since counts as damage. */
  private final Map<Hash, Boolean> whole = new LruMap<>(MAX_REMEMBERED);

  Sheets(VerifiedStore verifiedStore) {
    this.verifiedStore = verifiedStore;
  }

  /** The newest of them. */
  List<Hash> epochsWithout(SpaceStore space) {
    List<Hash> lacking = allEpochsWithout(space);
    return lacking.subList(Math.max(0, lacking.size() - MAX_NAMED), lacking.size());
  }

  boolean isWithout(SpaceStore space, Hash epoch) {
    SpaceAccess access = verifiedStore.access(space.id());
    return access.has(epoch)
        && !isWhole(space, access.record(epoch))
        && allEpochsWithout(space).contains(epoch);
  }

  private List<Hash> allEpochsWithout(SpaceStore space) {
    SpaceAccess access = verifiedStore.access(space.id());
    List<Hash> lacking = new ArrayList<>();
    for (AccessRecord epoch : access.epochs()) {
      if (!isWhole(space, epoch)) {
        lacking.add(epoch.id());
      }
    }
    if (!lacking.isEmpty()) {
      Set<Hash> delivered = new HashSet<>();
      for (AccessRecord record : access.records()) {
        if (goesToAll(record) && isWhole(space, record)) {
          delivered.addAll(record.action().epochs());
        }
      }
      lacking.removeAll(delivered);
    }
    return lacking;
  }

  private static boolean goesToAll(AccessRecord record) {
    return record.action() instanceof Action.Rotate
        || (record.action() instanceof Action.Repair repair
            && repair.epochs().contains(repair.repaired()));
  }

  private boolean isWhole(SpaceStore space, AccessRecord record) {
    if (!record.hasSheets() || whole.get(record.id()) != null) {
      return true;
    }
    Item item = verifiedStore.item(space.id(), space.position(record.id()));
    boolean is = item == null || verifiedStore.missingParts(item).isEmpty();
    if (is) {
      whole.put(record.id(), true);
    }
    return is;
  }
}
