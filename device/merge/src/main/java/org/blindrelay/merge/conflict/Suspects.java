package org.blindrelay.merge.conflict;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.Doubts;
import org.blindrelay.merge.crdt.Editors;
import org.blindrelay.merge.crdt.Memo;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.SharedList;
import org.blindrelay.merge.crdt.SharedMap;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.State;
import org.blindrelay.merge.crdt.TextReview;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/**
 * Walks the state for the places that may have a conflict. In a document that has none, it reads no
 * section of a snapshot.
 */
final class Suspects {
  /** One such place. */
  sealed interface Suspect {
    Path path();

    /** The changes that edited inside something there that was removed or overwritten. */
    Set<Integer> editors();

    /** Whether only the history can tell all its outcomes. */
    default boolean needsHistory() {
      return !editors().isEmpty();
    }
  }

  /**
   * A key, which may show nothing, or a list item that shows.
   *
   * @param hidesSuspects whether there are any in a map or list that lost against another write
   * @param isGuessed whether it may be a {@link GuessedRow}
   * @param isDoubled whether another item seems to be a copy of it
   */
  record AtSlot(
      Path path,
      Set<Integer> editors,
      String pointer,
      Slot slot,
      @Nullable TextReview review,
      boolean hidesSuspects,
      boolean isGuessed,
      boolean isDoubled)
      implements Suspect {
    @Override
    public boolean needsHistory() {
      return hidesSuspects || isGuessed || isDoubled || !editors.isEmpty() || hasRivalText();
    }

    /** Such a text may be a merge, and its authors' own versions are offered too. */
    private boolean hasRivalText() {
      return (slot.wasSpliced() && hasRivals(slot))
          || (review != null && !review.origins.rivals.isEmpty());
    }
  }

  /** A removed item of a list that shows. */
  record GoneItem(Path path, Set<Integer> editors, String listPointer, SharedList list)
      implements Suspect {}

  private record Known(List<Suspect> suspects) implements Memo {}

  private final History history;
  private final boolean hasUndos;
  private final List<Suspect> found = new ArrayList<>();

  private Suspects(History history, boolean hasUndos) {
    this.hasUndos = hasUndos;
    this.history = history;
  }

  /** In document order, with a list's removed items after the others. */
  static List<Suspect> in(State state, History history) {
    List<Suspect> all = new ArrayList<>();
    state.wholeValue().forEachSlot((key, slot) -> all.addAll(under(key, slot, state, history)));
    return all;
  }

  private static List<Suspect> under(String key, Slot slot, State state, History history) {
    SoftReference<Memo> kept = state.suspectsByKey.get(key);
    if (kept != null && kept.get() instanceof Known known) {
      return known.suspects;
    }
    Suspects walk = new Suspects(history, state.hasUndos);
    walk.visit(slot, Pointer.child("", key), () -> Path.ROOT.key(key), false, false);
    if (slot.type() == ValueType.LIST || slot.type() == ValueType.MAP) {
      state.suspectsByKey.put(key, new SoftReference<>(new Known(walk.found)));
    }
    return walk.found;
  }

  /** Paths are made only when needed, since a list item's id lies in a section. */
  private void visit(SharedMap map, String pointer, Supplier<Path> path) {
    map.forEachSlot(
        (key, slot) ->
            visit(slot, Pointer.child(pointer, key), () -> path.get().key(key), false, false));
  }

  private void visit(
      Slot slot, String pointer, Supplier<Path> path, boolean isGuessed, boolean isDoubled) {
    ValueType type = slot.type();
    Set<Integer> editors = new TreeSet<>();
    slot.survivors().forEach(survivor -> survivor.forEachWriter(editors::add));
    ValueType intact = slot.writes().isEmpty() ? null : type;
    slot.forEachLostEdit(intact, editors::add);
    slot.forEachLostErasure(intact, history, editors::add);
    TextReview review = slot.review(history);
    // A text that lost to an equal string has no conflict that would offer what is stranded in it.
    boolean hidesText = type == ValueType.STRING && slot.wasSpliced();
    TextReview ofText = hidesText ? slot.text().review(slot.writes(), history) : review;
    if (ofText != null) {
      editors.addAll(ofText.origins.stranded);
    }
    if (isGuessed
        || isDoubled
        || (hasUndos && hasCrossedNumbers(slot))
        || hasRivals(slot)
        || !editors.isEmpty()
        || review != null) {
      Suspects hidden = new Suspects(history, false);
      slot.writes().stream()
          .map(write -> write.value().type())
          .filter(rival -> rival != type)
          .distinct()
          .forEach(rival -> hidden.visitContent(slot, rival, pointer, path));
      found.add(
          new AtSlot(
              path.get(),
              editors,
              pointer,
              slot,
              review,
              !hidden.found.isEmpty(),
              isGuessed,
              isDoubled));
    }
    visitContent(slot, type, pointer, path);
  }

  private void visitContent(
      Slot slot, @Nullable ValueType type, String pointer, Supplier<Path> path) {
    if (type == ValueType.MAP) {
      visit(slot.map(), pointer, path);
    } else if (type == ValueType.LIST) {
      visit(slot.list(), pointer, path);
    }
  }

  /** Even equal ones may be a {@link CrossedCount}. */
  static boolean hasCrossedNumbers(Slot slot) {
    return slot.writes().size() > 1
        && slot.writes().stream().anyMatch(write -> write.value().type() == ValueType.NUMBER);
  }

  private static boolean hasRivals(Slot slot) {
    return slot.writes().size() > 1
        && slot.writes().stream().anyMatch(write -> !write.value().equals(slot.winner().value()));
  }

  private void visit(SharedList list, String pointer, Supplier<Path> path) {
    List<Slot> slots = new ArrayList<>(list.slots());
    Doubts doubts = list.doubts(history);
    for (int i = 0; i < slots.size(); i++) {
      int index = i;
      boolean isDoubled = doubts.copies().containsKey(i);
      if (!isDoubled && !doubts.guessed().get(i) && slots.get(i).isPlain()) {
        continue;
      }
      visit(
          slots.get(i),
          pointer + "/" + i,
          () -> path.get().item(list.itemAt(index).id),
          doubts.guessed().get(i),
          isDoubled);
    }
    for (long id : list.lostEditsInOrder(history)) {
      Set<Integer> editors = new TreeSet<>();
      list.lostEdits().getOrDefault(id, Editors.NONE).forEach(editors::add);
      found.add(new GoneItem(path.get().item(id), editors, pointer, list));
    }
  }
}
