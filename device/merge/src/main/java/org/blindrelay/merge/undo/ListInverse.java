package org.blindrelay.merge.undo;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.merge.UndoRefusedException;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Row;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.undo.Excerpt.Item;
import org.blindrelay.merge.undo.Excerpt.Rows;
import org.jspecify.annotations.Nullable;

/** Takes back the adding, removing, moving and editing of rows. */
final class ListInverse implements Inverse {
  /** The ids of the rows, in their order before the edit. */
  private final long[] order;

  /** For the rows that the edit added or edited. */
  private final Map<Long, Inverse> written = new LinkedHashMap<>();

  private final Map<Long, Item> removed = new HashMap<>();

  /** As they were before the edit. */
  private final Map<Long, Item> moved = new HashMap<>();

  private ListInverse(Rows before, Rows after) {
    order = before.items().stream().mapToLong(Item::id).toArray();
    Map<Long, Item> unmatched = byId(before);
    for (Item row : after.items()) {
      Item old = unmatched.remove(row.id());
      Inverse inside = Inverse.between(old == null ? null : old.value(), row.value());
      if (inside != null) {
        written.put(row.id(), inside);
      }
      if (old != null && old.position() != row.position()) {
        moved.put(row.id(), old);
      }
    }
    removed.putAll(unmatched);
  }

  static @Nullable Inverse between(Rows before, Rows after) {
    ListInverse list = new ListInverse(before, after);
    return list.written.isEmpty() && list.removed.isEmpty() && list.moved.isEmpty() ? null : list;
  }

  private static Map<Long, Item> byId(Rows list) {
    Map<Long, Item> rows = new HashMap<>();
    list.items().forEach(row -> rows.put(row.id(), row));
    return rows;
  }

  @Override
  public boolean wasMadeIn(ConflictedPlaces conflicts, Path route) {
    return removed.keySet().stream().anyMatch(id -> conflicts.touches(route.item(id)))
        || written.entrySet().stream()
            .anyMatch(row -> row.getValue().wasMadeIn(conflicts, route.item(row.getKey())));
  }

  @Override
  public Excerpt apply(@Nullable Excerpt now, UndoTarget target) {
    if (!(now instanceof Rows list)) {
      throw target.changed();
    }
    requireRowsAsLeft(list, target);
    List<Item> rows = new ArrayList<>();
    for (Item row : list.items()) {
      Inverse inside = written.get(row.id());
      Excerpt value =
          inside == null
              ? row.value()
              : inside.apply(row.value(), target.row(row.id(), rows.size()));
      if (value != null) {
        rows.add(row.with(value));
      }
    }
    putBack(rows, target);
    return new Rows(list.writes(), rows);
  }

  private void requireRowsAsLeft(Rows list, UndoTarget target) {
    Map<Long, Item> present = byId(list);
    if (present.size() < list.items().size()) {
      throw target.changed(); // A row shows beside its copy, as its removal is held.
    }
    for (Set<Long> needed : List.of(written.keySet(), moved.keySet())) {
      for (long id : needed) {
        if (!present.containsKey(id)) {
          throw target.row(id, 0).changed();
        }
      }
    }
    removed.keySet().forEach(id -> target.row(id, 0).requireNoConflict());
    boolean isMovedSince =
        list.items().stream().anyMatch(row -> moved.containsKey(row.id()) && !row.isOwnPosition());
    if (isMovedSince || (!removed.isEmpty() && isAnyBack(present))) {
      throw new UndoRefusedException(UndoRefusedException.Reason.CHANGED);
    }
  }

  /** Whether a row that came after the edit has the id, content or lineage of a removed one. */
  private boolean isAnyBack(Map<Long, Item> present) {
    Map<Long, Item> newer = new HashMap<>(present);
    newer.keySet().removeAll(written.keySet());
    for (long id : order) {
      if (newer.remove(id) != null && removed.containsKey(id)) {
        return true;
      }
    }
    Set<Object> names = new HashSet<>();
    newer.values().forEach(row -> names.addAll(namesOf(row)));
    return !names.isEmpty()
        && removed.values().stream()
            .flatMap(row -> namesOf(row).stream())
            .anyMatch(names::contains);
  }

  private static List<Object> namesOf(Item item) {
    Row row = Row.of(item.value().toJson());
    return row.needsLineage()
        ? List.of(row.likeness(), item.lineage().get().tag())
        : List.of(row.likeness());
  }

  /** Puts each removed or moved row after the nearest row that came before it and is still here. */
  private void putBack(List<Item> rows, UndoTarget target) {
    Set<Long> present = new HashSet<>();
    rows.forEach(row -> present.add(row.id()));
    long previous = Ids.START;
    int index = 0;
    for (long id : order) {
      Item old = removed.containsKey(id) ? removed.get(id) : moved.get(id);
      if (old != null) {
        index = previous == Ids.START ? 0 : indexOf(previous, rows, index) + 1;
        if (present.add(id)) {
          target.steps().insert(target.pointer(), index, old);
          rows.add(index, old);
        } else {
          index = moveBack(old, rows, index, target);
        }
      }
      previous = present.contains(id) ? id : previous;
    }
  }

  /** Moves a row to just before an index, and returns the index that it then has. */
  private static int moveBack(Item old, List<Item> rows, int before, UndoTarget target) {
    int from = indexOf(old.id(), rows, before);
    int to = from < before ? before - 1 : before;
    target.steps().add(listener -> listener.move(target.pointer(), from, to));
    rows.add(to, old.with(rows.remove(from).value()));
    return to;
  }

  /** The row must be there. The search starts at an index, and wraps around. */
  private static int indexOf(long id, List<Item> rows, int start) {
    int index = start % rows.size();
    while (rows.get(index).id() != id) {
      index = (index + 1) % rows.size();
    }
    return index;
  }

  @Override
  public boolean standsBesideRivals(@Nullable Excerpt now, Predicate<Slot.Write> isOwn) {
    if (!(now instanceof Rows list) || !removed.isEmpty() || !moved.isEmpty()) {
      return false;
    }
    Map<Long, Item> present = byId(list);
    for (Map.Entry<Long, Inverse> entry : written.entrySet()) {
      Item row = present.get(entry.getKey());
      if (row == null || !entry.getValue().standsBesideRivals(row.value(), isOwn)) {
        return false;
      }
    }
    return true;
  }
}
