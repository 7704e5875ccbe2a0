package org.blindrelay.chaos.load;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.SpaceStore;

/** What a metered device and a shipmate hold before they meet, and so what each must get. */
final class Handover {
  private final Core metered;
  private final Core shipmate;
  private final Map<Hash, Item> own;
  private final Map<Hash, Item> theirs;
  private final Map<Hash, List<Integer>> shared;

  Handover(Core metered, Core shipmate) {
    this.metered = metered;
    this.shipmate = shipmate;
    metered.seal();
    shared = sharedSpaces();
    own = items(metered);
    theirs = items(shipmate);
  }

  /** It passes over a space in which either device has meanwhile heard of a removal. */
  void requireCopied() {
    shared.entrySet().retainAll(sharedSpaces().entrySet());
    requireHeld(shipmate, own);
    requireHeld(metered, theirs);
  }

  private void requireHeld(Core device, Map<Hash, Item> due) {
    for (Item item : due.values()) {
      if (shared.containsKey(item.space())
          && !item.isCache()
          && !device.transact(
              () -> device.verifiedStore().store().space(item.space()).holds(item.id()))) {
        throw new IllegalStateException("a peer sync left out item " + item.id() + " in silence");
      }
    }
  }

  /** Where each takes both for members, with the number of removals that each knows. */
  private Map<Hash, List<Integer>> sharedSpaces() {
    Map<Hash, List<Integer>> spaces = new HashMap<>();
    for (Hash space : metered.transact(() -> metered.verifiedStore().store().spaces())) {
      List<Integer> removals = List.of(removals(metered, space), removals(shipmate, space));
      if (!removals.contains(-1)) {
        spaces.put(space, removals);
      }
    }
    return spaces;
  }

  /** Or -1, unless the device takes both for members. */
  private int removals(Core device, Hash space) {
    return device.transact(
        () -> {
          SpaceAccess access = device.verifiedStore().access(space);
          return access.isMember(metered.signer().publicKey())
                  && access.isMember(shipmate.signer().publicKey())
              ? access.rights().removals().size()
              : -1;
        });
  }

  /** In the order of each space's log. */
  private static Map<Hash, Item> items(Core device) {
    Map<Hash, Item> items = new LinkedHashMap<>();
    device.run(
        () -> {
          for (Hash space : device.verifiedStore().store().spaces()) {
            SpaceStore stored = device.verifiedStore().store().space(space);
            for (long position = 1; position <= stored.end().position(); position++) {
              Item item = device.verifiedStore().item(space, position);
              if (item != null) {
                items.put(item.id(), item);
              }
            }
          }
        });
    return items;
  }
}
