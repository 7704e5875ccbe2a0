package org.blindrelay.merge.edit;

import java.util.OptionalInt;
import java.util.function.LongUnaryOperator;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Location;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Sequence;
import org.blindrelay.merge.crdt.SharedList;
import org.blindrelay.merge.crdt.SharedMap;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.jspecify.annotations.Nullable;

/** Follows a position in a text or list from one version to a later one, by identity. */
public final class Caret {
  private Caret() {}

  /**
   * The position behind the character that it was behind, or where that was. Empty if there was no
   * such position, or the text has been removed or overwritten.
   *
   * @param pointer the text's place in the earlier version
   */
  public static OptionalInt follow(Document earlier, String pointer, int at, Document later) {
    Location text = new Location(earlier.state().wholeValue()).find(pointer);
    if (text == null
        || !(text.is(ValueType.STRING) || text.is(ValueType.TEXT))
        || at < 0
        || at > text.length()
        || !earlier.heads().stream().allMatch(later::contains)) {
      return OptionalInt.empty();
    }
    LongUnaryOperator there = id -> earlier.history.renumber(id, later.history);
    Slot now = find(later.state().wholeValue(), text.path.withItems(there));
    if (now != null && now.type() == ValueType.STRING && text.is(ValueType.STRING)) {
      boolean isSame = there.applyAsLong(idAt(text, 0)) == Ids.seed(now.winner().node());
      return isSame ? OptionalInt.of(at) : OptionalInt.empty();
    }
    if (now == null || now.type() != ValueType.TEXT) {
      return OptionalInt.empty();
    }
    if (at == 0) {
      return OptionalInt.of(0);
    }
    Sequence characters = now.text().sequence();
    long left = there.applyAsLong(idAt(text, at - 1));
    if (!characters.contains(left)) {
      return OptionalInt.empty();
    }
    int before = characters.indexOf(left);
    boolean shows = before < characters.visibleLength() && characters.idAt(before) == left;
    return OptionalInt.of(shows ? before + 1 : before);
  }

  /** The index that a list's item has now. Empty if there was none, or it has been removed. */
  public static OptionalInt followItem(Document earlier, String pointer, Document later) {
    Location item = new Location(earlier.state().wholeValue()).find(pointer);
    if (item == null
        || item.path.length < 2
        || item.path.key != null
        || !earlier.heads().stream().allMatch(later::contains)) {
      return OptionalInt.empty();
    }
    Path path = item.path.withItems(id -> earlier.history.renumber(id, later.history));
    Slot parent = find(later.state().wholeValue(), path.prefix(path.length - 1));
    if (parent == null || parent.type() != ValueType.LIST) {
      return OptionalInt.empty();
    }
    SharedList list = parent.list();
    int index = list.slot(path.item) == null ? list.size() : list.indexOf(path.item);
    boolean shows = index < list.size() && list.itemAt(index).id == path.item;
    return shows ? OptionalInt.of(index) : OptionalInt.empty();
  }

  /**
   * Whether an edit that the earlier version lacks has written the same value at a place, or has
   * erased a character there that this version has erased too. It may show no difference.
   */
  public static boolean isWrittenAgain(Document earlier, String pointer, Document later) {
    Location place = new Location(earlier.state().wholeValue()).find(pointer);
    if (place == null
        || place.path.length == 0
        || earlier.heads().equals(later.heads())
        || !earlier.heads().stream().allMatch(later::contains)) {
      return false;
    }
    History history = later.history;
    Frontier seen =
        Frontier.of(earlier.heads().stream().mapToInt(id -> history.ids.find(id, 0)), history);
    Path path = place.path.withItems(id -> earlier.history.renumber(id, history));
    Slot now = find(later.state().wholeValue(), path);
    return now != null
        && ((now.isVisible()
                && Json.equal(now.toJson(), place.toJson())
                && now.writes().stream().anyMatch(write -> !seen.test(write.node())))
            || (now.type() == ValueType.TEXT && now.text().isErasedInAndBeside(seen, history)));
  }

  private static long idAt(Location text, int index) {
    return text.is(ValueType.STRING)
        ? Ids.seed(text.slot().winner().node()) + index
        : text.slot().text().sequence().idAt(index);
  }

  private static @Nullable Slot find(SharedMap root, Path path) {
    Slot slot = root.get(String.valueOf(path.prefix(1).key));
    for (int steps = 2; steps <= path.length && slot != null; steps++) {
      Path step = path.prefix(steps);
      if (slot.type() != (step.key == null ? ValueType.LIST : ValueType.MAP)) {
        return null;
      }
      slot = step.key == null ? slot.list().slot(step.item) : slot.map().get(step.key);
    }
    return slot;
  }
}
