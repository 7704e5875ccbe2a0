package org.blindrelay.client.query;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.blindrelay.client.Index;
import org.blindrelay.merge.Pointer;

/** Finds the values that an index takes from a document. */
public final class Fields {
  private static final String EVERY_ITEM = "*";
  private static final String WITHOUT_NAME = "-" + Index.NAME;

  private Fields() {}

  /** Refuses text that is no JSON Pointer. */
  public static void check(String pointer, Index.Kind kind) {
    if (kind != Index.Kind.TEXT || !pointer.equals(WITHOUT_NAME)) {
      Pointer.tokens(
          kind == Index.Kind.TEXT && isLeftOut(pointer) ? pointer.substring(1) : pointer);
    }
  }

  static boolean takesName(Index index) {
    return !index.pointers().contains(WITHOUT_NAME);
  }

  private static boolean isLeftOut(String pointer) {
    return pointer.startsWith("-/");
  }

  /** A status as the built-in index has it. */
  public static String valueOf(Enum<?> status) {
    return status.name().toLowerCase(Locale.ROOT);
  }

  /** Visits the scalars. Lists are opened, and for a text index so are objects. */
  static void visit(Index index, JsonObject document, Consumer<JsonElement> visitor) {
    JsonElement kept = document;
    for (String pointer : index.pointers()) {
      kept = isLeftOut(pointer) ? without(Pointer.tokens(pointer.substring(1)), kept) : kept;
    }
    for (String pointer : index.pointers()) {
      if (!pointer.startsWith("-")) {
        follow(
            Pointer.tokens(pointer),
            kept,
            found -> open(found, index.kind() == Index.Kind.TEXT, visitor));
      }
    }
  }

  /** A copy with null at a path. It shares all the rest. */
  private static JsonElement without(List<String> path, JsonElement value) {
    if (path.isEmpty()) {
      return JsonNull.INSTANCE;
    }
    String step = path.get(0);
    List<String> rest = path.subList(1, path.size());
    if (value instanceof JsonObject object && object.has(step)) {
      JsonObject copy = new JsonObject();
      copy.asMap().putAll(object.asMap());
      copy.add(step, without(rest, object.get(step)));
      return copy;
    } else if (value instanceof JsonArray list) {
      JsonArray copy = new JsonArray(list.size());
      for (JsonElement each : list) {
        boolean isMeant = step.equals(EVERY_ITEM) || Pointer.index(step) == copy.size();
        copy.add(isMeant ? without(rest, each) : each);
      }
      return copy;
    }
    return value;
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
