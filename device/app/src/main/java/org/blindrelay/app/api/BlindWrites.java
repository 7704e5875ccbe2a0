package org.blindrelay.app.api;

import static java.util.stream.Collectors.toList;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.app.http.HttpError;
import org.blindrelay.app.http.HttpError.Code;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.Transaction;

/**
 * Refuses a write whose effect depends on a version that it does not name. A colleague's edit may
 * have arrived since the caller's read, and would be reverted, or have moved the place.
 */
final class BlindWrites {
  /** As {@code seen}, it stands for whatever is there. */
  static final String LATEST = "latest";

  private BlindWrites() {}

  static boolean isLatest(JsonElement seen) {
    return seen.equals(new JsonPrimitive(LATEST));
  }

  static HttpError refusal(String why, String heads, String latest) {
    return new HttpError(
        Code.REFUSED,
        String.format(
            "%s, so say which version this write is for: add %s with the heads that were read, or %s for whatever is there now",
            why, heads, latest));
  }

  /** A step to run before the patch. What is malformed is left for the patch to refuse. */
  static Consumer<Transaction> refusingPositions(JsonElement patch) {
    return before -> {
      List<JsonObject> steps =
          (patch instanceof JsonArray array ? array.asList() : List.<JsonElement>of())
              .stream()
                  .filter(
                      step ->
                          step instanceof JsonObject object && !text(object, "op").equals("test"))
                  .map(JsonElement::getAsJsonObject)
                  .filter(BlindWrites::mayNamePosition)
                  .collect(toList());
      JsonElement value = steps.isEmpty() ? null : before.get("").orElse(null);
      if (value == null || value.equals(new JsonObject())) {
        return;
      }
      boolean movesValues = patch.getAsJsonArray().asList().stream().anyMatch(BlindWrites::hasFrom);
      for (JsonObject step : steps) {
        String path = text(step, "path");
        if (path.isEmpty()
            || namesPosition(value, path, text(step, "op").equals("splice"), movesValues)
            || namesPosition(value, text(step, "from"), false, movesValues)) {
          throw refusal(
              path.isEmpty()
                  ? "the patch replaces the document"
                  : "the patch goes by position at " + path,
              "\"seen\"",
              "\"seen\": \"latest\"");
        }
      }
    };
  }

  /** Spares most patches a copy of the value. */
  private static boolean mayNamePosition(JsonObject step) {
    String path = text(step, "path");
    return Json.isString(step.get("path"))
        && (path.isEmpty()
            || text(step, "op").equals("splice")
            || (path + text(step, "from")).matches("(?s).*/\\d.*"));
  }

  /**
   * A list or text that the patch writes anew has no positions that could have moved. One that it
   * moves or copies has, wherever it is put.
   */
  private static boolean namesPosition(
      JsonElement root, String pointer, boolean splices, boolean movesValues) {
    if (!pointer.startsWith("/")) {
      return false;
    }
    JsonElement at = root;
    for (String token : Pointer.tokens(pointer)) {
      if (Pointer.index(token) >= 0 && (at instanceof JsonArray || movesValues)) {
        return true;
      }
      at = at instanceof JsonObject object ? object.get(token) : null;
    }
    return splices && (at != null || movesValues);
  }

  private static boolean hasFrom(JsonElement step) {
    return step instanceof JsonObject object && object.has("from");
  }

  private static String text(JsonObject step, String key) {
    return Json.isString(step.get(key)) ? step.get(key).getAsString() : "";
  }
}
