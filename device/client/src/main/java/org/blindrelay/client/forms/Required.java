package org.blindrelay.client.forms;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import dev.harrel.jsonschema.Evaluator;
import dev.harrel.jsonschema.EvaluatorFactory;
import dev.harrel.jsonschema.JsonNode;
import dev.harrel.jsonschema.SchemaParsingContext;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keywords that ask whether a field is there. A report is checked with every section and list
 * in it, so for these an empty one counts as left out.
 */
final class Required {
  /** Stands for the schema {@code false} of a field. No form can have it. */
  static final String LEFT_OUT = "x-left-out";

  static final EvaluatorFactory KEYWORDS =
      new EvaluatorFactory.Builder()
          .withKeyword("required", (JsonNode keys) -> onObjects(object -> hasAll(object, keys)))
          .withKeyword(
              "dependentRequired",
              (JsonNode rules) ->
                  onObjects(
                      object ->
                          rules.asObject().entrySet().stream()
                              .allMatch(
                                  rule ->
                                      !isGiven(object.get(rule.getKey()))
                                          || hasAll(object, rule.getValue()))))
          .withKeyword(
              LEFT_OUT,
              (JsonNode any) ->
                  (context, node) ->
                      isGiven(node)
                          ? Evaluator.Result.failure("it is filled in")
                          : Evaluator.Result.success())
          .withKeyword("dependentSchemas", Required::dependentSchemas)
          .build();

  private Required() {}

  /** A copy in which a field that is forbidden may be blank. */
  static JsonObject withBlanksAllowed(JsonObject schema) {
    JsonObject copy = Keywords.withSubschemas(schema, (steps, inner) -> withBlanksAllowed(inner));
    JsonObject ban = new JsonObject();
    ban.addProperty(LEFT_OUT, true);
    FormParser.object(copy, "properties").entrySet().stream()
        .filter(field -> field.getValue().equals(new JsonPrimitive(false)))
        .forEach(field -> field.setValue(ban));
    return copy;
  }

  private static Evaluator onObjects(Predicate<Map<String, JsonNode>> fits) {
    return (context, node) ->
        !node.isObject() || fits.test(node.asObject())
            ? Evaluator.Result.success()
            : Evaluator.Result.failure("a required field is missing");
  }

  private static Evaluator dependentSchemas(SchemaParsingContext schema, JsonNode rules) {
    return (context, node) -> {
      boolean fits = true;
      for (Map.Entry<String, JsonNode> rule : rules.asObject().entrySet()) {
        if (node.isObject() && isGiven(node.asObject().get(rule.getKey()))) {
          fits &=
              context.resolveInternalRefAndValidate(schema.getAbsoluteUri(rule.getValue()), node);
        }
      }
      return fits ? Evaluator.Result.success() : Evaluator.Result.failure();
    };
  }

  private static boolean hasAll(Map<String, JsonNode> object, JsonNode keys) {
    return keys.asArray().stream().allMatch(key -> isGiven(object.get(key.asString())));
  }

  static boolean isGiven(@Nullable JsonNode value) {
    return value != null
        && (value.isObject()
            ? value.asObject().values().stream().anyMatch(Required::isGiven)
            : !value.isArray() || !value.asArray().isEmpty());
  }
}
