package org.blindrelay.merge.crdt;

import static java.util.Objects.requireNonNull;
import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonElement;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.text.Range;
import org.jspecify.annotations.Nullable;

/**
 * What stands at one map key or list item: the writes that nobody has overwritten, and one map,
 * list, text and counter, which all writers of this path share.
 *
 * <p>A write or removal deletes exactly what it saw, here and below. The last write in the total
 * order decides which value shows. With no write left, whatever content survived shows.
 */
public final class Slot {
  /**
   * A value, and the change that wrote it.
   *
   * @param isMissed whether it was overwritten by a change whose author could not see it. It is
   *     then only a side of a conflict.
   */
  public record Write(int node, Value value, boolean isMissed) {
    public Write(int node, Value value) {
      this(node, value, false);
    }
  }

  /** The containers by the type that they show as, in order of precedence. */
  static final List<ValueType> CONTAINERS =
      List.of(ValueType.MAP, ValueType.LIST, ValueType.TEXT, ValueType.NUMBER);

  private static final int MAP = 0;
  private static final int LIST = 1;
  private static final int TEXT = 2;
  private static final int COUNTER = 3;
  private static final int CONTAINER_COUNT = 4;
  private static final Container[] NO_CONTAINERS = {};

  /** In the total order. Replaced, never modified. */
  private List<Write> writes = Collections.emptyList();

  private @Nullable Container[] containers = NO_CONTAINERS;

  /** Reads a slot that {@code depth} maps and lists enclose. */
  static Slot read(StateReader in, int depth) {
    Json.checkDepth(depth);
    in.count(Footprint.SLOT + Footprint.ITEM / 2);
    Slot slot = new Slot();
    int header = in.root.varint(Integer.MAX_VALUE);
    slot.writes = new ArrayList<>(1);
    for (int i = header >> CONTAINER_COUNT; i > 0; i--) {
      Write write =
          new Write(in.node(in.root), Value.read(in.root), i > 1 && in.root.varint(1) == 1);
      check(write.value().text().length() <= Ids.SEED_LENGTH, "a value is too long");
      check(
          slot.writes.isEmpty() || slot.winner().node() < write.node(), "writes are not in order");
      slot.writes.add(write);
      in.count(Footprint.WRITE);
    }
    for (int index = 0; index < CONTAINER_COUNT; index++) {
      if ((header & 1 << index) != 0) {
        slot.put(
            index,
            switch (index) {
              case MAP -> SharedMap.read(in, depth + 1);
              case LIST -> SharedList.read(in, depth + 1);
              case TEXT -> SharedText.read(in);
              default -> Counter.read(in);
            });
      }
    }
    return slot;
  }

  void write(StateWriter out) {
    int header = writes.size() << CONTAINER_COUNT;
    for (int index = 0; index < containers.length; index++) {
      header |= isEmpty(containers[index]) ? 0 : 1 << index;
    }
    out.root.varint(header);
    for (Write write : writes) {
      write.value().write(out.root.varint(out.numbering.of(write.node())));
      if (write.node() != winner().node()) {
        out.root.varint(write.isMissed() ? 1 : 0);
      }
    }
    for (Container container : containers) {
      if (container != null && !container.isEmpty()) {
        container.write(out, writes);
      }
    }
  }

  /** Applies an operation whose path reaches this slot after {@code steps} steps. */
  public void apply(Operation operation, int steps, Context context) {
    if (steps < operation.path().length) {
      Path next = operation.path().prefix(steps + 1);
      if (next.key != null) {
        map().descend(next.key, operation, steps + 1, context);
      } else {
        list().descend(next.item, operation, steps + 1, context);
      }
    } else if (operation.kind().editsText()) {
      text().apply(operation, this, context);
    } else if (operation.kind().editsList()) {
      list().place(operation, context);
    } else if (!context.held) {
      switch (operation.kind()) {
        case INCREMENT -> counter().apply(operation, context);
        case SET, ATTACH -> overwrite(operation.value(), context);
        case DELETE -> set(operation.value(), context);
        case KEEP -> add(operation.value(), unseenOrStrings(context), context);
        default -> clear(context);
      }
    }
  }

  public void set(Value value, Context context) {
    add(value, unseenWrites(context), context);
    clearContainers(context);
  }

  /** As {@link #set}, but the plain values that its author missed stay. */
  private void overwrite(Value value, Context context) {
    List<Write> kept = new ArrayList<>(writes.size() + 1);
    for (Write write : writes) {
      if (!context.saw(write.node())) {
        kept.add(write);
      } else if (write.value().isPlain() && context.missed(write.node())) {
        kept.add(new Write(write.node(), write.value(), true));
      } else if (context.isTrial() && write.node() != context.node) {
        context.overwritten.add(write.node());
      }
    }
    add(value, kept, context);
    clearContainers(context);
  }

