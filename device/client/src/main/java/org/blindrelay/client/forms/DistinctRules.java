package org.blindrelay.client.forms;

import com.google.gson.JsonObject;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * A form's rules without its words, each given once. The validator takes kilobytes for every
 * subschema, and a survey's hundreds of questions differ only in their titles.
 */
final class DistinctRules {
  private final JsonObject definitions = new JsonObject();
  private final Map<String, JsonObject> byText = new HashMap<>();
  private final IdentityHashMap<JsonObject, JsonObject> byIdentity = new IdentityHashMap<>();

  private DistinctRules() {}

  /** Of a form whose references are written out. It judges every report as that does. */
  static JsonObject of(JsonObject form) {
    DistinctRules rules = new DistinctRules();
    JsonObject root = rules.bare(form);
    root.add("$defs", rules.definitions);
    return root;
  }

  private JsonObject bare(JsonObject schema) {
    JsonObject rules = new JsonObject();
    schema.asMap().forEach(rules::add);
    rules.keySet().removeIf(keyword -> Keywords.isAnnotation(keyword) || keyword.startsWith("$"));
    return Keywords.withSubschemas(rules, (steps, subschema) -> use(subschema));
  }

  private JsonObject use(JsonObject schema) {
    JsonObject use = byIdentity.get(schema);
    if (use == null) {
      JsonObject rules = bare(schema);
      use =
          Keywords.hasSubschemas(rules)
              ? byText.computeIfAbsent(rules.toString(), text -> define(rules))
              : rules;
      byIdentity.put(schema, use);
    }
    return use;
  }

  private JsonObject define(JsonObject rules) {
    String name = String.valueOf(definitions.size());
    definitions.add(name, rules);
    JsonObject reference = new JsonObject();
    reference.addProperty(References.KEYWORD, References.PREFIX + name);
    return reference;
  }
}
