package org.blindrelay.merge.crdt;

import com.google.gson.JsonElement;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.jspecify.annotations.Nullable;

/**
 * A value that exists: the document itself, or a visible slot and the path to it. Its texts are as
 * {@link ShownText readers get them}.
 */
public final class Location {
  public final Path path;
  private final SharedMap root;
  private final History history;
  private final @Nullable Slot slot;

  public Location(SharedMap root, History history) {
    this(root, history, Path.ROOT, null);
  }

  private Location(SharedMap root, History history, Path path, @Nullable Slot slot) {
    this.history = history;
    this.root = root;
    this.path = path;
    this.slot = slot;
  }

  public @Nullable Location find(String pointer) {
    List<String> tokens = Pointer.tokens(pointer);
    Location location = this;
    for (int i = 0; i < tokens.size() && location != null; i++) {
      location = location.child(tokens.get(i));
    }
    return location;
  }

  /** Call it on the document itself. */
  public @Nullable Location find(Path place) {
    Location location = this;
    for (int steps = 1; steps <= place.length; steps++) {
      Path step = place.prefix(steps);
      if (!location.is(step.key == null ? ValueType.LIST : ValueType.MAP)) {
        return null;
      }
      Slot child =
          step.key == null ? location.slot().list().slot(step.item) : location.map().get(step.key);
      if (child == null || !child.isVisible()) {
        return null;
      }
      location = new Location(root, history, step, child);
    }
    return location;
  }

  public Location require(String pointer) {
    Location location = find(pointer);
    if (location == null) {
      throw Pointer.error(pointer, "does not exist in the document; check the path, or add it");
    }
    return location;
  }

  public @Nullable Location child(String token) {
    if (is(ValueType.MAP)) {
      Slot child = map().get(token);
      return child == null ? null : new Location(root, history, path.key(token), child);
    }
    int index = is(ValueType.LIST) ? Pointer.index(token) : -1;
    return index >= 0 && index < slot().list().size() ? item(index) : null;
  }

  public Location item(int index) {
    SharedList.Item item = slot().list().itemAt(index);
    return new Location(root, history, path.item(item.id), item.slot);
  }

  public boolean is(ValueType type) {
    return type == (slot == null ? ValueType.MAP : slot.type());
  }

  public SharedMap map() {
    return slot == null ? root : slot.map();
  }

  public Slot slot() {
    if (slot == null) {
      throw new IllegalStateException("the document itself has no slot");
    }
    return slot;
  }

  public JsonElement toJson() {
    return slot == null ? ShownText.read(root, history) : ShownText.read(slot, history);
  }

  /** Null unless it is a text that reads otherwise than it is stored. */
  @Nullable ShownText shown() {
    return is(ValueType.TEXT) ? slot().text().shown(slot().writes(), history) : null;
  }

  /** The ids of a string's characters, by their positions. */
  public IntToLongFunction characterIds() {
    if (is(ValueType.STRING)) {
      return index -> Ids.seed(slot().winner().node()) + index;
    }
    ShownText shown = shown();
    if (shown == null) {
      return slot().text().sequence()::idAt;
    }
    long[] ids = shown.ids();
    return index -> ids[index];
  }

  /** The position of a text's character, or where that was. -1 if it is not known. */
  public int positionOf(long id) {
    ShownText shown = shown();
    Sequence stored = slot().text().sequence();
    return shown != null ? shown.countBefore(id) : stored.contains(id) ? stored.indexOf(id) : -1;
  }

  /** The code points in a string or the items in a list; -1 for any other value. */
  public int length() {
    ShownText shown = shown();
    return shown == null ? storedLength() : shown.characters.cardinality();
  }

  int storedLength() {
    if (is(ValueType.STRING)) {
      String text = slot().winner().value().text();
      return text.codePointCount(0, text.length());
    }
    return is(ValueType.TEXT)
        ? slot().text().length()
        : is(ValueType.LIST) ? slot().list().size() : -1;
  }

  public int length(String pointer) {
    int length = require(pointer).length();
    if (length < 0) {
      throw Pointer.error(pointer, "is neither a string nor a list, so it has no length");
    }
    return length;
  }
}