  private void add(Value value, List<Write> kept, Context context) {
    Write write = new Write(context.node, value);
    int found =
        Collections.binarySearch(
            kept, write, (a, b) -> context.history.compare(a.node(), b.node()));
    // Only a false snapshot can hold this very change already.
    kept.add(found >= 0 ? found : -found - 1, write);
    replace(kept, context);
  }

  public void clear(Context context) {
    replace(unseenWrites(context), context);
    clearContainers(context);
  }

  /** Hands the string that this node wrote, if it is still here, over to the shared text. */
  @Nullable String surrender(int node, Context context) {
    for (int i = 0; i < writes.size(); i++) {
      Write write = writes.get(i);
      if (write.node() == node && write.value().type() == ValueType.STRING) {
        List<Write> changed = new ArrayList<>(writes);
        if (writes.subList(i + 1, writes.size()).stream()
            .anyMatch(later -> context.history.saw(later.node(), node))) {
          changed.remove(i); // As that write would have, had it come second.
        } else {
          changed.set(i, new Write(node, Value.mark(ValueType.TEXT)));
        }
        replace(changed, context);
        return write.isMissed() ? null : write.value().text();
      }
    }
    return null;
  }

  public List<Write> writes() {
    return writes;
  }

  /** Whether it shows a text that began as a rival's very string, which all its editors had. */
  public boolean wasTypedFrom(Value rival, History history) {
    return rival.type() == ValueType.STRING
        && type() == ValueType.TEXT
        && text().beganAs(rival, writes, history);
  }

  /** The write that decides the value. There must be one. */
  public Write winner() {
    return writes.get(writes.size() - 1);
  }

  /** The type of the value, or null if there is none. */
  public @Nullable ValueType type() {
    if (!writes.isEmpty()) {
      return winner().value().type();
    }
    for (ValueType type : CONTAINERS) {
      if (visible(type) != null) {
        return type;
      }
    }
    return null;
  }

  /** The container that shows as this type, if it has content. */
  public @Nullable Container visible(ValueType type) {
    Container container = at(CONTAINERS.indexOf(type));
    return container != null && container.isVisible() ? container : null;
  }

  public boolean isVisible() {
    return type() != null;
  }

  boolean isEmpty() {
    boolean empty = writes.isEmpty();
    for (int index = 0; empty && index < containers.length; index++) {
      empty = isEmpty(containers[index]);
    }
    return empty;
  }

  /** The value. The slot must be visible. */
  public JsonElement toJson() {
    return writes.isEmpty()
        ? requireNonNull(visible(requireNonNull(type()))).toJson()
        : toJson(winner().value());
  }

  /** The value that this slot would show if that write were the winner. */
  public JsonElement toJson(Value value) {
    return switch (value.type()) {
      case MAP -> map().toJson();
      case LIST -> list().toJson();
      case TEXT -> text().toJson();
      case NUMBER -> isEmpty(at(COUNTER)) ? value.toJson() : counter().addedTo(value);
      default -> value.toJson();
    };
  }

  public void forEachWriter(IntConsumer action) {
    writes.forEach(write -> action.accept(write.node()));
    for (Container container : containers) {
      if (container != null && container.isVisible()) {
        container.forEachWriter(action);
      }
    }
  }

  long footprint() {
    long bytes = (long) Footprint.SLOT + (containers.length == 0 ? 0 : Footprint.CONTAINERS);
    for (Write write : writes) {
      ValueType type = write.value().type();
      // Reading the value makes the container of an empty one.
      boolean isUnmade =
          (write.value().nests() || type == ValueType.TEXT) && at(CONTAINERS.indexOf(type)) == null;
      bytes += Footprint.WRITE + Footprint.of(write.value().text());
      bytes += isUnmade ? Footprint.SEQUENCE : 0;
    }
    for (Container container : containers) {
      bytes += container == null ? 0 : container.footprint();
    }
    return bytes;
  }

  void forEachNode(IntConsumer action) {
    writes.forEach(write -> action.accept(write.node()));
    for (Container container : containers) {
      if (container != null) {
        container.forEachNode(action);
      }
    }
  }

  boolean hasLostEdits(@Nullable ValueType except) {
    boolean[] found = {false};
    forEachLostEdit(except, editor -> found[0] = true);
    return found[0];
  }

