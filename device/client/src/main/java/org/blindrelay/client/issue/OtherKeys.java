package org.blindrelay.client.issue;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.merge.Pointer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of a report that its form lacks, such as a reviewer's note. The seal covers the
 * whole value, so an issued file cannot leave them out.
 */
public final class OtherKeys {
  private final Set<String> found = new LinkedHashSet<>();

  private OtherKeys() {}

  /** As JSON Pointers, with {@code *} for any row. */
  public static List<String> in(JsonObject report, Form form) {
    OtherKeys keys = new OtherKeys();
    keys.search(report, form.fields(), "", Form.KEY);
    return new ArrayList<>(keys.found);
  }

  private void search(
      JsonObject object, List<Field> fields, String pointer, @Nullable String ownKey) {
    for (String key : object.keySet()) {
      String place = Pointer.child(pointer, key);
      Field field = fields.stream().filter(each -> each.key().equals(key)).findAny().orElse(null);
      if (field == null) {
        if (!key.equals(ownKey)) {
          found.add(place);
        }
      } else if (object.get(key) instanceof JsonObject section) {
        search(section, field.fields(), place, null);
      } else if (object.get(key) instanceof JsonArray rows) {
        for (JsonElement row : rows) {
          if (row instanceof JsonObject cells) {
            search(cells, field.fields(), place + "/*", "id");
          }
        }
      }
    }
  }
}
