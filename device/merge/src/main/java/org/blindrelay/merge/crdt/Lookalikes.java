package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.blindrelay.merge.crdt.SharedList.Item;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that may be one row, which devices wrote anew while apart, where neither an id nor
 * a {@link Lineage} is sure to tell. They have a value in common that no other row has, and are
 * {@linkplain Row#mayBe alike}.
 */
final class Lookalikes {
  private Lookalikes() {}

  /** Reports the indexes of each pair. */
  static void among(List<Item> items, History history, BiConsumer<Integer, Integer> found) {
    amongNamesakes(items, history, found);
    if (!wereWrittenApart(items, history)) {
      return;
    }
    Map<Map.Entry<String, String>, List<Row>> byValue = new HashMap<>();
    for (int i = 0; i < items.size(); i++) {
      Row row = new Row(i, items.get(i).slot.toJson());
      for (Map.Entry<String, String> field : row.fields.entrySet()) {
        byValue.computeIfAbsent(field, unused -> new ArrayList<>(1)).add(row);
      }
    }
    for (List<Row> rows : byValue.values()) {
      if (rows.size() > 1 && rows.size() <= Doubts.MAX_COPIES && areApart(rows, items, history)) {
        for (Row row : rows) {
          rows.stream()
              .filter(other -> areCopies(row, other, items, history))
              .forEach(other -> found.accept(row.index, other.index));
        }
      }
    }
  }

  /** Going back has restored a row with the id of one that someone else was editing. */
  private static void amongNamesakes(
      List<Item> items, History history, BiConsumer<Integer, Integer> found) {
    Map<String, Integer> restored = new HashMap<>();
    for (int i = 0; i < items.size() && !history.isLinear(); i++) {
      String id = items.get(i).origin.isRestored() ? idOf(items.get(i)) : null;
      if (id != null) {
        restored.putIfAbsent(id, i);
      }
    }
    for (int i = 0; i < items.size() && !restored.isEmpty(); i++) {
      Item item = items.get(i);
      Integer other = item.isUnedited() ? null : restored.get(idOf(item));
      if (other != null && isRestoredBeside(items.get(other), item, history)) {
        found.accept(i, other);
      }
    }
  }

  private static @Nullable String idOf(Item item) {
    return Row.of(item.slot.toJson()).id;
  }

  private static boolean wereWrittenApart(List<Item> items, History history) {
    int[] writers =
        items.stream()
            .filter(Lookalikes::isAnew)
            .mapToInt(item -> Ids.node(item.id))
            .distinct()
            .sorted()
            .toArray();
    for (int i = 1; i < writers.length; i++) {
      if (!history.saw(writers[i], writers[i - 1])) {
        return true;
      }
    }
    Map<Integer, Item> restorers = new HashMap<>();
    items.stream()
        .filter(item -> item.origin.isRestored())
        .forEach(item -> restorers.put(Ids.node(item.id), item));
    return restorers.values().stream()
        .anyMatch(
            restored -> items.stream().anyMatch(item -> isRestoredBeside(restored, item, history)));
  }

  private static boolean isAnew(Item item) {
    return item.origin.source() != Origin.Source.NEW;
  }

  /** Whether each was written anew, or edited, by someone who had none of the others. */
  private static boolean areApart(List<Row> rows, List<Item> items, History history) {
    if (rows.size() == 2) {
      Item one = items.get(rows.get(0).index);
      Item other = items.get(rows.get(1).index);
      if (isRestoredBeside(one, other, history) || isRestoredBeside(other, one, history)) {
        return rows.get(0).agreesInHalf(rows.get(1));
      }
    }
    for (Row row : rows) {
      Item item = items.get(row.index);
      for (Row other : rows) {
        if (!isAnew(item)
            || (other.index != row.index
                && history.saw(Ids.node(item.id), Ids.node(items.get(other.index).id)))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Whether one went back while a shipmate was editing the other row. */
  private static boolean isRestoredBeside(Item restored, Item edited, History history) {
    return restored.origin.isRestored()
        && !isAnew(edited)
        && edited.wasEditedApartFrom(Ids.node(restored.id), history);
  }

  private static boolean areCopies(Row one, Row other, List<Item> items, History history) {
    Item first = items.get(one.index);
    Item second = items.get(other.index);
    return one.index != other.index
        && !lineageTells(first, second, history)
        && !lineageTells(second, first, history)
        && one.mayBe(other);
  }

  /** Of two rows that both came back, one may have been typed anew after the other's time. */
  private static boolean lineageTells(Item one, Item other, History history) {
    if (!Lineage.isSure(one)) {
      return false;
    }
    return one.origin.isRestored()
        ? (history.saw(Ids.node(one.id), Ids.node(other.id))
            || (Lineage.isSure(other) && Lineage.beganTogether(one, other, history)))
        : Lineage.isSure(other);
  }
}