  /** As {@link Container#forEachLostEdit}, for every container but that of one type. */
  public void forEachLostEdit(@Nullable ValueType except, IntConsumer action) {
    for (int index = 0; index < containers.length; index++) {
      Container container = containers[index];
      if (container != null && CONTAINERS.get(index) != except) {
        container.forEachLostEdit(action);
      }
    }
  }

  /**
   * Reports the changes that erased in a text, here or below, while another removed or overwrote
   * it. It leaves out what is inside the map or list of one type.
   */
  public void forEachLostErasure(@Nullable ValueType except, History history, IntConsumer action) {
    if (at(TEXT) instanceof SharedText text) {
      text.forEachLostErasure(writes, history, action);
    }
    if (except != ValueType.MAP && at(MAP) instanceof SharedMap map) {
      map.forEachSlot((key, slot) -> slot.forEachLostErasure(null, history, action));
    }
    if (except != ValueType.LIST && at(LIST) instanceof SharedList list) {
      list.slots().forEach(slot -> slot.forEachLostErasure(null, history, action));
    }
  }

  /**
   * Whether it is one write alone, or one map of nothing but such slots. It then has no conflict.
   */
  public boolean isPlain() {
    if (writes.size() != 1 || containers.length == 0) {
      return writes.size() == 1;
    }
    return type() == ValueType.MAP
        && at(LIST) == null
        && at(TEXT) == null
        && at(COUNTER) == null
        && map().hasOnlyPlainSlots();
  }

  /** Whether its text, shown here or not, has characters or a write. */
  public boolean wasSpliced() {
    return visible(ValueType.TEXT) != null
        || (!isEmpty(at(TEXT))
            && writes.stream().anyMatch(write -> write.value().type() == ValueType.TEXT));
  }

  /** What is in conflict in the text that shows here, or null if nothing is. */
  public @Nullable TextReview review(History history) {
    return type() == ValueType.TEXT ? text().review(writes, history) : null;
  }

  /** The passages of its text that are in conflict, in code points. Some may be empty. */
  public List<Range> disputedRanges(History history) {
    TextReview review = review(history);
    return review == null ? List.of() : review.disputedRanges();
  }

  /** The containers that have content although no write of their type is left. */
  public List<Container> survivors() {
    List<Container> survivors = new ArrayList<>(0);
    for (int index = 0; index < containers.length; index++) {
      ValueType type = CONTAINERS.get(index);
      Container container = containers[index];
      if (container != null
          && writes.stream().noneMatch(write -> write.value().type() == type)
          && container.isVisible()) {
        survivors.add(container);
      }
    }
    return survivors;
  }

  public SharedMap map() {
    return at(MAP) instanceof SharedMap map ? map : put(MAP, new SharedMap());
  }

  public SharedList list() {
    return at(LIST) instanceof SharedList list ? list : put(LIST, new SharedList());
  }

  public SharedText text() {
    return at(TEXT) instanceof SharedText text ? text : put(TEXT, new SharedText());
  }

  /** What each change adds to the number here, by its node. */
  public Map<Integer, BigDecimal> increments() {
    return at(COUNTER) instanceof Counter counter ? counter.byChange() : Collections.emptyMap();
  }

  Counter counter() {
    return at(COUNTER) instanceof Counter counter ? counter : put(COUNTER, new Counter());
  }

  private @Nullable Container at(int index) {
    return containers.length == 0 ? null : containers[index];
  }

  private <T extends Container> T put(int index, T container) {
    if (containers.length == 0) {
      containers = new Container[CONTAINER_COUNT];
    }
    containers[index] = container;
    return container;
  }

  private static boolean isEmpty(@Nullable Container container) {
    return container == null || container.isEmpty();
  }

  private List<Write> unseenWrites(Context context) {
    List<Write> unseen = new ArrayList<>(writes.size() + 1);
    for (Write write : writes) {
      if (!context.saw(write.node())) {
        unseen.add(write);
      }
    }
    return unseen;
  }

  /** Keeping a container clears no text, so it cannot clear what a splice may yet make text. */
  private List<Write> unseenOrStrings(Context context) {
    List<Write> kept = new ArrayList<>(writes);
    kept.removeIf(
        write ->
            context.saw(write.node())
                && (write.value().type() != ValueType.STRING || write.node() == context.node));
    return kept;
  }

  private void replace(List<Write> changed, Context context) {
    List<Write> old = writes;
    writes = changed;
    if (at(TEXT) instanceof SharedText text) {
      text.reviewAgain(context);
    }
    if (context.isTrial()) {
      context.onUndo(() -> writes = old);
    }
  }

  private void clearContainers(Context context) {
    for (Container container : containers) {
      if (container != null) {
        container.clear(context);
      }
    }
  }
}
