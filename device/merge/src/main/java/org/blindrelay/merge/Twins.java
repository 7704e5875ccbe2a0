package org.blindrelay.merge;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.merge.Operation.Kind;
import org.blindrelay.merge.PathHistory.Step;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the list items and characters of concurrent choices at one place. Each chooser wrote them
 * anew, and in the {@link Intended} document the later ones are {@link Copies} of the earlier. A
 * change with a {@link RestoreMark} is a choice at every place.
 */
final class Twins {
  /**
   * What makes two items, or two runs of typing, the same.
   *
   * @param in the list or text, with originals on the way
   * @param likeness an item's {@code id} member, or else all of it; or the characters
   * @param after the character that they follow, or the item that is brought back
   */
  private record Key(Path in, String likeness, long after) {}

  /**
   * The first item or run of its kind.
   *
   * @param takers the changes that have a copy of it
   */
  private record First(long id, Path place, List<Integer> takers) {
    boolean isOpenTo(Path chosen, Context context) {
      return (place.length == 0 || chosen.length == 0 || place.equals(chosen))
          && !context.saw(Ids.node(id))
          && takers.stream().noneMatch(context::saw);
    }
  }

  private final Map<Key, List<First>> firsts = new HashMap<>();
  private final BitSet choosers = new BitSet();

  /** Of the newest change, if it is a choice: its place, and the characters that it erases. */
  private @Nullable Path place;

  private final Set<Long> touches = new HashSet<>();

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
    this.place = null;
    if (chosen == null) {
      return Map.of();
    }
    choosers.set(context.node);
    Path place = copies.at(chosen).path;
    this.place = place;
    touches.clear();
    change.stream()
        .filter(each -> each.kind() == Kind.ERASE_ONE)
        .forEach(each -> touches.add(each.subject()));
    Map<Path, List<Step>> contents = contents(change, context.node);
    Map<Long, Long> originals = new HashMap<>();
    for (Operation insertion : change) {
      if (insertion.kind() != Kind.INSERT) {
        continue;
      }
      Path item = insertion.path().item(insertion.id());
      Copies list = copies.at(insertion.path());
      List<Key> keys = new ArrayList<>();
      if (item.length == place.length) {
        keys.add(new Key(list.path, "", place.item));
      }
      keys.add(
          new Key(
              list.path,
              likeness(item, requireNonNull(contents.get(item)), context.history),
              Ids.START));
      long twin = take(keys, insertion.id(), place, context);
      if (twin != Ids.START) {
        originals.put(insertion.id(), twin);
        list.add(insertion.id(), twin, context);
        list.addPosition(insertion.id(), twin);
      }
    }
    return originals;
  }

  /**
   * Returns whether a choice in effect types what another did, and then notes the copies.
   *
   * @param text the real one, without this typing
   */
  boolean pairTyping(Operation typing, Copies here, Sequence text, Context context) {
    if (place == null || touches.contains(typing.id()) || !text.accepts(typing.place())) {
      return false;
    }
    long after = typing.place().element();
    for (boolean skips = typing.place().before();
        skips || (after != Ids.START && Ids.node(after) == context.node);
        skips = false) {
      after = Translation.seenBefore(text, after, context);
    }
    String typed = typing.value().text();
    long twin =
        take(
            List.of(new Key(here.path, "\0" + typed, here.original(after))),
            typing.id(),
            place,
            context);
    for (int i = typed.codePointCount(0, typed.length()) - 1; twin != Ids.START && i >= 0; i--) {
      here.add(typing.id() + i, twin + i, context);
    }
    return twin != Ids.START;
  }

  /** The first of its kind, or {@link Ids#START} if this is the first. */
  private long take(List<Key> keys, long id, Path chosen, Context context) {
    for (Key key : keys) {
      for (First first : firsts.getOrDefault(key, List.of())) {
        if (first.isOpenTo(chosen, context)) {
          first.takers.add(context.node);
          return first.id;
        }
      }
    }
    First first = new First(id, chosen, new ArrayList<>(0));
    keys.forEach(key -> firsts.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(first));
    return Ids.START;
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
    JsonElement value = Removed.valueAfter(item, steps, history);
    return Row.of(value == null ? JsonNull.INSTANCE : value).likeness();
  }
}
