package org.blindrelay.merge.edit;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.ExactNumber;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Location;
import org.blindrelay.merge.crdt.ValueType;
import org.jspecify.annotations.Nullable;

/** JSON Patch (RFC 6902), with {@code splice} and {@code increment}, as edits of a transaction. */
final class JsonPatch {
  /** The standard's own operations must ignore keys that they do not know. */
  private static final Map<String, List<String>> OWN_KEYS =
      Map.of(
          "splice", List.of("op", "path", "at", "delete", "insert"),
          "increment", List.of("op", "path", "by"));

  private final Transaction transaction;
  private final Location root;

  JsonPatch(Transaction transaction, Location root) {
    this.transaction = transaction;
    this.root = root;
  }

  void apply(JsonElement patch) {
    if (!(patch instanceof JsonArray steps)) {
      throw new BlindrelayException("a JSON Patch is an array of operations; wrap it in [ ]");
    }
    for (int i = 0; i < steps.size(); i++) {
      try {
        if (!(steps.get(i) instanceof JsonObject step)) {
          throw new BlindrelayException("it must be an object with \"op\" and \"path\"");
        }
        step(step);
      } catch (SnapshotException e) {
        throw e;
      } catch (BlindrelayException e) {
        throw new BlindrelayException(
            "operation " + (i + 1) + " of the patch failed: " + e.getMessage(), e);
      }
    }
  }

  private void step(JsonObject step) {
    String op = string(step, "op");
    String path = string(step, "path");
    checkKeys(step, OWN_KEYS.get(op));
    switch (op) {
      case "add" -> add(path, member(step, "value"));
      case "remove" -> transaction.remove(path);
      case "replace" -> {
        root.require(path);
        transaction.set(path, member(step, "value"));
      }
      case "move" -> move(string(step, "from"), path);
      case "copy" -> add(path, root.require(string(step, "from")).toJson());
      case "test" -> {
        if (!Json.equal(root.require(path).toJson(), member(step, "value"))) {
          throw Pointer.error(path, "does not have the tested value; read the document again");
        }
      }
      case "splice" ->
          transaction.splice(
              path,
              count(step, "at"),
              step.has("delete") ? count(step, "delete") : 0,
              step.has("insert") ? string(step, "insert") : "");
      case "increment" -> transaction.increment(path, number(step, "by"));
      default ->
          throw Pointer.error(
              op, "is unknown; use add, remove, replace, move, copy, test, splice or increment");
    }
  }

  private static void checkKeys(JsonObject step, @Nullable List<String> known) {
    for (String key : step.keySet()) {
      if (known != null && !known.contains(key)) {
        throw Pointer.error(key, "is unknown here; use " + known);
      }
    }
  }

  private void add(String path, JsonElement value) {
    Location list = parentList(path);
    if (list == null) {
      transaction.set(path, value);
    } else {
      transaction.insert(Pointer.parent(path), index(path, list.length()), value);
    }
  }

  private void move(String from, String path) {
    Location source = root.require(from);
    if (path.startsWith(from + "/")) {
      throw Pointer.error(from, "cannot be moved into itself; choose another path");
    }
    if (from.equals(path)) {
      return;
    }
    Location list = parentList(from);
    if (list != null && path.startsWith("/") && Pointer.parent(path).equals(Pointer.parent(from))) {
      int last = list.length() - 1;
      transaction.move(Pointer.parent(from), index(from, last), index(path, last));
    } else {
      JsonElement value = source.toJson();
      transaction.remove(from);
      add(path, value);
    }
  }

  /** The path's parent, which must exist, if that is a list. */
  private @Nullable Location parentList(String path) {
    if (Pointer.tokens(path).isEmpty()) {
      return null;
    }
    Location parent = root.require(Pointer.parent(path));
    return parent.is(ValueType.LIST) ? parent : null;
  }

  private static int index(String path, int end) {
    List<String> tokens = Pointer.tokens(path);
    String token = tokens.get(tokens.size() - 1);
    int index = token.equals("-") ? end : Pointer.index(token);
    if (index < 0) {
      throw Pointer.error(path, "leads into a list, so it must end in an index or in -");
    }
    return index;
  }

  private static JsonElement member(JsonObject step, String name) {
    if (!step.has(name)) {
      throw Pointer.error(name, "is missing; add it");
    }
    return step.get(name);
  }

  private static String string(JsonObject step, String name) {
    if (!Json.isString(member(step, name))) {
      throw Pointer.error(name, "must be a string");
    }
    return step.get(name).getAsString();
  }

  private static BigDecimal number(JsonObject step, String name) {
    if (!Json.isNumber(member(step, name))) {
      throw Pointer.error(name, "must be a number");
    }
    return ExactNumber.parse(step.get(name).getAsString());
  }

  private static int count(JsonObject step, String name) {
    int count = Pointer.index(ExactNumber.format(number(step, name)));
    if (count < 0) {
      throw Pointer.error(name, "must be a whole number from 0 to the string's length");
    }
    return count;
  }
}
