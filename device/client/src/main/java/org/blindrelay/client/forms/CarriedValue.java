package org.blindrelay.client.forms;

import static java.util.stream.Collectors.toList;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.client.Form.Kind;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.Attachments;

/** What a form carries over from an earlier report. Blanks are left out. */
public final class CarriedValue {
  public final JsonObject value;

  /** The attachments that it names. */
  public final Set<String> photos = new LinkedHashSet<>();

  /** Each of its values, as a JSON Pointer into the earlier report. */
  private final Set<String> taken = new LinkedHashSet<>();

  /** The places at and under which it takes nothing on purpose. */
  private final Set<String> declined = new HashSet<>();

  public CarriedValue(JsonObject earlier, Form form) {
    value = take(earlier, form.fields(), "", false);
  }

  public static boolean isMarkedIn(Form form) {
    return FormParser.all(form.fields()).anyMatch(field -> field.marks().carry() == Form.Carry.YES);
  }

  /** The places that another form takes, and for which this one has no field of that shape. */
  public List<String> lackingFrom(CarriedValue other) {
    return other.taken.stream()
        .filter(place -> !taken.contains(place) && !declines(place))
        .collect(toList());
  }

  private boolean declines(String place) {
    return !place.isEmpty()
        && (declined.contains(place) || declines(place.substring(0, place.lastIndexOf('/'))));
  }

  private JsonObject take(JsonObject earlier, List<Field> fields, String pointer, boolean above) {
    JsonObject copy = new JsonObject();
    for (Field field : fields) {
      JsonElement given = earlier.get(field.key());
      if (!FormCheck.isBlank(given)) {
        Form.Carry own = field.marks().carry();
        boolean carries = own == Form.Carry.AS_ABOVE ? above : own == Form.Carry.YES;
        JsonElement kept = take(given, field, Pointer.child(pointer, field.key()), carries);
        if (!FormCheck.isBlank(kept)) {
          copy.add(field.key(), kept);
        }
      }
    }
    return copy;
  }

  private JsonElement take(JsonElement given, Field field, String place, boolean carries) {
    if (field.kind() == Kind.SECTION) {
      return members(given, field, place, carries);
    } else if (!field.fields().isEmpty()) {
      return given instanceof JsonArray rows
          ? rows(rows, field, place, carries)
          : JsonNull.INSTANCE;
    } else if (!carries) {
      declined.add(place);
      return JsonNull.INSTANCE;
    }
    if (field.kind() == Kind.PHOTOS && given instanceof JsonArray names) {
      names.asList().stream()
          .filter(JsonElement::isJsonPrimitive)
          .forEach(name -> photos.add(Attachments.listed(name.getAsString())));
    }
    taken.add(place);
    return given.deepCopy();
  }

  private JsonArray rows(JsonArray rows, Field list, String place, boolean carries) {
    JsonArray copy = new JsonArray();
    for (int i = 0; i < rows.size(); i++) {
      JsonObject cells = members(rows.get(i), list, place + "/" + i, carries);
      if (!cells.isEmpty()) {
        JsonObject row = new JsonObject();
        Optional.ofNullable(rows.get(i).getAsJsonObject().get("id"))
            .ifPresent(id -> row.add("id", id));
        row.asMap().putAll(cells.asMap());
        copy.add(row);
      }
    }
    return copy;
  }

  private JsonObject members(JsonElement given, Field field, String place, boolean carries) {
    if (!(given instanceof JsonObject object)) {
      return new JsonObject();
    }
    String unless = field.marks().unless();
    if (!unless.isEmpty() && new JsonPrimitive(true).equals(object.get(unless))) {
      declined.add(place);
      return new JsonObject();
    }
    return take(object, field.fields(), place, carries);
  }

  /** A copy of a new report with this in it. */
  public JsonObject over(JsonObject start) {
    return overlaid(start, value);
  }

  private static JsonObject overlaid(JsonObject below, JsonObject above) {
    JsonObject both = below.deepCopy();
    above
        .asMap()
        .forEach(
            (key, each) ->
                both.add(
                    key,
                    each instanceof JsonObject upper && both.get(key) instanceof JsonObject lower
                        ? overlaid(lower, upper)
                        : each));
    return both;
  }
}
