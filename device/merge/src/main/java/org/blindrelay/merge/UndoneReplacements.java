package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.merge.Operation.Kind;

/**
 * Finds the end of the words that undone typing had replaced. {@link Editor#splice} puts such
 * typing after their first letter, so what others typed after it would split them when they return.
 */
final class UndoneReplacements {
  /** The erasures right before each typing of the newest change, by its id. */
  private final Map<Long, List<Operation>> erasures = new HashMap<>();

  /** In each text, the single characters that were replaced, by the last that replaced each. */
  private final Map<Path, Map<Long, Long>> singles = new HashMap<>();

  private final Set<Path> reordered = new HashSet<>();

  /** Takes a change before its operations. */
  void begin(List<Operation> change) {
    erasures.clear();
    List<Operation> run = new ArrayList<>();
    for (Operation operation : change) {
      if (!run.isEmpty() && !run.get(0).path().equals(operation.path())) {
        run.clear();
      }
      if (operation.kind() == Kind.ERASE || operation.kind() == Kind.ERASE_ONE) {
        run.add(operation);
      } else if (!run.isEmpty()) {
        if (operation.kind() == Kind.TYPE) {
          erasures.put(operation.id(), List.copyOf(run));
        }
        run.clear();
      }
    }
  }

  /**
   * Notes undone typing, and returns the last of several characters that it replaced, or else
   * {@link Ids#START}. What replaced a single one stays before it, as does typing in front of that.
   *
   * @param text the real one, before the typing
   */
  long noteUndone(Operation typing, Sequence text, Copies here, Context author) {
    List<Operation> before = erasures.getOrDefault(typing.id(), List.of());
    if (before.isEmpty() || !text.contains(typing.place().element())) {
      return Ids.START;
    }
    long left = leftOf(typing, text, author);
    // A splice erases a range for each string that the characters come from, and one for the rest.
    Set<Long> ends = new HashSet<>();
    for (int i = before.size() - 1; i >= 0; i--) {
      ends.add(before.get(i).subject());
      if (before.get(i).place().element() == left) {
        return here.original(lastOf(ends, text, left));
      }
    }
    Operation last = before.get(before.size() - 1);
    if (last.kind() == Kind.ERASE_ONE
        && text.contains(last.subject())
        && Translation.seenBefore(text, last.subject(), author) == left) {
      long tail = typing.id() + typing.value().text().codePoints().count() - 1;
      singles
          .computeIfAbsent(here.path, unused -> new HashMap<>())
          .put(tail, here.original(last.subject()));
    }
    return Ids.START;
  }

  /** The single character whose undone replacement this typing follows, or {@link Ids#START}. */
  long singleBefore(Operation typing, Sequence text, Copies here, Context author) {
    Map<Long, Long> tails = singles.get(here.path);
    return tails == null || !text.contains(typing.place().element())
        ? Ids.START
        : tails.getOrDefault(here.original(leftOf(typing, text, author)), Ids.START);
  }

  private static long leftOf(Operation typing, Sequence text, Context author) {
    Place place = typing.place();
    return place.before() ? Translation.seenBefore(text, place.element(), author) : place.element();
  }

  private static long lastOf(Set<Long> ends, Sequence text, long from) {
    for (Span span = text.find(from); span != null; span = span.next) {
      long last = Ids.START;
      for (long end : List.copyOf(ends)) {
        if (span.holds(end)) {
          ends.remove(end);
          last = last == Ids.START ? end : Math.max(last, end);
        }
      }
      if (ends.isEmpty()) {
        return last;
      }
    }
    return Ids.START;
  }

  void noteMove(Path text) {
    reordered.add(text);
  }

  /** Whether a range of the real text may cover other characters in the intended one. */
  boolean isReordered(Path text) {
    return reordered.contains(text);
  }
}
