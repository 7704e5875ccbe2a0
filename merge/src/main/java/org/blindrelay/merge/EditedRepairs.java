package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;

/**
 * Decides which of two repairs of one text may count as the other. One may not if someone has
 * edited its letters without having seen the other: that edit would have no place in the other's
 * copy. Both copies then stay. A first merge of the history takes the notes, and later ones follow
 * them.
 */
final class EditedRepairs {
  /** By a repair's node, the changes that name its letters. */
  private final Map<Integer, List<Integer>> editors = new HashMap<>();

  /** Each is a repair, or an undone edit, and the other repair that stands for it. */
  private final List<int[]> twins = new ArrayList<>();

  private final List<int[]> rollbacks = new ArrayList<>();
  private final Set<Integer> unpaired = new HashSet<>();
  private final Set<Hash> overtaken = new HashSet<>();
  private boolean decided;

  void edited(int repair, int editor) {
    if (!decided) {
      editors.computeIfAbsent(repair, unused -> new ArrayList<>()).add(editor);
    }
  }

  void paired(int twin, int first) {
    if (!decided) {
      twins.add(new int[] {twin, first});
    }
  }

  void wentBackOver(int undoneEdit, int rollback) {
    if (!decided) {
      rollbacks.add(new int[] {undoneEdit, rollback});
    }
  }

  /**
   * Returns whether the history must be merged again.
   *
   * @param reversals of each undone edit
   */
  boolean decide(History history, Map<Integer, List<Integer>> reversals) {
    decided = true;
    for (int[] pair : twins) {
      if (wasEditedWithout(pair[0], pair[1], history)) {
        unpaired.add(pair[0]);
      }
    }
    for (int[] pair : rollbacks) {
      if (reversals.getOrDefault(pair[0], List.of()).stream()
          .noneMatch(undo -> wasEditedWithout(undo, pair[1], history))) {
        overtaken.add(history.ids.id(pair[0]));
      }
    }
    return !unpaired.isEmpty() || !overtaken.isEmpty();
  }

  private boolean wasEditedWithout(int repair, int other, History history) {
    return editors.getOrDefault(repair, List.of()).stream()
        .anyMatch(editor -> !history.saw(editor, other));
  }

  boolean mayPair(int repair) {
    return !unpaired.contains(repair);
  }

  /** The undone edits that stay, since a {@link Rollback} has dealt with them. */
  Set<Hash> overtaken() {
    return overtaken;
  }
}
