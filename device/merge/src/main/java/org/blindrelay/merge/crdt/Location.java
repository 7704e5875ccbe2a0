package org.blindrelay.merge.crdt;

import com.google.gson.JsonElement;
import java.util.List;
import org.blindrelay.merge.Pointer;
import org.jspecify.annotations.Nullable;

/** A value that exists: the document itself, or a visible slot and the path to it. */
public final class Location {
  public final Path path;
  private final SharedMap root;
  private final @Nullable Slot slot;

  public Location(SharedMap root) {
    this(root, Path.ROOT, null);
  }

  private Location(SharedMap root, Path path, @Nullable Slot slot) {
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
      return child == null ? null : new Location(root, path.key(token), child);
    }
    int index = is(ValueType.LIST) ? Pointer.index(token) : -1;
    return index >= 0 && index < slot().list().size() ? item(index) : null;
  }

  public Location item(int index) {
    SharedList.Item item = slot().list().itemAt(index);
    return new Location(root, path.item(item.id), item.slot);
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
    return slot == null ? root.toJson() : slot.toJson();
  }

  /** The code points in a string or the items in a list; -1 for any other value. */
  public int length() {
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
