package org.blindrelay.merge.undo;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.crdt.IdRuns;
import org.blindrelay.merge.crdt.Lineage;
import org.blindrelay.merge.crdt.Origin;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.SharedList;
import org.blindrelay.merge.crdt.SharedMap;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.Span;
import org.blindrelay.merge.crdt.State;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.undo.Excerpt.Item;
import org.blindrelay.merge.undo.Excerpt.Members;
import org.blindrelay.merge.undo.Excerpt.Writes;

/** Copies {@link Excerpt}s out of a document's state, for one device. */
final class ExcerptReader {
  private final History history;
  private final PublicKey self;
  private final Originals originals;

  ExcerptReader(History history, PublicKey self, Originals originals) {
    this.history = history;
    this.self = self;
    this.originals = originals;
  }

  /** Some of the document's members. */
  Members read(State state, Predicate<String> keys) {
    return new Members(Writes.NONE, members(state.wholeValue(), Path.ROOT, keys));
  }

  /**
   * A snapshot is older than the edit to undo, so nothing in it is that edit's or a later one's.
   */
  boolean isOwn(int node) {
    return node >= history.graph.covered && history.ids.author(node).equals(self);
  }

  private Map<String, Excerpt> members(SharedMap map, Path route, Predicate<String> keys) {
    Map<String, Excerpt> members = new LinkedHashMap<>();
    for (Map.Entry<String, Slot> entry : map.entries()) {
      if (keys.test(entry.getKey())) {
        members.put(entry.getKey(), value(entry.getValue(), route.key(entry.getKey())));
      }
    }
    return members;
  }

  private Excerpt value(Slot slot, Path route) {
    ValueType type = slot.type();
    Writes writes = writes(slot, route);
    if (type == ValueType.MAP) {
      return new Members(writes, members(slot.map(), route, key -> true));
    } else if (type == ValueType.LIST) {
      return new Excerpt.Rows(writes, rows(slot.list(), route));
    } else if (type == ValueType.STRING || type == ValueType.TEXT) {
      return new Excerpt.Text(writes, slot.toJson().getAsString(), characters(slot, route));
    }
    return new Excerpt.Scalar(writes, slot.toJson(), slot.increments());
  }

  private Writes writes(Slot slot, Path route) {
    boolean[] areOwn = {slot.writes().stream().allMatch(write -> isOwn(write.node()))};
    if (areOwn[0] && slot.type() != ValueType.MAP && slot.type() != ValueType.LIST) {
      slot.forEachWriter(node -> areOwn[0] &= isOwn(node));
    }
    // A write is named by the last id of its seed, which no string is long enough to use.
    long id =
        slot.writes().isEmpty()
            ? Ids.START
            : originals.of(route, Ids.seed(slot.winner().node()) + Ids.SEED_LENGTH - 1);
    return new Writes(id, slot.writes(), areOwn[0]);
  }

  private List<Item> rows(SharedList list, Path route) {
    List<Item> rows = new ArrayList<>(list.size());
    for (SharedList.Item item : list.shownItems()) {
      long id = item.id;
      Origin origin = item.origin;
      Path row = route.item(originals.of(route, id));
      rows.add(
          new Item(
              row.item,
              item.position,
              isOwn(Ids.node(item.position)),
              () -> Lineage.of(id, origin, history),
              value(item.slot, row)));
    }
    return rows;
  }

  /** The ids of the string that a slot shows. */
  IdRuns characters(Slot slot, Path route) {
    IdRuns ids = new IdRuns();
    if (slot.type() == ValueType.STRING) {
      String string = slot.winner().value().text();
      ids.add(Ids.seed(slot.winner().node()), string.codePointCount(0, string.length()));
    } else {
      for (Span span = slot.text().sequence().start; span != null; span = span.next) {
        ids.add(span.id, span.visibleLength());
      }
    }
    return originals.of(route, ids);
  }

  /** The path, with each row named by its original. */
  Path routeOf(Path path) {
    if (path.length == 0) {
      return path;
    }
    Path parent = routeOf(path.prefix(path.length - 1));
    return path.key == null ? parent.item(originals.of(parent, path.item)) : parent.key(path.key);
  }
}
