package org.blindrelay.client.forms;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.Form;
import org.blindrelay.client.Form.Field;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys and marks of a schema that are no field's. The validator would heed such a key,
 * while the layout, the customer's copy, sheets and carrying over would not.
 */
public final class StrayKeys {
  private static final List<String> MARKS = List.of("x-internal", "x-finding", "x-carry");
  private static final Set<String> IN_PLACE =
      Set.of("allOf", "anyOf", "oneOf", "not", "if", "then", "else", "dependentSchemas");
  private static final Set<String> ON_ROWS =
      Set.of("items", "prefixItems", "contains", "unevaluatedItems");

  /**
   * What a subschema applies to.
   *
   * @param keys those on the way to it, with no step for a row
   * @param members its fields, or null if it applies to keys that it does not name
   * @param columns those of its rows
   * @param isLaidOut whether the layout is read from this very subschema
   */
  private record Target(
      String keys, @Nullable List<Field> members, List<Field> columns, boolean isLaidOut) {}

  private final IdentityHashMap<List<Field>, Map<String, Field>> indexes = new IdentityHashMap<>();
  private final Set<String> markedInternal = new HashSet<>();
  private @Nullable String strayMark;
  private @Nullable String strayKey;

  private StrayKeys(Form form) {
    JsonObject schema = References.writeOut(Json.parseObject(form.schema()));
    visit(schema, "#", new Target("", form.fields(), List.of(), true), false);
  }

  /** Throws if there is one, and names its place. */
  static void refuse(Form form) {
    StrayKeys found = new StrayKeys(form);
    String problem = found.strayMark != null ? found.strayMark : found.strayKey;
    if (problem != null) {
      throw new FormatException("the form at " + problem);
    }
  }

  /** For a form that was published with stray marks, the keys on the way to each. */
  public static Set<String> markedInternal(Form form) {
    return form.schema().contains("x-internal") ? new StrayKeys(form).markedInternal : Set.of();
  }

  private void visit(JsonObject schema, String place, Target target, boolean isField) {
    for (String mark : MARKS) {
      if (!isField && schema.has(mark)) {
        noteMark(place, mark, "on a field, a section or a table");
      }
    }
    if (!isField && FormParser.isSet(schema, "x-internal")) {
      markedInternal.add(target.keys);
    }
    if (!place.equals("#") && schema.has(FormParser.SECOND_PERSON)) {
      noteMark(place, FormParser.SECOND_PERSON, "at its top");
    }
    for (String key : keysNamedBy(schema)) {
      if (strayKey == null && target.members != null && fieldOf(target, key) == null) {
        strayKey =
            (place + " names \"" + key + "\", but has no such field there; correct it, or")
                + " add it to the \"properties\" of that section or row";
      }
    }
    var unused =
        Keywords.withSubschemas(
            schema,
            (steps, inner) -> {
              descend(inner, place, steps, target);
              return inner;
            });
  }

  private void descend(JsonObject inner, String place, String steps, Target above) {
    String[] parts = steps.split("/", 3);
    String keyword = parts[1];
    if (keyword.equals("properties")) {
      Field field = fieldOf(above, parts[2]);
      List<Field> fields = field == null ? List.of() : field.fields();
      boolean isSection = field != null && field.kind() == Form.Kind.SECTION;
      boolean isField = field != null && above.isLaidOut;
      Target below =
          new Target(
              above.keys + "/" + parts[2],
              above.members == null ? null : isSection ? fields : List.of(),
              isSection ? List.of() : fields,
              isField);
      visit(inner, place + steps, below, isField);
    } else if (IN_PLACE.contains(keyword)) {
      visit(
          inner, place + steps, new Target(above.keys, above.members, above.columns, false), false);
    } else if (ON_ROWS.contains(keyword)) {
      List<Field> cells = above.members == null ? null : above.columns;
      boolean isLaidOut = above.isLaidOut && steps.equals("/items");
      visit(inner, place + steps, new Target(above.keys, cells, List.of(), isLaidOut), false);
    } else if (!keyword.equals("$defs")) {
      visit(inner, place + steps, new Target(above.keys, null, List.of(), false), false);
    }
  }

  private void noteMark(String place, String mark, String where) {
    if (strayMark == null) {
      strayMark = place + " has \"" + mark + "\", which belongs " + where;
    }
  }

  private @Nullable Field fieldOf(Target target, String key) {
    return target.members == null
        ? null
        : indexes.computeIfAbsent(target.members, FilledPlace::byKey).get(key);
  }

  private static List<String> keysNamedBy(JsonObject schema) {
    List<String> keys = new ArrayList<>();
    List<JsonElement> lists = new ArrayList<>();
    for (String keyword : List.of("properties", "dependentSchemas", "dependentRequired")) {
      keys.addAll(FormParser.object(schema, keyword).keySet());
    }
    lists.add(schema.get("required"));
    lists.addAll(FormParser.object(schema, "dependentRequired").asMap().values());
    for (JsonElement list : lists) {
      if (list instanceof JsonArray names) {
        names.asList().stream()
            .filter(JsonElement::isJsonPrimitive)
            .forEach(name -> keys.add(name.getAsString()));
      }
    }
    return keys;
  }
}
