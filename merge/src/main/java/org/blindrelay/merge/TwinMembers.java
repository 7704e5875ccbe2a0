package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.merge.Slot.Write;

/**
 * The plain members that were removed from rows which choices wrote. {@link Twins} write each
 * member twice, and whoever removes one of two equal writes has removed both.
 */
final class TwinMembers {
  private final Twins twins;
  private final Map<Path, List<Write>> removals = new HashMap<>();

  TwinMembers(Twins twins) {
    this.twins = twins;
  }

  /**
   * Takes a removal in effect, and returns the other choices whose equal writes it has not seen.
   */
  List<Integer> remove(Path member, List<Write> writes, Context remover) {
    List<Integer> unseen = new ArrayList<>();
    for (Write write : writes) {
      if (write.value().isPlain() && twins.isChoice(write.node()) && remover.saw(write.node())) {
        removals.computeIfAbsent(member, unused -> new ArrayList<>(1)).add(write);
        writes.stream()
            .filter(other -> twins.areEqual(write, other) && !remover.saw(other.node()))
            .forEach(other -> unseen.add(other.node()));
      }
    }
    return unseen;
  }

  /** Whether a write that comes later in the order was removed in that way. */
  boolean isRemoved(Path member, Value value, Context writer) {
    Write write = new Write(writer.node, value);
    return removals.getOrDefault(member, List.of()).stream()
        .anyMatch(each -> twins.areEqual(each, write) && !writer.saw(each.node()));
  }
}
