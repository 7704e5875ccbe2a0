package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Operation.Kind;
import org.blindrelay.merge.Recall.Step;

/**
 * The list items and keys that a history makes and later removes. A document that {@linkplain
 * Document#foreseeing knows them} never holds their content, and so needs room only for what is
 * left. Its state is right once it has all of that history, and not before.
 */
public final class Foresight {
  static final Foresight NONE = new Foresight();

  private static final int ENTRY_BYTES = 192;

  /** By change, the indexes of the operations that make them. */
  private final Map<Hash, BitSet> doomed = new HashMap<>();

  /** The keys outside lists where a map or list was ever written. */
  private final Set<Path> containers = new HashSet<>();

  private long bytes;

  private Foresight() {}

  /** Reads the history four times. Throws {@link TooLargeException} if that takes too much room. */
  public static Foresight of(Past past) {
    Document graph = new Document().outline();
    past.forEach(graph::apply);
    Steps steps = Steps.of(past, graph.history);
    Foresight foresight = new Foresight();
    Map<Path, List<Integer>> clears = foresight.clears(steps, graph.history);
    steps.forEach(
        operation -> operation.kind() == Kind.SET || operation.kind() == Kind.INSERT,
        change -> foresight.note(change, clears, graph.history));
    return foresight;
  }

  public boolean isEmpty() {
    return doomed.isEmpty();
  }

  /** Whether a change could make a document that is too large fit again. */
  public static boolean mayShrink(Change change) {
    return ChangeSummary.operations(change.plaintext()).stream()
        .anyMatch(each -> (each.kind() == Kind.REMOVE && !each.isMark()) || isKeyWrite(each));
  }

  boolean dooms(Hash change, int operation) {
    BitSet operations = doomed.isEmpty() ? null : doomed.get(change);
    return operations != null && operations.get(operation);
  }

  /** The last changes to remove each place, or to overwrite a map or list there. */
  private Map<Path, List<Integer>> clears(Steps steps, History history) {
    forEachClear(
        steps,
        step -> {
          if (isKeyWrite(step.operation())
              && step.operation().value().nests()
              && containers.add(step.target())) {
            grow();
          }
        });
    Map<Path, List<Integer>> clears = new HashMap<>();
    forEachClear(
        steps,
        step -> {
          if (step.operation().kind() == Kind.REMOVE || containers.contains(step.target())) {
            List<Integer> last =
                clears.computeIfAbsent(step.target(), unused -> new ArrayList<>(1));
            last.removeIf(earlier -> history.saw(step.node(), earlier));
            last.add(step.node());
            if (last.size() > 1 || step.operation().kind() == Kind.REMOVE) {
              grow();
            }
          }
        });
    return clears;
  }

  /** Those that are sure to count: a piece of an edit may never show. */
  private static void forEachClear(Steps steps, Consumer<Step> action) {
    steps.forEach(
        Recall::isClearing,
        change -> {
          if (change.stream().noneMatch(step -> PieceMark.is(step.operation()))) {
            change.stream().filter(step -> step.clears(step.target())).forEach(action);
          }
        });
  }

  private void note(List<Step> change, Map<Path, List<Integer>> clears, History history) {
    BitSet operations = new BitSet();
    int node = change.get(0).node();
    for (int i = 0; i < change.size(); i++) {
      Step step = change.get(i);
      boolean isItem = step.operation().kind() == Kind.INSERT;
      int length = isItem || isKeyWrite(step.operation()) ? step.target().length : 0;
      // A later write to a key itself may keep a plain value as a rival.
      length -= !isItem && containers.contains(step.target()) ? 1 : 0;
      for (; length > 0 && !operations.get(i); length--) {
        List<Integer> later = clears.getOrDefault(step.target().prefix(length), List.of());
        operations.set(
            i, later.stream().anyMatch(clear -> clear != node && history.saw(clear, node)));
      }
    }
    if (!operations.isEmpty()) {
      doomed.put(history.ids.id(node), operations);
      grow();
    }
  }

  /** Whether it sets a key that lies in no list. */
  private static boolean isKeyWrite(Operation operation) {
    boolean isInMaps = operation.kind() == Kind.SET;
    for (Path path = operation.path(); path.length > 0; path = path.prefix(path.length - 1)) {
      isInMaps &= path.key != null;
    }
    return isInMaps;
  }

  private void grow() {
    bytes += ENTRY_BYTES;
    Recall.checkSize(bytes);
  }
}
