package org.blindrelay.merge.crdt;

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
import java.util.function.ObjIntConsumer;
import org.blindrelay.format.Decoder;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.snapshot.Lazy;
import org.jspecify.annotations.Nullable;

/**
 * A slot's list. An item keeps its id and its slot for life; a move only gives it a new position in
 * the {@link Sequence}, and the latest move wins. A removed item is forgotten, so its removal wins
 * over concurrent edits and moves; only who made those edits is kept, for the conflict. A position
 * is visible exactly while an item with a visible slot stands there.
 */
public final class SharedList implements Container {
  /** One entry of the list. */
  public static final class Item {
    public final long id;
    public final Slot slot;
    public final long position;
    private boolean shown;
    private Editors editors = Editors.NONE;
    Guesses guesses = Guesses.NONE;
    public Origin origin = Origin.NONE;

    /** The hash of its {@link Row#likeness}, or 0 if that has not been worked out since an edit. */
    int likenessHash;

    private Item(long id, long position, Slot slot, boolean shown) {
      this.id = id;
      this.position = position;
      this.slot = slot;
      this.shown = shown;
    }

    /** For comparing rows: the item with its origin {@link Origin#withoutOverwrites}. */
    Item withoutOverwrites() {
      Origin first = origin.withoutOverwrites();
      return first.equals(origin) ? this : copy(position, first);
    }

    private Item copy(long newPosition, Origin newOrigin) {
      Item copy = new Item(id, newPosition, slot, false);
      copy.editors = editors;
      copy.guesses = guesses;
      copy.origin = newOrigin;
      return copy;
    }

    public boolean isUnedited() {
      return editors.isEmpty();
    }

    /** Whether one of its last edits is concurrent with that change. */
    boolean wasEditedApartFrom(int change, History history) {
      return editors.anyMatch(edit -> !history.saw(edit, change) && !history.saw(change, edit));
    }
  }

  private record Body(Sequence sequence, Map<Long, Item> byId, Map<Long, Item> byPosition) {
    Body(Sequence sequence) {
      this(sequence, new HashMap<>(), new HashMap<>());
    }

    /**
     * Mixes an id one to one. {@link Long#hashCode} would XOR its two halves, which are both small.
     */
    private static Long key(long id) {
      return id * 0x9e3779b97f4a7c15L;
    }

    @Nullable Item withId(long id) {
      return byId.get(key(id));
    }

    @Nullable Item at(long position) {
      return byPosition.get(key(position));
    }

    void add(Item item) {
      byId.put(key(item.id), item);
      byPosition.put(key(item.position), item);
    }

    void remove(Item item) {
      byId.remove(key(item.id));
      byPosition.remove(key(item.position));
    }
  }

  private Lazy<Body> body = Lazy.of(new Body(new Sequence()));

  /** The visible slots, for as long as the body is unread. */
  private final List<Slot> loaded = new ArrayList<>();

  /** Whether one of those is in {@link Doubts}. */
  private boolean loadedDoubts;

  /** What the other slots take meanwhile. */
  private long hiddenBytes;

  /** By the id of a removed item, the edits inside it that none of its removals saw. */
  private Map<Long, Editors> lostEdits = Map.of();

  /** The ids by the changes that made or edited them, once many have outlived an overwrite. */
  private @Nullable Chains<Long> survivors;

  static SharedList read(StateReader in, int depth) {
    SharedList list = new SharedList();
    List<Slot> hidden = new ArrayList<>();
    for (int i = in.root.count(); i > 0; i--) {
      Slot slot = Slot.read(in, depth);
      (slot.isVisible() ? list.loaded : hidden).add(slot);
    }
    hidden.forEach(slot -> list.hiddenBytes += Footprint.ITEM + slot.footprint());
    for (int i = in.root.count(); i > 0; i--) {
      in.count(Footprint.ITEM);
      list.putLostEdits(in.id(in.root), Editors.read(in.root, in));
    }
    list.loadedDoubts = in.root.varint(1) == 1;
    list.body = in.detail(detail -> list.readBody(detail, in, hidden));
    return list;
  }

