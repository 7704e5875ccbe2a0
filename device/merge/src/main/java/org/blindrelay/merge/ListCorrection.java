package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.merge.Operation.Kind;
import org.blindrelay.merge.SharedList.Item;

/** The part of a {@link Correction} that lies in one list. */
final class ListCorrection {
  private final Correction correction;
  private final Editor editor;
  private final Location list;
  private final Copies here;

  ListCorrection(Correction correction, Location list, Copies here) {
    this.correction = correction;
    this.editor = correction.editor;
    this.list = list;
    this.here = here;
  }

  void make(SharedList intended) {
    List<Item> wanted = intended.shownItems();
    Map<Long, Item> standIns = keepOneOfEach(wanted);
    Set<Long> inPlace = inPlace(wanted);
    int index = -1;
    for (Item item : wanted) {
      Item standIn = standIns.get(item.id);
      if (standIn == null) {
        editor.insert(list, ++index, Correction.shallow(item.slot));
        correction.originals.addAll(List.of(item.id, item.position));
        correction.inserted.put(item.id, list.item(index).path.item);
      } else if (inPlace.contains(standIn.id)) {
        index = indexOf(standIn);
      } else {
        index = moveAfter(index, indexOf(standIn), item);
      }
      int before = editor.operations().size();
      if (standIn == null) {
        correction.fill(list.item(index), item.slot, here.item(item.id));
        passOnLineage(item, list.item(index));
      } else {
        correction.value(list.item(index), item.slot, here.item(item.id));
      }
      if (standIn == null || editor.operations().size() > before) {
        removeAgain(item, standIn == null ? Ids.START : standIn.id);
      }
    }
  }

  private void passOnLineage(Item original, Location copy) {
    Lineage lineage =
        Row.of(copy.toJson()).needsLineage()
            ? Lineage.of(original, correction.intended.wanted.history)
            : null;
    if (lineage != null) {
      lineage.mark(editor, copy.path);
    }
  }

  /** Removes the other items, and returns those that stay by their originals' ids. */
  private Map<Long, Item> keepOneOfEach(List<Item> wanted) {
    Set<Long> ids = new HashSet<>();
    wanted.forEach(item -> ids.add(item.id));
    Map<Long, Item> standIns = new HashMap<>();
    for (Item item : list.slot().list().shownItems()) {
      long original = here.original(item.id);
      if (!ids.contains(original) || standIns.putIfAbsent(original, item) != null) {
        editor.remove(list, list.path.item(item.id));
      }
    }
    return standIns;
  }

  /** The items that need not move. */
  private Set<Long> inPlace(List<Item> wanted) {
    List<Item> present = list.slot().list().shownItems();
    int[] standIns = StandIns.of(positions(present), positions(wanted), here::originalPosition);
    Set<Long> ids = new HashSet<>();
    for (int i = 0; i < standIns.length; i++) {
      if (standIns[i] >= 0) {
        ids.add(present.get(i).id);
      }
    }
    return ids;
  }

  private static List<Long> positions(List<Item> items) {
    List<Long> positions = new ArrayList<>();
    items.forEach(item -> positions.add(item.position));
    return positions;
  }

  private int indexOf(Item item) {
    return list.slot().list().sequence().indexOf(item.position);
  }

  /** Returns where the item ends up. It gets a new position even if its index stays. */
  private int moveAfter(int previous, int from, Item wanted) {
    SharedList items = list.slot().list();
    Place place = items.sequence().placeAt(previous + 1);
    editor.repeat(
        new Operation(Kind.MOVE, list.path, place, items.itemAt(from).id, Value.NULL, Ids.START));
    correction.originals.add(wanted.position);
    return from > previous ? previous + 1 : previous;
  }

  /** The copy now has the edits that crossed a removal, so they are no conflict any more. */
  private void removeAgain(Item wanted, long kept) {
    for (long id : here.family(wanted.id)) {
      if (id != kept && list.slot().list().sequence().contains(id)) {
        editor.emit(Kind.REMOVE, list.path.item(id), Value.NULL);
      }
    }
  }
}
