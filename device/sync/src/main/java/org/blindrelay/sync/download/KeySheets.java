package org.blindrelay.sync.download;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.Intake;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.Store;
import org.blindrelay.sync.SyncHost;

/**
 * The sheets of keys that did not come with their records. A device that lacks a key asks every
 * replica for them, once in each sync. They are not marked damaged, since none may ever have had
 * them.
 */
public final class KeySheets {
  private final SyncHost host;
  private final Set<Hash> sought = new HashSet<>();
  private final List<Store.Damage> due = new ArrayList<>();

  public KeySheets(SyncHost host) {
    this.host = host;
  }

  /** Returns whether there is any to ask for in another round. */
  public boolean find(Set<Hash> spaces, Intake intake) {
    VerifiedStore verifiedStore = host.verifiedStore();
    for (Hash space : spaces) {
      if (!host.missingKeys(space).isEmpty()) {
        for (long at :
            verifiedStore.store().space(space).positions(Topic.ACCESS, 0, Integer.MAX_VALUE)) {
          Item record = verifiedStore.item(space, at);
          for (Hash sheet : record == null ? List.<Hash>of() : intake.missingParts(record)) {
            if (sought.add(sheet)) {
              due.add(new Store.Damage(space, sheet, true));
            }
          }
        }
      }
    }
    return !due.isEmpty();
  }

  /** Those that no round has asked for yet. */
  public List<Store.Damage> due() {
    return List.copyOf(due);
  }

  /** A round has asked for all that was due. */
  public void asked() {
    due.clear();
  }
}
