package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.blindrelay.format.Hash;

/**
 * Decides which of two repairs of one text may count as the other. One may not if someone has
 * edited its letters without having seen the other: that edit would have no place in the other's
 * copy. Both copies then stay, as a {@link DoubledText}. A first merge of the history takes the
 * notes, and later ones follow them.
 */
final class EditedRepairs {
  /** By a repair's node, the changes that name its letters. */
  private final Map<Integer, List<Integer>> editors = new HashMap<>();

  /** Each is an undone edit, and the repair that stands for its undo. */
  private final List<int[]> rollbacks = new ArrayList<>();

  private final List<DoubledText> twins = new ArrayList<>();

  /** The texts in which each repair typed, and in which each undone edit erased. */
  private final Map<Integer, Set<Path>> texts = new HashMap<>();

  private final List<DoubledText> doubled = new ArrayList<>();
  private final Set<Integer> unpaired = new HashSet<>();
  private final Set<Hash> overtaken = new HashSet<>();
  private boolean decided;

  void edited(int repair, int editor) {
    if (!decided) {
      editors.computeIfAbsent(repair, unused -> new ArrayList<>()).add(editor);
    }
  }

  void spliced(Path text, int change) {
    if (!decided) {
      texts.computeIfAbsent(change, unused -> new LinkedHashSet<>()).add(text);
    }
  }

  void paired(Path text, int twin, int first) {
    if (!decided) {
      twins.add(new DoubledText(text, first, twin, -1));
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
    for (DoubledText pair : twins) {
      if (wasEditedWithout(pair.other(), pair.one(), history)) {
        unpaired.add(pair.other());
      }
    }
    twins.stream().filter(pair -> !mayPair(pair.other())).distinct().forEach(doubled::add);
    for (int[] pair : rollbacks) {
      Optional<Integer> edited =
          reversals.getOrDefault(pair[0], List.of()).stream()
              .filter(undo -> wasEditedWithout(undo, pair[1], history))
              .findFirst();
      if (!edited.isPresent()) {
        overtaken.add(history.ids.id(pair[0]));
        continue;
      }
      for (Path text : texts.getOrDefault(pair[0], Set.of())) {
        if (texts.getOrDefault(pair[1], Set.of()).contains(text)) {
          doubled.add(new DoubledText(text, edited.get(), pair[1], pair[0]));
        }
      }
    }
    doubled.removeIf(
        each -> each.undone() >= 0 && overtaken.contains(history.ids.id(each.undone())));
    return !unpaired.isEmpty() || !overtaken.isEmpty();
  }

  private boolean wasEditedWithout(int repair, int other, History history) {
    return editors.getOrDefault(repair, List.of()).stream()
        .anyMatch(editor -> !history.saw(editor, other));
  }

  List<DoubledText> doubled() {
    return doubled;
  }

  boolean mayPair(int repair) {
    return !unpaired.contains(repair);
  }

  /** The undone edits that stay, since a {@link Rollback} has dealt with them. */
  Set<Hash> overtaken() {
    return overtaken;
  }
}
