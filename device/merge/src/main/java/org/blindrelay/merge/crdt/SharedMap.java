package org.blindrelay.merge.crdt;

import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.blindrelay.merge.Footprint;
import org.jspecify.annotations.Nullable;

/** Slots by key. A slot that holds nothing is dropped at once, so removed keys cost nothing. */
public final class SharedMap implements Container {
  private final Map<String, Slot> slots = new HashMap<>();

  /** The keys by the changes that wrote in them, once many have outlived an overwrite. */
  private @Nullable Chains<String> survivors;

  static SharedMap read(StateReader in, int depth) {
    in.count(Footprint.MAP);
    SharedMap map = new SharedMap();
    for (int i = in.root.count(); i > 0; i--) {
      check(map.slots.put(in.root.string(), Slot.read(in, depth)) == null, "a key appears twice");
    }
    return map;
  }

  @Override
  public void write(StateWriter out, List<Slot.Write> writes) {
    out.root.varint(slots.size());
    for (Map.Entry<String, Slot> entry : sortedEntries()) {
      out.root.string(entry.getKey());
      entry.getValue().write(out);
    }
  }

  /** The slot, if it has a value. */
  public @Nullable Slot get(String key) {
    Slot slot = slots.get(key);
    return slot != null && slot.isVisible() ? slot : null;
  }

  /** The slot, with a value or not. */
  public @Nullable Slot slot(String key) {
    return slots.get(key);
  }

  /** The slots that have a value, by key. */
  public List<Map.Entry<String, Slot>> entries() {
    List<Map.Entry<String, Slot>> entries = sortedEntries();
    entries.removeIf(entry -> !entry.getValue().isVisible());
    return entries;
  }

  /** Applies an operation whose path has this key at step {@code steps}. */
  void descend(String key, Operation operation, int steps, Context context) {
    Slot slot = slots.get(key);
    if (slot == null) {
      slot = new Slot();
      slots.put(key, slot);
      context.onUndo(() -> slots.remove(key));
    }
    slot.apply(operation, steps, context);
    dropIfEmpty(key, slot, context);
    if (survivors != null && !context.isTrial()) {
      survivors = survivors.addUnlessDoubled(key, context.node);
    }
  }

  @Override
  public void clear(Context context) {
    for (String key :
        survivors == null || context.isTrial()
            ? new ArrayList<>(slots.keySet())
            : survivors.removeSeen(context)) {
      Slot slot = slots.get(key);
      if (slot != null) {
        slot.clear(context);
        dropIfEmpty(key, slot, context);
      }
    }
    if (survivors == null && slots.size() > Chains.WORTHWHILE && !context.isTrial()) {
      survivors =
          new Chains<>(
              context.history,
              add -> slots.forEach((key, slot) -> slot.forEachNode(node -> add.accept(key, node))));
    }
  }

  @Override
  public JsonObject toJson() {
    JsonObject object = new JsonObject();
    entries().forEach(entry -> object.add(entry.getKey(), entry.getValue().toJson()));
    return object;
  }

  @Override
  public boolean isVisible() {
    return slots.values().stream().anyMatch(Slot::isVisible);
  }

  @Override
  public boolean isEmpty() {
    return slots.isEmpty();
  }

  @Override
  public void forEachWriter(IntConsumer action) {
    slots.values().forEach(slot -> slot.forEachWriter(action));
  }

  @Override
  public long footprint() {
    long bytes = Footprint.MAP + (survivors == null ? 0 : survivors.footprint());
    for (Map.Entry<String, Slot> entry : slots.entrySet()) {
      bytes += Footprint.ENTRY + Footprint.of(entry.getKey()) + entry.getValue().footprint();
    }
    return bytes;
  }

  @Override
  public void forEachNode(IntConsumer action) {
    slots.values().forEach(slot -> slot.forEachNode(action));
  }

  @Override
  public void forEachLostEdit(IntConsumer action) {
    slots.values().forEach(slot -> slot.forEachLostEdit(null, action));
  }

  /** Visits the slots by key, with those that show nothing. */
  public void forEachSlot(BiConsumer<String, Slot> action) {
    sortedEntries().forEach(entry -> action.accept(entry.getKey(), entry.getValue()));
  }

  boolean hasOnlyPlainSlots() {
    for (Slot slot : slots.values()) {
      if (!slot.isPlain()) {
        return false;
      }
    }
    return true;
  }

  private List<Map.Entry<String, Slot>> sortedEntries() {
    List<Map.Entry<String, Slot>> entries = new ArrayList<>(slots.entrySet());
    entries.sort(Map.Entry.comparingByKey());
    return entries;
  }

  private void dropIfEmpty(String key, Slot slot, Context context) {
    if (slot.isEmpty()) {
      slots.remove(key);
      context.onUndo(() -> slots.put(key, slot));
    }
  }
}
