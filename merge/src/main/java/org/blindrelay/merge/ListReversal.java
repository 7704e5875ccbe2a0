package org.blindrelay.merge;

import com.google.gson.JsonElement;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.blindrelay.merge.SharedList.Item;

/** The part of a {@link Reversal} that lies in one list. */
final class ListReversal {
  private final Reversal reversal;
  private final String pointer;
  private final Map<Long, Item> with;
  private final Map<Long, Item> without;

  /** The list, as the steps so far leave it. */
  private final List<Item> now;

  /** For the ids in {@link #with}, the items that stand for them now. */
  private final Map<Long, Item> standIns = new HashMap<>();

  ListReversal(Reversal reversal, Reversal.Versions place) {
    this.reversal = reversal;
    this.pointer = place.pointer();
    this.with = byId(place.with().list().shownItems());
    this.without = byId(place.without().list().shownItems());
    this.now = place.now().list().shownItems();
  }

  void plan() {
    findStandIns();
    editAndRemove();
    insertAndMove();
  }

  /** An item stands for itself, or else for an equal one that is gone, of which it is a copy. */
  private void findStandIns() {
    Map<String, Queue<Item>> copies = new HashMap<>();
    for (Item item : now) {
      if (with.containsKey(item.id)) {
        standIns.put(item.id, item);
      } else {
        copies.computeIfAbsent(print(item), unused -> new ArrayDeque<>()).add(item);
      }
    }
    for (Item item : with.values()) {
      Queue<Item> equal = standIns.containsKey(item.id) ? null : copies.get(print(item));
      if (equal != null && !equal.isEmpty()) {
        standIns.put(item.id, equal.remove());
      }
    }
  }

  /** From the end, so that the indexes still to be visited stay valid. */
  private void editAndRemove() {
    Map<Item, Item> originals = new HashMap<>();
    standIns.forEach((id, standIn) -> originals.put(standIn, with.get(id)));
    for (int index = now.size() - 1; index >= 0; index--) {
      Item item = now.get(index);
      Item original = originals.get(item);
      if (original == null) {
        continue;
      }
      String at = pointer + "/" + index;
      Item wanted = without.get(original.id);
      if (wanted != null) {
        reversal.value(new Reversal.Versions(at, item.slot, original.slot, wanted.slot));
      } else if (Reversal.same(item.slot, original.slot)) {
        reversal.add(edit -> edit.remove(at));
        now.remove(index);
      }
    }
  }

  /** Puts each item that was removed or moved just after the one that it should follow. */
  private void insertAndMove() {
    Item previous = null;
    for (Item wanted : without.values()) {
      Item original = with.get(wanted.id);
      Item item = original == null ? wanted : standIns.get(wanted.id);
      if (item == null) {
        continue;
      }
      if (original == null) {
        int to = now.indexOf(previous) + 1;
        JsonElement value = wanted.slot.toJson();
        now.add(to, item);
        reversal.add(edit -> edit.insert(pointer, to, value));
      } else if (original.position != wanted.position) {
        int from = now.indexOf(item);
        now.remove(from);
        int to = now.indexOf(previous) + 1;
        now.add(to, item);
        reversal.add(edit -> edit.move(pointer, from, to));
      }
      previous = item;
    }
  }

  private static Map<Long, Item> byId(List<Item> items) {
    Map<Long, Item> byId = new LinkedHashMap<>();
    items.forEach(item -> byId.put(item.id, item));
    return byId;
  }

  private static String print(Item item) {
    return Json.print(item.slot.toJson());
  }
}
