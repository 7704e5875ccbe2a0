package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.blindrelay.merge.Operation.Kind;

/**
 * Finds the undone writes that must stay: those inside whose value someone has edited, where the
 * older value is of another type and would hide that edit.
 */
final class BuiltOn {
  /** One change's write of a map, list or text. */
  record Write(int node, Path path, ValueType type) {
    boolean covers(int change, Path inside) {
      return change == node && inside.shared(path) == path.length;
    }
  }

  private final Map<Copies, List<Write>> undone = new HashMap<>();
  private final Set<Write> editedInside = new HashSet<>();

  void undone(Operation operation, Copies here, int node) {
    ValueType type = operation.value().type();
    if (operation.kind() == Kind.SET) {
      undone
          .computeIfAbsent(here, unused -> new ArrayList<>())
          .add(new Write(node, here.path, type == ValueType.STRING ? ValueType.TEXT : type));
    }
  }

  /**
   * Takes an operation that is not undone.
   *
   * @param showed whether a change was in effect for the operation's author
   */
  void standing(Operation operation, Copies root, IntPredicate showed) {
    Path path = operation.path();
    for (int steps = 1; steps <= path.length && !undone.isEmpty(); steps++) {
      for (Write write : undone.getOrDefault(root.at(path.prefix(steps)), List.of())) {
        if (write.type == entered(operation, steps) && showed.test(write.node)) {
          editedInside.add(write);
        }
      }
    }
  }

  /** The kind of container that an operation uses after that many steps of its path. */
  private static ValueType entered(Operation operation, int steps) {
    if (steps < operation.path().length) {
      return operation.path().prefix(steps + 1).key == null ? ValueType.LIST : ValueType.MAP;
    }
    Kind kind = operation.kind();
    return kind.editsText() ? ValueType.TEXT : kind.editsList() ? ValueType.LIST : ValueType.BYTES;
  }

  /** The writes without which this state hides an edit. */
  List<Write> neededIn(State intended) {
    List<Write> needed = new ArrayList<>();
    for (Write write : editedInside) {
      Slot slot = Translation.slotAt(intended, write.path);
      if (slot != null && slot.isVisible() && slot.type() != write.type) {
        needed.add(write);
      }
    }
    return needed;
  }
}
