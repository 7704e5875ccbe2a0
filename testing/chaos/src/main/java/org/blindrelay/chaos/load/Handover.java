package org.blindrelay.chaos.load;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.internal.Core;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.Coverage;

/** What a metered device and a shipmate hold before they meet, and so what each must get. */
final class Handover {
  private final Core metered;
  private final Core shipmate;
  private final Map<Hash, Item> own;
  private final Map<Hash, Item> theirs;
  private final Map<Hash, List<Integer>> shared;

  /** Bundles that the shipmate lacks, and that the device rightly lists as lacking a part. */
  private final Set<Hash> bare = new HashSet<>();

  /** Those, and what is built on them. */
  private final Set<Hash> stuck = new HashSet<>();

  Handover(Core metered, Core shipmate) {
    this.metered = metered;
    this.shipmate = shipmate;
    metered.seal();
    shared = sharedSpaces();
    own = items(metered);
    theirs = items(shipmate);
    metered.run(this::findStuck);
  }

  private void findStuck() {
    List<Coverage.Bare> listed = metered.following().coverage().bareAfter(null, Integer.MAX_VALUE);
    for (Item item : own.values()) {
      if (theirs.containsKey(item.id())) {
        continue;
      } else if (item instanceof Bundle
          && listed.contains(new Coverage.Bare(item.space(), item.id()))
          && !metered.verifiedStore().missingParts(item).isEmpty()) {
        bare.add(item.id());
      }
      if (bare.contains(item.id()) || item.needs().stream().anyMatch(stuck::contains)) {
        stuck.add(item.id());
      }
    }
  }

  /** The named bundle must be bare. Any further problem takes another, or one built on one. */
  boolean explains(Hash named, int more) {
    return bare.contains(named) && more < stuck.size();
  }

  /** It passes over a space in which either device has meanwhile heard of a removal. */
  void requireCopied(boolean butForStuck) {
    shared.entrySet().retainAll(sharedSpaces().entrySet());
    requireHeld(shipmate, own, butForStuck ? stuck : Set.of());
    requireHeld(metered, theirs, Set.of());
  }

  private void requireHeld(Core device, Map<Hash, Item> due, Set<Hash> excused) {
    for (Item item : due.values()) {
      if (shared.containsKey(item.space())
          && !item.isCache()
          && !excused.contains(item.id())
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
