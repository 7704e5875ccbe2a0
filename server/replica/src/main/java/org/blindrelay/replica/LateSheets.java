package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Topic;
import org.blindrelay.reconcile.VerifiedStore;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;

/**
 * A mirror's access records that came without some of their sheets of keys. A replica that gains
 * those later shows nothing in its feed, so it must be asked. They are no damage, since they may
 * never have reached the cluster.
 */
final class LateSheets {
  private record Incomplete(Hash space, Hash record) {}

  private final VerifiedStore verifiedStore;
  private final Store store;
  private final Set<Incomplete> records = new LinkedHashSet<>();

  LateSheets(VerifiedStore verifiedStore) {
    this.verifiedStore = verifiedStore;
    this.store = verifiedStore.store();
  }

  /** Finds those that are stored, and from now on those that come. */
  void start() {
    verifiedStore.observe(this::added);
    for (Hash id = store.spaceAfter(null); id != null; id = store.spaceAfter(id)) {
      SpaceStore space = store.space(id);
      for (long position : space.positions(Topic.ACCESS, 0, Integer.MAX_VALUE)) {
        Item item = space.entry(position).partCount() == 0 ? null : space.item(position);
        if (item != null) {
          added(item);
        }
      }
      store.tidy();
    }
  }

  private void added(Item item) {
    if (item.topics().contains(Topic.ACCESS) && !verifiedStore.missingParts(item).isEmpty()) {
      records.add(new Incomplete(item.space(), item.id()));
    }
  }

  /** By space. What lies under a missing sheet is named only once that is here. */
  Map<Hash, List<Store.Damage>> missing() {
    Map<Hash, List<Store.Damage>> missing = new LinkedHashMap<>();
    records.removeIf(
        one -> {
          Item item = store.space(one.space).item(one.record);
          List<Hash> sheets = item == null ? List.of() : verifiedStore.missingParts(item);
          for (Hash sheet : sheets) {
            missing
                .computeIfAbsent(one.space, unused -> new ArrayList<>())
                .add(new Store.Damage(one.space, sheet, true));
          }
          return sheets.isEmpty();
        });
    return missing;
  }
}