  private Body readBody(Decoder detail, StateReader in, List<Slot> hidden) {
    Body parts = new Body(SequenceCodec.read(detail, in.nodes, loaded.size()));
    for (int i = 0; i < loaded.size(); i++) {
      long position = parts.sequence().idAt(i);
      long id = detail.varint(1) == 0 ? position : in.id(detail);
      Item item = new Item(id, position, loaded.get(i), true);
      item.editors = Editors.read(detail, in);
      item.guesses = Guesses.read(detail, in);
      item.origin = Origin.read(detail, in);
      parts.add(item);
    }
    for (Slot slot : hidden) {
      Item item = new Item(in.id(detail), in.id(detail), slot, false);
      item.editors = Editors.read(detail, in);
      item.guesses = Guesses.read(detail, in);
      item.origin = Origin.read(detail, in);
      check(parts.sequence().contains(item.position), "a list item has no position");
      parts.add(item);
    }
    int count = loaded.size() + hidden.size();
    check(parts.byId().size() == count && parts.byPosition().size() == count, "list items clash");
    loaded.clear();
    return parts;
  }

  @Override
  public void write(StateWriter out, List<Slot.Write> writes) {
    List<Item> items = shownItems();
    body.get().byId().values().stream()
        .filter(item -> !item.shown)
        .sorted(Comparator.comparingLong(item -> out.renumber(item.id)))
        .forEachOrdered(items::add);
    out.root.varint(items.size());
    items.forEach(item -> item.slot.write(out));
    out.root.varint(lostEdits.size());
    lostEdits.entrySet().stream()
        .sorted(Comparator.comparingLong(lost -> out.renumber(lost.getKey())))
        .forEachOrdered(
            lost -> {
              out.id(out.root, lost.getKey());
              lost.getValue().write(out.root, out.numbering);
            });
    out.root.varint(doubts(out.history).isEmpty() ? 0 : 1);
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
            item.editors.write(detail, out.numbering);
            item.guesses.write(detail, out.numbering);
            item.origin.write(detail, out);
          }
        });
  }

  public Sequence sequence() {
    return body.get().sequence();
  }

  public int size() {
    return body.isRead() ? sequence().visibleLength() : loaded.size();
  }

  public Item itemAt(int index) {
    return requireNonNull(body.get().at(sequence().idAt(index)));
  }

  /** The index of an item that shows. */
  public int indexOf(long id) {
    return sequence().indexOf(requireNonNull(body.get().withId(id)).position);
  }

  /** The slot of an item that has not been removed, with a value or not. */
  public @Nullable Slot slot(long id) {
    Item item = body.get().withId(id);
    return item == null ? null : item.slot;
  }

  /** The visible slots in order. */
  public List<Slot> slots() {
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
    if (context.isDoomed) {
      return;
    }
    if (operation.kind() == Kind.INSERT) {
      Slot slot = new Slot();
      if (!context.held) {
        slot.set(operation.value(), context);
      }
      Item item = new Item(position, position, slot, false);
      item.origin = context.origin;
      add(item, context);
      noteForOverwrites(position, context);
      return;
    }
    Item item = body.get().withId(operation.subject());
    if (item != null && !context.held && context.isAfter(Ids.node(item.position))) {
      remove(item, context);
      add(item.copy(position, item.origin), context);
    }
  }

  /** Applies an operation whose path leads through one of these items at step {@code steps}. */
  void descend(long id, Operation operation, int steps, Context context) {
    if (operation.kind() == Kind.REMOVE && steps == operation.path().length) {
      if (!context.held) {
        forget(id, context);
      }
      return;
    }
    Item item = body.get().withId(id);
    if (item != null) {
      item.likenessHash = 0;
      context.onUndo(() -> item.likenessHash = 0);
      item.slot.apply(operation, steps, context);
      show(item, item.slot.isVisible(), context);
    }
    if (context.held || context.node == Ids.node(id)) {
      if (item != null && !context.held && operation.path().length == steps + 1) {
        Lineage lineage = Lineage.markedBy(operation);
        if (lineage != null) {
          item.origin = item.origin.with(lineage);
        } else if (GuessMark.is(operation)) {
          item.origin = item.origin.guessed();
        }
      }
      return;
    }
    if (item != null) {
      Editors old = item.editors;
      Guesses guesses = item.guesses;
      Origin origin = item.origin;
      if (operation.kind() == Kind.SET && operation.path().length == steps) {
        item.origin = origin.overwritten();
      }
      item.editors = old.with(context);
      item.guesses = guesses.with(operation, steps, old, context);
      context.onUndo(
          () -> {
            item.editors = old;
            item.guesses = guesses;
            item.origin = origin;
          });
    } else if (sequence().contains(id) && id != Ids.START) {
      setLostEdits(id, lostEdits.getOrDefault(id, Editors.NONE).with(context), context);
    }
    noteForOverwrites(id, context);
  }

  @Override
  public void clear(Context context) {
    for (long id : survivors == null || context.isTrial() ? ids() : survivors.removeSeen(context)) {
      if (context.saw(Ids.node(id))) {
        forget(id, context);
      }
    }
    int left = body.get().byId().size() + lostEdits.size();
    if (survivors == null && left > Chains.WORTHWHILE && !context.isTrial()) {
      survivors = new Chains<>(context.history, this::forEachIdAndNode);
    }
  }

  /**
   * Removes an item, or removes it again, and keeps the edits to it that this change did not see.
   */
  private void forget(long id, Context context) {
    setLostEdits(id, editorsOf(id).unseenBy(context), context);
    Item item = body.get().withId(id);
    if (item != null) {
      remove(item, context);
    }
  }

  /** Those of the items, and of the removed ones with lost edits. */
  private List<Long> ids() {
    List<Long> ids = new ArrayList<>();
    body.get().byId().values().forEach(item -> ids.add(item.id));
    ids.addAll(lostEdits.keySet());
    return ids;
  }

  private Editors editorsOf(long id) {
    Item item = body.get().withId(id);
    return item != null ? item.editors : lostEdits.getOrDefault(id, Editors.NONE);
  }

  private void forEachIdAndNode(ObjIntConsumer<Long> action) {
    for (Long id : ids()) {
      action.accept(id, Ids.node(id));
      editorsOf(id).forEach(node -> action.accept(id, node));
    }
  }

  private void noteForOverwrites(long id, Context context) {
    if (survivors != null && !context.isTrial()) {
      survivors = survivors.addUnlessDoubled(id, context.node);
    }
  }

  private void setLostEdits(long id, Editors editors, Context context) {
    Editors old = lostEdits.getOrDefault(id, Editors.NONE);
    if (!old.isEmpty() || !editors.isEmpty()) {
      putLostEdits(id, editors);
      context.onUndo(() -> putLostEdits(id, old));
    }
  }

  private void putLostEdits(long id, Editors editors) {
    lostEdits = lostEdits.isEmpty() ? new HashMap<>() : lostEdits;
    lostEdits.compute(id, (key, old) -> editors.isEmpty() ? null : editors);
  }

  public Doubts doubts(History history) {
    return Doubts.among(body.isRead() || loadedDoubts ? shownItems() : List.of(), history);
  }

  /** The ids of the removed items that have some, in the same order on every device. */
  public List<Long> lostEditsInOrder(History history) {
    List<Long> gone = new ArrayList<>(lostEdits.keySet());
    gone.sort(Ids.order(history));
    return gone;
  }

  public Map<Long, Editors> lostEdits() {
    return lostEdits;
  }

  @Override
  public void forEachLostEdit(IntConsumer action) {
    lostEdits.values().forEach(editors -> editors.forEach(action));
    slots().forEach(slot -> slot.forEachLostEdit(null, action));
  }

  @Override
  public void forEachNode(IntConsumer action) {
    forEachIdAndNode((id, node) -> action.accept(node));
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
        bytes +=
            Footprint.ITEM
                + item.slot.footprint()
                + item.editors.footprint()
                + item.guesses.footprint()
                + item.origin.footprint();
      }
    }
    for (Editors editors : lostEdits.values()) {
      bytes += Footprint.ITEM + editors.footprint();
    }
    return Footprint.SEQUENCE + bytes + (survivors == null ? 0 : survivors.footprint());
  }

  public List<Item> shownItems() {
    List<Item> items = new ArrayList<>();
    for (Span span = sequence().start; span != null; span = span.next) {
      for (int i = 0; i < span.visibleLength(); i++) {
        items.add(requireNonNull(body.get().at(span.id + i)));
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
