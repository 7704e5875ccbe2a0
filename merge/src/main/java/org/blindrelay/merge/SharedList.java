package org.blindrelay.merge;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.blindrelay.format.Decoder;
import org.blindrelay.merge.Operation.Kind;

/**
 * A slot's list. An item keeps its id and its slot for life; a move only gives it a new position in
 * the {@link Sequence}, and the latest move wins. A removed item is forgotten, so its removal wins
 * over concurrent edits and moves. A position is visible exactly while an item with a visible slot
 * stands there.
 */
final class SharedList implements Container {
  /** One entry of the list. */
  static final class Item {
    final long id;
    final Slot slot;
    final long position;
    private boolean shown;

    private Item(long id, long position, Slot slot, boolean shown) {
      this.id = id;
      this.position = position;
      this.slot = slot;
      this.shown = shown;
    }
  }

  private record Body(Sequence sequence, Map<Long, Item> byId, Map<Long, Item> byPosition) {
    Body(Sequence sequence) {
      this(sequence, new HashMap<>(), new HashMap<>());
    }

    void add(Item item) {
      byId.put(item.id, item);
      byPosition.put(item.position, item);
    }

    void remove(Item item) {
      byId.remove(item.id);
      byPosition.remove(item.position);
    }
  }

  private Lazy<Body> body = Lazy.of(new Body(new Sequence()));

  /** The visible slots, for as long as the body is unread. */
  private final List<Slot> loaded = new ArrayList<>();

  /** What the other slots take meanwhile. */
  private long hiddenBytes;

  static SharedList read(StateReader in, int depth) {
    SharedList list = new SharedList();
    List<Slot> hidden = new ArrayList<>();
    for (int i = in.root.count(); i > 0; i--) {
      Slot slot = Slot.read(in, depth);
      (slot.isVisible() ? list.loaded : hidden).add(slot);
    }
    hidden.forEach(slot -> list.hiddenBytes += Footprint.ITEM + slot.footprint());
    list.body = in.detail(detail -> list.readBody(detail, in, hidden));
    return list;
  }

  private Body readBody(Decoder detail, StateReader in, List<Slot> hidden) {
    Body parts = new Body(SequenceCodec.read(detail, in.nodes, loaded.size()));
    for (int i = 0; i < loaded.size(); i++) {
      long position = parts.sequence().idAt(i);
      long id = detail.varint(1) == 0 ? position : in.id(detail);
      parts.add(new Item(id, position, loaded.get(i), true));
    }
    for (Slot slot : hidden) {
      Item item = new Item(in.id(detail), in.id(detail), slot, false);
      check(parts.sequence().contains(item.position), "a list item has no position");
      parts.add(item);
    }
    int count = loaded.size() + hidden.size();
    check(parts.byId().size() == count && parts.byPosition().size() == count, "list items clash");
    loaded.clear();
    return parts;
  }

  @Override
  public void write(StateWriter out) {
    List<Item> items = shownItems();
    body.get().byId().values().stream()
        .filter(item -> !item.shown)
        .sorted(Comparator.comparingLong(item -> out.renumber(item.id)))
        .forEachOrdered(items::add);
    out.root.varint(items.size());
    items.forEach(item -> item.slot.write(out));
    out.detail(
        detail -> {
          SequenceCodec.write(sequence(), detail, out.numbering);
          for (Item item : items) {
            if (!item.shown) {
              out.id(detail, item.id);
              out.id(detail, item.position);
            } else if (item.id != item.position) {
              out.id(detail.varint(1), item.id);
            } else {
              detail.varint(0);
            }
          }
        });
  }

  Sequence sequence() {
    return body.get().sequence();
  }

  int size() {
    return body.isRead() ? sequence().visibleLength() : loaded.size();
  }

  Item itemAt(int index) {
    return requireNonNull(body.get().byPosition().get(sequence().idAt(index)));
  }

  /** The index of an item that shows. */
  int indexOf(long id) {
    return sequence().indexOf(requireNonNull(body.get().byId().get(id)).position);
  }

  /** The visible slots in order. */
  List<Slot> slots() {
    if (!body.isRead()) {
      return loaded;
    }
    List<Slot> slots = new ArrayList<>(size());
    shownItems().forEach(item -> slots.add(item.slot));
    return slots;
  }

  /** Applies an insertion or a move. Even a held one makes its position. */
  void place(Operation operation, Context context) {
    if (!sequence().accepts(operation.place())) {
      return;
    }
    long position = operation.id();
    sequence().insert(operation.place(), position, 1, -1, context);
    if (operation.kind() == Kind.INSERT) {
      Slot slot = new Slot();
      if (!context.held) {
        slot.set(operation.value(), context);
      }
      add(new Item(position, position, slot, false), context);
      return;
    }
    Item item = body.get().byId().get(operation.subject());
    if (item != null && !context.held && context.isAfter(Ids.node(item.position))) {
      remove(item, context);
      add(new Item(item.id, position, item.slot, false), context);
    }
  }

  /** Applies an operation whose path leads through one of these items at step {@code steps}. */
  void descend(long id, Operation operation, int steps, Context context) {
    Item item = body.get().byId().get(id);
    if (item == null) {
      return;
    }
    if (operation.kind() != Kind.REMOVE || steps < operation.path().length) {
      item.slot.apply(operation, steps, context);
      show(item, item.slot.isVisible(), context);
    } else if (!context.held) {
      remove(item, context);
    }
  }

  @Override
  public void clear(Context context) {
    for (Item item : new ArrayList<>(body.get().byId().values())) {
      if (context.saw(Ids.node(item.id))) {
        remove(item, context);
      }
    }
  }

  @Override
  public JsonElement toJson() {
    JsonArray array = new JsonArray(size());
    slots().forEach(slot -> array.add(slot.toJson()));
    return array;
  }

  @Override
  public boolean isVisible() {
    return size() > 0;
  }

  @Override
  public boolean isEmpty() {
    return body.isRead() && sequence().isEmpty();
  }

  @Override
  public void forEachWriter(IntConsumer action) {
    slots().forEach(slot -> slot.forEachWriter(action));
  }

  @Override
  public long footprint() {
    long bytes = body.isRead() ? sequence().footprint() : body.unreadFootprint() + hiddenBytes;
    for (Slot slot : loaded) {
      bytes += Footprint.ITEM + slot.footprint();
    }
    if (body.isRead()) {
      for (Item item : body.get().byId().values()) {
        bytes += Footprint.ITEM + item.slot.footprint();
      }
    }
    return Footprint.SEQUENCE + bytes;
  }

  List<Item> shownItems() {
    List<Item> items = new ArrayList<>();
    for (Span span = sequence().start; span != null; span = span.next) {
      for (int i = 0; i < span.visibleLength(); i++) {
        items.add(requireNonNull(body.get().byPosition().get(span.id + i)));
      }
    }
    return items;
  }

  private void add(Item item, Context context) {
    body.get().add(item);
    context.onUndo(() -> body.get().remove(item));
    show(item, item.slot.isVisible(), context);
  }

  private void remove(Item item, Context context) {
    show(item, false, context);
    body.get().remove(item);
    context.onUndo(() -> body.get().add(item));
  }

  private void show(Item item, boolean shown, Context context) {
    if (item.shown != shown) {
      item.shown = shown;
      context.onUndo(() -> item.shown = !shown);
      sequence().setVisible(item.position, 1, shown, context);
    }
  }
}
