package org.blindrelay.access;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;

/**
 * Finds the erasures that list an item. It keeps no object for one, since there may be millions. Of
 * an erasure that has {@link ListingRows rows} it keeps only the documents.
 */
final class Listings {
  /** That one erasure lists one item. */
  record Listing(Hash erasure, Set<Topic> documents, Action.Erased what) {
    boolean fits(Bundle bundle) {
      return what.changes().equals(bundle.digestOf(documents));
    }
  }

  private record Erasure(Hash id, Action.Erase action) {}

  /** About 10 MB of heap, where a top part takes twice as much as an item. */
  private static final int MAX_IN_MEMORY = 100_000;

  private final ListingRows rows;

  /** The documents of each erasure that has rows. */
  private final Map<Hash, Set<Topic>> inRows = new LinkedHashMap<>();

  /** By top part, the items that have lost it. */
  private final Map<Hash, List<Hash>> losers = new HashMap<>();

  private final List<Erasure> erasures = new ArrayList<>();

  /** A hash table with linear probing: an erasure's number from 1, and an item's index in it. */
  private long[] slots = new long[1];

  private int count;

  Listings(ListingRows rows) {
    this.rows = rows;
  }

  /**
   * Each row is a list of items: under an item's id that one, under a part's those that lose it,
   * and under the erasure's all that lose parts.
   */
  static void makeRows(Hash id, Action.Erase erase, ListingRows.Sink sink) {
    Map<Hash, Encoder> made = new TreeMap<>(Map.of(id, new Encoder()));
    Function<Hash, Encoder> row = key -> made.computeIfAbsent(key, unused -> new Encoder());
    for (Action.Erased each : erase.items()) {
      ErasedItems.encode(each, row.apply(each.item()));
      if (!each.parts().isEmpty()) {
        ErasedItems.encode(each, row.apply(id));
      }
      for (Hash part : each.parts()) {
        ErasedItems.encode(
            new Action.Erased(each.item(), each.changes(), List.of(part)), row.apply(part));
      }
    }
    made.forEach((key, value) -> sink.put(key, id, value.toBytes()));
  }

  private List<Listing> under(Hash id) {
    List<Listing> found = new ArrayList<>();
    if (!inRows.isEmpty()) {
      rows.under(id)
          .forEach(
              (erasure, row) -> {
                Set<Topic> documents = inRows.get(erasure);
                for (Decoder in = new Decoder(row); documents != null && in.remaining() > 0; ) {
                  found.add(new Listing(erasure, documents, ErasedItems.decode(in)));
                }
              });
    }
    return found;
  }

  boolean isFull() {
    return count + 2 * losers.size() >= MAX_IN_MEMORY;
  }

  boolean hasRows(Hash erasure) {
    return rows.under(erasure).containsKey(erasure);
  }

  void addInRows(Hash id, Set<Topic> documents) {
    inRows.put(id, documents);
  }

  List<Hash> losersOf(Hash part) {
    List<Hash> items = new ArrayList<>(losers.getOrDefault(part, List.of()));
    under(part).stream()
        .filter(each -> each.what.parts().contains(part))
        .forEach(each -> items.add(each.what.item()));
    return items;
  }

  void add(Hash id, Action.Erase erase) {
    for (Action.Erased each : erase.items()) {
      for (Hash part : each.parts()) {
        losers.computeIfAbsent(part, unused -> new ArrayList<>(1)).add(each.item());
      }
    }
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
    List<Listing> found = under(item);
    found.removeIf(each -> !each.what.item().equals(item));
    for (int at = start(item); slots[at] != 0; at = (at + 1) % slots.length) {
      Listing listing = read(slots[at]);
      if (listing.what.item().equals(item)) {
        found.add(listing);
      }
    }
    return found;
  }

  void forEachWithParts(Consumer<Action.Erased> visitor) {
    erasures.stream()
        .flatMap(each -> each.action.items().stream())
        .filter(each -> !each.parts().isEmpty())
        .forEach(visitor);
    inRows.keySet().forEach(id -> under(id).forEach(each -> visitor.accept(each.what)));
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
