package org.blindrelay.client.csv;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.List;
import java.util.Optional;
import org.blindrelay.client.Form;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Pointer;

/**
 * A list of objects in a document's value.
 *
 * @param columns none unless the document's form has this list
 */
record Table(JsonArray rows, List<Form.Field> columns) {
  /** Finds it, or adds an empty one to the value. */
  static Table at(JsonObject value, String pointer, Optional<Form> form) {
    List<String> path = Pointer.tokens(pointer);
    List<Form.Field> fields = form.map(Form::fields).orElse(List.of());
    JsonElement found = value;
    for (int i = 0; i < path.size(); i++) {
      String step = path.get(i);
      FormatException.check(found.isJsonObject(), pointer + " must lead through objects only");
      JsonElement empty = i == path.size() - 1 ? new JsonArray() : new JsonObject();
      found = found.getAsJsonObject().asMap().computeIfAbsent(step, unused -> empty);
      fields =
          fields.stream()
              .filter(
                  field ->
                      field.key().equals(step)
                          && (field.kind() == Form.Kind.SECTION) == empty.isJsonObject())
              .findFirst()
              .map(Form.Field::fields)
              .orElse(List.of());
    }
    FormatException.check(
        found.isJsonArray()
            && found.getAsJsonArray().asList().stream().allMatch(JsonElement::isJsonObject),
        "'" + pointer + "' is not a list of objects");
    FormatException.check(
        !form.isPresent() || !fields.isEmpty(), "the document's form has no table at " + pointer);
    return new Table(found.getAsJsonArray(), fields);
  }
}
