package org.blindrelay.client.forms;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.Attachments;
import org.jspecify.annotations.Nullable;

/**
 * One value of a report that is not blank, and what its form says of it.
 *
 * @param place a JSON Pointer, with {@code *} for any row
 * @param field null for a key that the form lacks
 * @param isInternal whether it, or what it lies in, is marked so
 */
public record FilledPlace(
    String place, @Nullable Field field, boolean isInternal, JsonElement value) {
  public static final String ROW_ID = "id";

  /** The keys at a report's top that are no form's. */
  public static final Set<String> OWN_KEYS = Set.of(Form.KEY, Form.SOURCE_KEY);

  /** All but the own keys and the rows' ids. */
  public static List<FilledPlace> allIn(JsonObject report, Form form) {
    List<FilledPlace> found = new ArrayList<>();
    gather(report, byKey(form.fields()), "", false, OWN_KEYS, found);
    return found;
  }

  public static Map<String, Field> byKey(List<Field> fields) {
    Map<String, Field> byKey = new HashMap<>();
    fields.forEach(field -> byKey.put(field.key(), field));
    return byKey;
  }

  private static void gather(
      JsonObject object,
      Map<String, Field> fields,
      String pointer,
      boolean inInternal,
      Set<String> ownKeys,
      List<FilledPlace> found) {
    for (String key : object.keySet()) {
      JsonElement value = object.get(key);
      if (FormCheck.isBlank(value) || (ownKeys.contains(key) && value.isJsonPrimitive())) {
        continue;
      }
      Field field = fields.get(key);
      String place = Pointer.child(pointer, key);
      boolean isInternal = inInternal || (field != null && field.marks().internal());
      Map<String, Field> inner = byKey(field == null ? List.of() : field.fields());
      if (!inner.isEmpty() && value instanceof JsonObject section) {
        gather(section, inner, place, isInternal, Set.of(), found);
      } else if (!inner.isEmpty() && value instanceof JsonArray rows) {
        for (JsonElement row : rows) {
          if (row instanceof JsonObject cells) {
            gather(cells, inner, place + "/*", isInternal, Set.of(ROW_ID), found);
          }
        }
      } else {
        found.add(new FilledPlace(place, field, isInternal, value));
      }
    }
  }

  /** Whether it is meant for the customer. */
  public boolean isPublic() {
    return field != null && !isInternal;
  }

  public boolean isPhotos() {
    return field != null && field.kind() == Form.Kind.PHOTOS;
  }

  /** Each text in a value, as an attachment of that name would be listed. */
  public static Stream<String> namesIn(JsonElement value) {
    if (value instanceof JsonObject object) {
      return object.asMap().values().stream().flatMap(FilledPlace::namesIn);
    } else if (value instanceof JsonArray list) {
      return list.asList().stream().flatMap(FilledPlace::namesIn);
    }
    return value instanceof JsonPrimitive text && text.isString()
        ? Stream.of(Attachments.listed(text.getAsString()))
        : Stream.empty();
  }
}
