package org.blindrelay.merge;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonArray;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.blindrelay.merge.Operation.Kind;
import org.blindrelay.merge.Recall.Step;

/**
 * Pairs the list items of concurrent choices at one place. Each chooser wrote the items anew, and
 * in the {@link Intended} document the later ones are {@link Copies} of the earlier.
 */
final class Twins {
  /**
   * What makes two items the same.
   *
   * @param list with originals on the way
   * @param likeness its {@code id} member, or else all of it; empty for an item that is brought
   *     back
   */
  private record Key(Path place, Path list, String likeness) {}

  private final Map<Key, List<Long>> items = new HashMap<>();
  private final BitSet choosers = new BitSet();

  boolean isChoice(int node) {
    return choosers.get(node);
  }

  /** Whether two choices wrote the same, so that an edit of one is an edit of both. */
  boolean areEqual(Slot.Write one, Slot.Write other) {
    return isChoice(one.node()) && isChoice(other.node()) && one.value().equals(other.value());
  }

  /** Takes a change, and returns the originals of the items that it is about to insert. */
  Map<Long, Long> pair(List<Operation> change, Copies copies, Context context) {
    Path chosen = ChoiceMark.placeOf(change);
    if (chosen == null) {
      return Map.of();
    }
    choosers.set(context.node);
    Path place = copies.at(chosen).path;
    Map<Path, List<Step>> contents = contents(change, context.node);
    Map<Long, Long> originals = new HashMap<>();
    Set<Long> taken = new HashSet<>();
    for (Operation insertion : change) {
      if (insertion.kind() != Kind.INSERT) {
        continue;
      }
      Path item = insertion.path().item(insertion.id());
      Copies list = copies.at(insertion.path());
      String likeness =
          item.length == place.length
              ? ""
              : likeness(item, requireNonNull(contents.get(item)), context.history);
      List<Long> alike =
          items.computeIfAbsent(new Key(place, list.path, likeness), unused -> new ArrayList<>());
      Optional<Long> twin =
          alike.stream()
              .filter(id -> !context.saw(Ids.node(id)) && !taken.contains(id))
              .findFirst();
      if (twin.isPresent()) {
        taken.add(twin.get());
        originals.put(insertion.id(), twin.get());
        list.add(insertion.id(), twin.get(), context);
        list.addPosition(insertion.id(), twin.get());
      } else {
        alike.add(insertion.id());
      }
    }
    return originals;
  }

  /** The steps that make each inserted item. */
  private static Map<Path, List<Step>> contents(List<Operation> change, int node) {
    Map<Path, List<Step>> contents = new HashMap<>();
    for (Operation operation : change) {
      Step step = new Step(operation, node, false);
      if (operation.kind() == Kind.INSERT) {
        contents.put(step.target(), new ArrayList<>());
      }
      for (Path path = step.target(); path.length > 0; path = path.prefix(path.length - 1)) {
        List<Step> steps = contents.get(path);
        if (steps != null) {
          steps.add(step);
        }
      }
    }
    return contents;
  }

  private static String likeness(Path item, List<Step> steps, History history) {
    JsonArray rows = new JsonArray();
    rows.add(Removed.valueAfter(item, steps, history));
    Row row = Row.of(rows).get(0);
    return row.id == null ? row.printed : "id " + row.id;
  }
}
