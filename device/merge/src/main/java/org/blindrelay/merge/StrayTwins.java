package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Follows the {@link Twins} that still show after the {@link Intended} document has lost their
 * item, until a correction removes them. Whoever sees such a stray beside a like item, and removes
 * the latter, means to have one of the two. So that removal waits for the stray's.
 */
final class StrayTwins {
  /** Of a real item, by a change. */
  private record Removal(long item, int node) {}

  /** It waits for the strays that the removal of a twin has left. */
  private record Deferred(Removal removal, long twin) {}

  private record Likeness(Path list, String of) {}

  private final Map<Likeness, List<Removal>> removals = new HashMap<>();

  /** By the original of a stray, the removals of like items that wait for it. */
  private final Map<Path, List<Deferred>> waiting = new HashMap<>();

  private final Twins twins;
  private final Function<Path, @Nullable Slot> wanted;

  StrayTwins(Twins twins, Function<Path, @Nullable Slot> wanted) {
    this.twins = twins;
    this.wanted = wanted;
  }

  /** Takes a removal in effect that left no copy of an item, and returns whether it must wait. */
  boolean defers(Copies list, long item, Context author) {
    boolean mayHaveTwins = twins.isChoice(Ids.node(list.original(item)));
    Slot slot = mayHaveTwins || list.hasFamilies() ? shown(list, item) : null;
    if (slot == null) {
      return false;
    }
    Likeness likeness = new Likeness(list.path, Row.of(slot.toJson()).likeness());
    Removal removal = new Removal(item, author.node);
    for (Removal earlier : removals.getOrDefault(likeness, List.of())) {
      if (author.saw(earlier.node)
          && shown(list, earlier.item) == null
          && list.showedAnother(earlier.item, author)) {
        waiting
            .computeIfAbsent(list.item(earlier.item).path, unused -> new ArrayList<>(1))
            .add(new Deferred(removal, earlier.item));
        return true;
      }
    }
    if (mayHaveTwins) {
      removals.computeIfAbsent(likeness, unused -> new ArrayList<>(1)).add(removal);
    }
    return false;
  }

  /** The items that go with this one, if it was the last stray that its remover saw. */
  List<Long> deferredUntil(Copies list, long item, Context author) {
    List<Long> due = new ArrayList<>(0);
    for (Deferred each : waiting.getOrDefault(list.item(item).path, List.of())) {
      if (author.saw(each.removal.node) && !list.showedAnother(each.twin, author)) {
        due.add(each.removal.item);
      }
    }
    return due;
  }

  private @Nullable Slot shown(Copies list, long item) {
    Slot slot = wanted.apply(list.item(item).path);
    return slot != null && slot.isVisible() ? slot : null;
  }
}
