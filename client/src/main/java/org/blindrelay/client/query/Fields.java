package org.blindrelay.client.query;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.Index;
import org.blindrelay.merge.Pointer;

/** Finds the values that an index takes from a document. */
public final class Fields {
  private static final String EVERY_ITEM = "*";

  private Fields() {}

  /** Refuses text that is no JSON Pointer. */
  public static void check(String pointer) {
    Pointer.tokens(pointer);
  }

  /** A status as the built-in index has it. */
  public static String valueOf(DocumentStatus status) {
    return status.name().toLowerCase(Locale.ROOT);
  }

  /** Visits the scalars. Lists are opened, and for a text index so are objects. */
  static void visit(Index index, JsonObject document, Consumer<JsonElement> visitor) {
    for (String pointer : index.pointers()) {
      follow(
          Pointer.tokens(pointer),
          document,
          found -> open(found, index.kind() == Index.Kind.TEXT, visitor));
    }
  }

  private static void follow(List<String> path, JsonElement value, Consumer<JsonElement> found) {
    if (path.isEmpty()) {
      found.accept(value);
      return;
    }
    String step = path.get(0);
    List<String> rest = path.subList(1, path.size());
    if (value instanceof JsonObject object && object.has(step)) {
      follow(rest, object.get(step), found);
    } else if (value instanceof JsonArray list) {
      int item = Pointer.index(step);
      if (step.equals(EVERY_ITEM)) {
        list.forEach(each -> follow(rest, each, found));
      } else if (item >= 0 && item < list.size()) {
        follow(rest, list.get(item), found);
      }
    }
  }

  private static void open(JsonElement value, boolean objects, Consumer<JsonElement> visitor) {
    if (value instanceof JsonArray list) {
      list.forEach(each -> open(each, objects, visitor));
    } else if (!(value instanceof JsonObject object)) {
      visitor.accept(value);
    } else if (objects) {
      object.asMap().values().forEach(each -> open(each, true, visitor));
    }
  }
}
