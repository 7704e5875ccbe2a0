package org.blindrelay.client.forms;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.Form.Kind;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.Pointer;
import org.jspecify.annotations.Nullable;

/** What a report that is started from another begins with. A blank replaces nothing. */
public final class StartingValue {
  private StartingValue() {}

  /** The form's defaults, then what is carried, and then what its caller gave. */
  public static JsonObject of(Form form, JsonObject carried, JsonObject given) {
    JsonObject chosen = overlaid(carried, given.deepCopy(), form.fields(), true);
    return overlaid(defaults(form.fields()), chosen, form.fields(), false);
  }

  /** Shaped like those that the app makes, which an issued file hides. */
  static String rowId(String list, int index) {
    String digits = new Encoder().string(list).varint(index).hash().toString();
    return digits.substring(0, 8) + "-" + digits.substring(8, 12);
  }

  /** What a new report or row starts with. */
  public static JsonObject defaults(List<Field> fields) {
    return defaults(fields, "");
  }

  private static JsonObject defaults(List<Field> fields, String pointer) {
    JsonObject all = new JsonObject();
    for (Field field : fields) {
      String place = Pointer.child(pointer, field.key());
      JsonElement value = field.initial() == null ? null : field.initial().deepCopy();
      if (field.kind() == Kind.SECTION) {
        JsonObject own = value instanceof JsonObject section ? section : new JsonObject();
        value = overlaid(defaults(field.fields(), place), own, field.fields(), false);
      } else if (!field.fields().isEmpty() && value instanceof JsonArray rows) {
        for (int i = 0; i < rows.size(); i++) {
          if (rows.get(i) instanceof JsonObject cells) {
            JsonObject blank = defaults(field.fields(), place);
            blank.addProperty(FilledPlace.ROW_ID, rowId(place, i));
            rows.set(i, overlaid(blank, cells, field.fields(), false));
          }
        }
      }
      if (value != null && (field.initial() != null || !value.equals(new JsonObject()))) {
        all.add(field.key(), value);
      }
    }
    return all;
  }

  /**
   * It may change both. {@code joins} puts rows and photos after those below, not in their place.
   */
  private static JsonObject overlaid(
      JsonObject below, JsonObject above, List<Field> fields, boolean joins) {
    Map<String, Field> byKey = FilledPlace.byKey(fields);
    above
        .asMap()
        .forEach(
            (key, upper) -> below.add(key, overlaid(below.get(key), upper, byKey.get(key), joins)));
    return below;
  }

  private static JsonElement overlaid(
      @Nullable JsonElement below, JsonElement above, @Nullable Field field, boolean joins) {
    if (below == null || field == null) {
      return above;
    } else if (below instanceof JsonObject lower && above instanceof JsonObject upper) {
      return overlaid(lower, upper, field.fields(), joins);
    } else if (joins
        && field.kind() != Kind.CHOICES
        && below instanceof JsonArray lower
        && above instanceof JsonArray upper) {
      return joined(lower, upper, field);
    }
    return FormCheck.isBlank(above) ? below : above;
  }

  /** A row with the id of one below is that row. */
  private static JsonArray joined(JsonArray below, JsonArray above, Field list) {
    Map<JsonElement, JsonElement> known = new HashMap<>();
    below.forEach(item -> known.put(identityOf(item), item));
    known.remove(null);
    for (JsonElement item : above) {
      JsonElement same = known.get(identityOf(item));
      if (same == null) {
        below.add(item);
      } else if (same instanceof JsonObject lower && item instanceof JsonObject upper) {
        var unused = overlaid(lower, upper, list.fields(), true);
      }
    }
    return below;
  }

  private static @Nullable JsonElement identityOf(JsonElement item) {
    return item instanceof JsonObject row ? row.get(FilledPlace.ROW_ID) : item;
  }
}
