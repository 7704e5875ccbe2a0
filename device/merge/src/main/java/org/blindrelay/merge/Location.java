package org.blindrelay.merge;

import com.google.gson.JsonElement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value that exists: the document itself, or a visible slot and the path to it. */
final class Location {
  final Path path;
  private final SharedMap root;
  private final @Nullable Slot slot;

  Location(SharedMap root) {
    this(root, Path.ROOT, null);
  }

  private Location(SharedMap root, Path path, @Nullable Slot slot) {
    this.root = root;
    this.path = path;
    this.slot = slot;
  }

  @Nullable Location find(String pointer) {
    List<String> tokens = Pointer.tokens(pointer);
    Location location = this;
    for (int i = 0; i < tokens.size() && location != null; i++) {
      location = location.child(tokens.get(i));
    }
    return location;
  }

  Location require(String pointer) {
    Location location = find(pointer);
    if (location == null) {
      throw Pointer.error(pointer, "does not exist in the document; check the path, or add it");
    }
    return location;
  }

  @Nullable Location child(String token) {
    if (is(ValueType.MAP)) {
      Slot child = map().get(token);
      return child == null ? null : new Location(root, path.key(token), child);
    }
    int index = is(ValueType.LIST) ? Pointer.index(token) : -1;
    return index >= 0 && index < slot().list().size() ? item(index) : null;
  }

  Location item(int index) {
    SharedList.Item item = slot().list().itemAt(index);
    return new Location(root, path.item(item.id), item.slot);
  }

  boolean is(ValueType type) {
    return type == (slot == null ? ValueType.MAP : slot.type());
  }

  SharedMap map() {
    return slot == null ? root : slot.map();
  }

  Slot slot() {
    if (slot == null) {
      throw new IllegalStateException("the document itself has no slot");
    }
    return slot;
  }

  JsonElement toJson() {
    return slot == null ? root.toJson() : slot.toJson();
  }

  /** The code points in a string or the items in a list; -1 for any other value. */
  int length() {
    if (is(ValueType.STRING)) {
      String text = slot().winner().value().text();
      return text.codePointCount(0, text.length());
    }
    return is(ValueType.TEXT)
        ? slot().text().length()
        : is(ValueType.LIST) ? slot().list().size() : -1;
  }

  int length(String pointer) {
    int length = require(pointer).length();
    if (length < 0) {
      throw Pointer.error(pointer, "is neither a string nor a list, so it has no length");
    }
    return length;
  }
}
