package org.blindrelay.access;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;

/**
 * Finds the erasures that list an item. It keeps no object for one, since there may be millions.
 */
final class Listings {
  /** That one erasure lists one item. */
  record Listing(Hash erasure, Set<Topic> documents, Action.Erased what) {
    boolean fits(Bundle bundle) {
      return what.changes().equals(bundle.digestOf(documents));
    }
  }

  private record Erasure(Hash id, Action.Erase action) {}

  private final List<Erasure> erasures = new ArrayList<>();

  /** A hash table with linear probing: an erasure's number from 1, and an item's index in it. */
  private long[] slots = new long[1];

  private int count;

  void add(Hash id, Action.Erase erase) {
    erasures.add(new Erasure(id, erase));
    count += erase.items().size();
    if (count > slots.length / 2) {
      long[] old = slots;
      slots = new long[3 * count];
      Arrays.stream(old).filter(slot -> slot != 0).forEach(this::insert);
    }
    for (int index = 0; index < erase.items().size(); index++) {
      insert(((long) erasures.size() << Integer.SIZE) | index);
    }
  }

  List<Listing> of(Hash item) {
    List<Listing> found = new ArrayList<>();
    for (int at = start(item); slots[at] != 0; at = (at + 1) % slots.length) {
      Listing listing = read(slots[at]);
      if (listing.what.item().equals(item)) {
        found.add(listing);
      }
    }
    return found;
  }

  Stream<Action.Erased> items() {
    return erasures.stream().flatMap(each -> each.action.items().stream());
  }

  private void insert(long slot) {
    int at = start(read(slot).what.item());
    while (slots[at] != 0) {
      at = (at + 1) % slots.length;
    }
    slots[at] = slot;
  }

  private int start(Hash item) {
    return Math.floorMod(item.hashCode(), slots.length);
  }

  private Listing read(long slot) {
    Erasure erasure = erasures.get((int) (slot >>> Integer.SIZE) - 1);
    return new Listing(
        erasure.id, erasure.action.documents(), erasure.action.items().get((int) slot));
  }
}
