package org.blindrelay.merge;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.math.BigDecimal;
import java.util.Optional;
import org.blindrelay.format.BlindrelayException;

/**
 * The edits that make up one change. Places are JSON Pointers, and reads see earlier edits. A call
 * that throws {@link BlindrelayException} has done nothing.
 */
public abstract class Transaction {
  /** Only the library makes them. */
  protected Transaction() {}

  public abstract Optional<JsonElement> get(String pointer);

  /** The number of code points in a string, or of items in a list. */
  public abstract int length(String pointer);

  public abstract boolean isDeleted();

  /** Records the document's name, unless an earlier change has. */
  public abstract void name(String name);

  /** Makes the document equal to this object, writing only what differs, and undeletes it. */
  public abstract void put(JsonObject wanted);

  /** Applies a JSON Patch (RFC 6902), which may also use {@code splice} and {@code increment}. */
  public abstract void patch(JsonElement patch);

  public final void set(String pointer, String value) {
    set(pointer, new JsonPrimitive(value));
  }

  public final void set(String pointer, Number value) {
    set(pointer, new JsonPrimitive(value));
  }

  public final void set(String pointer, boolean value) {
    set(pointer, new JsonPrimitive(value));
  }

  /**
   * Overwrites a map key or an existing list item, which also resolves any conflict there. Missing
   * maps on the way are created. The empty pointer stands for the document, as in {@link #put}.
   */
  public abstract void set(String pointer, JsonElement value);

  /** Removes a map key or a list item. */
  public abstract void remove(String pointer);

  public abstract void insert(String listPointer, int index, JsonElement value);

  /** Moves an item so that it ends up at index {@code to}, keeping concurrent edits to it. */
  public abstract void move(String listPointer, int from, int to);

  /** Edits a string as shared text, counting code points. */
  public abstract void splice(String pointer, int at, int delete, String insert);

  public final void increment(String pointer, long by) {
    increment(pointer, BigDecimal.valueOf(by));
  }

  /** Adds to a number, exactly. Concurrent increments all count. */
  public abstract void increment(String pointer, BigDecimal by);

  public abstract void detach(String name);

  /** Marks the document deleted. It keeps its value, and concurrent edits still merge into that. */
  public abstract void delete();

  public abstract void undelete();
}
