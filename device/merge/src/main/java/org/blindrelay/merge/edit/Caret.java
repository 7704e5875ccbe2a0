package org.blindrelay.merge.edit;

import java.util.OptionalInt;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.Location;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.Sequence;
import org.blindrelay.merge.crdt.SharedList;
import org.blindrelay.merge.crdt.ShownText;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;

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
    Location text = earlier.root().find(pointer);
    if (text == null
        || !(text.is(ValueType.STRING) || text.is(ValueType.TEXT))
        || at < 0
        || at > text.length()
        || !earlier.heads().stream().allMatch(later::contains)) {
      return OptionalInt.empty();
    }
    LongUnaryOperator there = id -> earlier.history.renumber(id, later.history);
    IntToLongFunction then = text.characterIds();
    IntToLongFunction ids = index -> there.applyAsLong(then.applyAsLong(index));
    Location now = later.root().find(text.path.withItems(there));
    if (now != null && now.is(ValueType.STRING) && text.is(ValueType.STRING)) {
      boolean isSame = ids.applyAsLong(0) == Ids.seed(now.slot().winner().node());
      return isSame ? OptionalInt.of(at) : OptionalInt.empty();
    }
    if (now == null || !now.is(ValueType.TEXT)) {
      return OptionalInt.empty();
    }
    if (at == 0) {
      return OptionalInt.of(0);
    }
    long left = ids.applyAsLong(at - 1);
    int before = now.positionOf(left);
    if (before < 0) {
      return OptionalInt.empty();
    } else if (before < now.length() && now.characterIds().applyAsLong(before) == left) {
      return OptionalInt.of(before + 1);
    }
    return OptionalInt.of(
        later.history.ownWordings.isEmpty() ? before : inCopy(text, ids, at, now).orElse(before));
  }

  /** Writing out how a dispute reads types erased characters again, behind the first of them. */
  private static OptionalInt inCopy(Location text, IntToLongFunction ids, int at, Location now) {
    Sequence stored = now.slot().text().sequence();
    int start = at - 1;
    while (start > 0 && isErased(ids.applyAsLong(start - 1), stored)) {
      start--;
    }
    int place = now.positionOf(ids.applyAsLong(start));
    String passed = slice(text, start, at);
    boolean isCopied =
        place >= 0
            && place + at - start <= now.length()
            && slice(now, place, place + at - start).equals(passed);
    return isCopied ? OptionalInt.of(place + at - start) : OptionalInt.empty();
  }

  private static boolean isErased(long id, Sequence stored) {
    int index = stored.contains(id) ? stored.indexOf(id) : -1;
    return index >= 0 && (index == stored.visibleLength() || stored.idAt(index) != id);
  }

  private static String slice(Location text, int from, int to) {
    String all = text.toJson().getAsString();
    return all.substring(all.offsetByCodePoints(0, from), all.offsetByCodePoints(0, to));
  }

  /** The index that a list's item has now. Empty if there was none, or it has been removed. */
  public static OptionalInt followItem(Document earlier, String pointer, Document later) {
    Location item = earlier.root().find(pointer);
    if (item == null
        || item.path.length < 2
        || item.path.key != null
        || !earlier.heads().stream().allMatch(later::contains)) {
      return OptionalInt.empty();
    }
    Path path = item.path.withItems(id -> earlier.history.renumber(id, later.history));
    Location parent = later.root().find(path.prefix(path.length - 1));
    if (parent == null || !parent.is(ValueType.LIST)) {
      return OptionalInt.empty();
    }
    SharedList list = parent.slot().list();
    int index = list.slot(path.item) == null ? list.size() : list.indexOf(path.item);
    boolean shows = index < list.size() && list.itemAt(index).id == path.item;
    return shows ? OptionalInt.of(index) : OptionalInt.empty();
  }

  /**
   * Whether an edit that the earlier version lacks has written the same value at a place, or has
   * erased a character there that this version has erased too. It may show no difference.
   */
  public static boolean isWrittenAgain(Document earlier, String pointer, Document later) {
    Location place = earlier.root().find(pointer);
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
    Location found = later.root().find(path);
    Slot now = found == null ? null : found.slot();
    return now != null
        && ((Json.equal(ShownText.read(now, history), place.toJson())
                && now.writes().stream().anyMatch(write -> !seen.test(write.node())))
            || (now.type() == ValueType.TEXT && now.text().isErasedInAndBeside(seen, history)));
  }
}
