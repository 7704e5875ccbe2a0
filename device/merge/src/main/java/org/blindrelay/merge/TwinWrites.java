package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.merge.Operation.Kind;

/**
 * Decides which of the equal writes in {@link Twins} are left out. Each twin writes every member,
 * so typing in one string, or removing one member, would leave the other's standing. That one is
 * left out unless someone has worked in it too. A first merge of the history takes the notes, and
 * later ones follow them. All places are the intended document's.
 */
final class TwinWrites {
  /** What one change does at one place. */
  private record Act(Path place, int node) {}

  /** The writes in effect that fill the items of choices. */
  private final Map<Path, List<Slot.Write>> writes = new HashMap<>();

  /** The places above such items. */
  private final Set<Path> holdItems = new HashSet<>();

  /** The strings whose letters, or copies of those, were in a text as someone spliced it. */
  private final Set<Act> typedIn = new HashSet<>();

  private final Map<Path, List<Integer>> removers = new HashMap<>();

  /** The changes that did anything inside a place but overwrite or remove it. */
  private final Map<Path, Set<Integer>> editors = new HashMap<>();

  private final Set<Act> leftOut = new HashSet<>();
  private boolean decided;

  /** Takes a write in effect, by a choice, at or in an item that it inserts. */
  void filled(Path place, Slot.Write write) {
    if (!decided) {
      writes.computeIfAbsent(place, unused -> new ArrayList<>(1)).add(write);
      for (int length = place.length - 1; place.key == null && length > 0; length--) {
        holdItems.add(place.prefix(length));
      }
    }
  }

  /** Takes every operation on the intended document. */
  void applied(Operation operation, Context context) {
    if (decided || writes.isEmpty() || !operation.kind().isInValue() || operation.isMark()) {
      return;
    }
    Path place = operation.path();
    if (operation.kind() == Kind.REMOVE
        && place.key != null
        && !context.held
        && writes.containsKey(place)) {
      removers.computeIfAbsent(place, unused -> new ArrayList<>(1)).add(context.node);
    }
    for (int length = place.length - (PathHistory.isClearing(operation) ? 1 : 0);
        length > 0;
        length--) {
      if (writes.containsKey(place.prefix(length))) {
        editors.computeIfAbsent(place.prefix(length), unused -> new HashSet<>()).add(context.node);
      }
    }
  }

  /** Takes a splice in effect, before the real document has it. */
  void spliced(Operation splice, Copies here, Document now, Context author) {
    if (decided
        || writes.getOrDefault(here.path, List.of()).stream()
            .allMatch(write -> typedIn.contains(new Act(here.path, write.node())))) {
      return;
    }
    List<Long> letters = new ArrayList<>();
    if (splice.kind() == Kind.ADOPT) {
      letters.add(splice.place().element());
    }
    Sequence text = Translation.sequence(now, splice.path(), splice.kind());
    boolean isCleared = text != null && !showsAny(text, author);
    for (Span span = text == null ? null : text.start.next; span != null; span = span.next) {
      if ((span.visible || isCleared) && author.saw(Ids.node(span.id))) {
        letters.add(span.id);
      }
    }
    letters.forEach(id -> typedIn.add(new Act(here.path, Ids.seedNode(here.original(id)))));
  }

  private static boolean showsAny(Sequence text, Context author) {
    for (Span span = text.start.next; span != null; span = span.next) {
      if (span.visible && author.saw(Ids.node(span.id))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the history must be merged again. */
  boolean decide(History history) {
    decided = true;
    writes.forEach(
        (place, all) -> {
          for (Slot.Write one : all) {
            for (Slot.Write other : all) {
              if (one.node() != other.node() && one.value().equals(other.value())) {
                compare(place, one.value(), one.node(), other.node(), history);
              }
            }
          }
        });
    List.of(writes, removers, editors).forEach(Map::clear);
    List.of(holdItems, typedIn).forEach(Set::clear);
    return !leftOut.isEmpty();
  }

  private void compare(Path place, Value value, int one, int other, History history) {
    if (value.type() == ValueType.STRING
        && typedIn.contains(new Act(place, one))
        && !typedIn.contains(new Act(place, other))) {
      leftOut.add(new Act(place, other));
    }
    for (int length = place.length; length > 0; length--) {
      Path member = place.prefix(length);
      if (removers.getOrDefault(member, List.of()).stream()
              .anyMatch(remover -> history.saw(remover, one) && !history.saw(remover, other))
          && isUntouched(member, other, history)) {
        boolean isWhole = isUntouched(member, one, history);
        // A removal does not reach the items of a list whose first twin it has not seen.
        if (isWhole || !holdItems.contains(member)) {
          leftOut.add(new Act(place, other));
        }
        if (isWhole) {
          leftOut.add(new Act(place, one));
        }
      }
    }
  }

  private boolean isUntouched(Path member, int writer, History history) {
    return editors.getOrDefault(member, Set.of()).stream()
        .noneMatch(editor -> editor != writer && history.saw(editor, writer));
  }

  boolean isLeftOut(Path place, int node) {
    return leftOut.contains(new Act(place, node));
  }
}
