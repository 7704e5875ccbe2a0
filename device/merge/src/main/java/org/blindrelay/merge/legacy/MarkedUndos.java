package org.blindrelay.merge.legacy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.blindrelay.merge.crdt.IdRuns;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.crdt.UndoMark;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.History;

/**
 * What the {@link UndoMark}s of a version say: which edits are undone, and which rows are copies.
 */
final class MarkedUndos {
  private record Marked(UndoMark mark, List<Step> steps) {}

  private final History history;

  /** By their nodes, in the total order. */
  private final NavigableMap<Integer, Marked> undos;

  private final Set<String> undoneTags = new HashSet<>();

  MarkedUndos(IntPredicate version, History history, Steps past) {
    this.history = history;
    undos = new TreeMap<>(history::compare);
    past.forEach(
        UndoMark::is,
        steps -> {
          Step last = steps.get(steps.size() - 1);
          UndoMark mark = UndoMark.read(List.of(last.operation()));
          if (mark != null && !last.held() && version.test(last.node())) {
            undos.put(last.node(), new Marked(mark, steps));
          }
        });
    // From the end, since an undo that a redo took back takes back nothing.
    undos
        .descendingMap()
        .forEach(
            (node, undo) -> {
              if (!isUndone(node)) {
                undoneTags.addAll(undo.mark.tags);
              }
            });
  }

  /** Joins each row that an undo inserted with its original. */
  void addCopies(RowFamilies families) {
    Map<Integer, IdRuns> parts = new HashMap<>();
    undos.forEach(
        (node, undo) -> {
          IdRuns originals = new IdRuns();
          for (int parent : history.graph.allLines().dependenciesOfNode(node)) {
            originals.addAll(parts.getOrDefault(parent, new IdRuns()));
            parts.remove(parent);
          }
          originals.addAll(undo.mark.originals(node, history));
          if (undo.mark.isPart) {
            parts.put(node, originals);
          } else {
            noteCopies(undo.steps, originals, families);
          }
        });
  }

  private static void noteCopies(List<Step> steps, IdRuns originals, RowFamilies families) {
    int next = 0;
    for (Step step : steps) {
      Operation operation = step.operation();
      if (operation.kind() == Kind.INSERT && next < originals.size()) {
        families.join(operation.id(), originals.get(next++));
      }
      next += operation.kind().editsList() ? 1 : 0;
      if (operation.value().type() == ValueType.STRING) {
        next += (int) operation.value().text().codePoints().count();
      }
    }
  }

  /** Whether a change is an ordinary edit that has not been undone. */
  boolean stands(int node) {
    return !undos.containsKey(node) && !isUndone(node);
  }

  private boolean isUndone(int node) {
    return undoneTags.contains(UndoMark.tag(history.ids.id(node)));
  }
}
