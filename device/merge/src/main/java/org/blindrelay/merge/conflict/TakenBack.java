package org.blindrelay.merge.conflict;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.crdt.TakeBackMark;
import org.blindrelay.merge.crdt.UndoMark;
import org.blindrelay.merge.crdt.WriteMark;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/** What the {@link TakeBackMark}s of a history say. */
final class TakenBack {
  private final History history;

  /** By node, in the total order: the tags that each undo or redo names. */
  private final NavigableMap<Integer, Set<String>> undos;

  /** By tag, the undo that has taken a change back, and has not been taken back itself. */
  private final Map<String, Integer> undoneBy = new HashMap<>();

  /** The {@link WriteMark} of each undo that has one. */
  private final Map<Integer, String> ids = new HashMap<>();

  /** The nodes of those changes, once they are needed. */
  private int @Nullable [] undone;

  TakenBack(History history, Steps past) {
    this.history = history;
    undos = new TreeMap<>(history::compare);
    past.forEach(TakeBackMark::is, change -> change.forEach(this::noteMark));
    undos
        .descendingMap()
        .forEach(
            (undo, tags) -> {
              if (undoOf(undo) == null) {
                tags.forEach(tag -> undoneBy.putIfAbsent(tag, undo));
              }
            });
  }

  private void noteMark(Step step) {
    if (!step.held() && TakeBackMark.is(step.operation())) {
      undos
          .computeIfAbsent(step.node(), unused -> new HashSet<>())
          .addAll(TakeBackMark.tags(step.operation()));
    } else if (WriteMark.is(step.operation())) {
      ids.put(step.node(), String.valueOf(step.operation().path().key));
    }
  }

  @Nullable Integer undoOf(int node) {
    return undoneBy.get(UndoMark.tag(history.ids.id(node)));
  }

  @Nullable String idOf(int undo) {
    return ids.get(undo);
  }

  boolean isUndo(int node) {
    return undos.containsKey(node);
  }

  /** The undos that have taken back any of these changes. */
  Set<Integer> undosOf(IntPredicate changes) {
    return IntStream.range(0, history.size())
        .filter(changes)
        .mapToObj(this::undoOf)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  /** An undo, what it took back, and the edits that were made and undone between those. */
  Set<Integer> spanOf(int undo) {
    if (undone == null) {
      undone = IntStream.range(0, history.size()).filter(node -> undoOf(node) != null).toArray();
    }
    Set<Integer> span = new HashSet<>();
    List<Integer> own = new ArrayList<>();
    for (int edit : undone) {
      int its = Objects.requireNonNull(undoOf(edit));
      if (its == undo) {
        history.addUnlessItFollows(own, edit);
      }
      if (its == undo
          || (history.saw(undo, its) && own.stream().anyMatch(first -> history.saw(edit, first)))) {
        span.addAll(List.of(edit, its));
      }
    }
    return span;
  }

  /** Whether a change is an ordinary edit that has not been undone. */
  boolean stands(int node) {
    return !isUndo(node) && undoOf(node) == null;
  }
}
