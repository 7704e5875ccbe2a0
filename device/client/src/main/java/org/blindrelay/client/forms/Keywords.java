package org.blindrelay.client.forms;

import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The keywords that a form may have. The validator would pass over any other, with its rule. */
final class Keywords {
  private static final String DIALECT = "https://json-schema.org/draft/2020-12/schema";
  private static final Set<String> REFERENCES = words("$ref $dynamicRef $recursiveRef");
  private static final Set<String> WITH_NAMED_SCHEMAS =
      words("properties patternProperties dependentSchemas $defs");
  private static final Set<String> WITH_SCHEMAS =
      words(
          "allOf anyOf oneOf not if then else items prefixItems contains propertyNames"
              + " additionalProperties unevaluatedItems unevaluatedProperties");
  private static final Set<String> WITH_VALUES =
      words(
          "$schema $id $comment title description default examples deprecated readOnly writeOnly"
              + " type enum const multipleOf minimum maximum exclusiveMinimum exclusiveMaximum"
              + " minLength maxLength pattern format minItems maxItems uniqueItems minContains"
              + " maxContains minProperties maxProperties required dependentRequired");

  private Keywords() {}

  private static Set<String> words(String all) {
    return Set.of(all.split(" ", -1));
  }

  /** Throws unless every rule of a new form will be checked. */
  static void checkAll(JsonObject form) {
    forEachSchema(form, Keywords::checkOne);
  }

  private static void checkOne(JsonObject schema) {
    checkNoReference(schema);
    check(
        !(schema.get("$schema") instanceof JsonPrimitive dialect)
            || List.of(DIALECT, DIALECT + "#").contains(dialect.getAsString()),
        "a form's \"$schema\" must be " + DIALECT + ", or be left out");
    for (String keyword : schema.keySet()) {
      check(
          WITH_VALUES.contains(keyword)
              || WITH_SCHEMAS.contains(keyword)
              || WITH_NAMED_SCHEMAS.contains(keyword)
              || FormParser.HINTS.contains(keyword),
          "the form has the unknown keyword \""
              + keyword
              + "\", which would check nothing; correct or remove it");
    }
    check(
        !(schema.get("format") instanceof JsonPrimitive format)
            || format.getAsString().equals("date"),
        "a form's only \"format\" is \"date\"; use a \"pattern\" for others");
    if (schema.get("pattern") instanceof JsonPrimitive pattern) {
      var unused = TextPattern.compile(pattern.getAsString());
    }
    if (schema.get("patternProperties") instanceof JsonObject rules) {
      rules.keySet().forEach(TextPattern::compile);
    }
    for (String keyword : WITH_NAMED_SCHEMAS) {
      if (schema.get(keyword) instanceof JsonObject named) {
        named.keySet().stream()
            .filter(name -> name.contains("#"))
            .forEach(name -> checkNoPatternOfKeys(keyword, name, named.get(name)));
      }
    }
  }

  private static void checkNoPatternOfKeys(String keyword, String name, JsonElement under) {
    String problem =
        "\"patternProperties\" cannot have a # in or above it, as in "
            + name
            + "; in a pattern, write \\x23";
    check(!keyword.equals("patternProperties"), problem);
    forEachSchema(under, schema -> check(!schema.has("patternProperties"), problem));
  }

  private static void checkNoReference(JsonObject schema) {
    check(
        Collections.disjoint(REFERENCES, schema.keySet()),
        "a form cannot have references; write each field out");
  }

  /**
   * What a report must fit. A form that 0.4.0 published may name another draft, and is read by
   * both.
   */
  static List<JsonElement> readings(JsonElement form) {
    JsonElement current = form.deepCopy();
    forEachSchema(
        current,
        schema -> {
          checkNoReference(schema);
          if (!new JsonPrimitive(DIALECT).equals(schema.get("$schema"))) {
            schema.remove("$schema");
          }
        });
    return current.equals(form) ? List.of(form) : List.of(current, form);
  }

  private static void forEachSchema(JsonElement found, Consumer<JsonObject> action) {
    if (found instanceof JsonArray list) {
      list.forEach(each -> forEachSchema(each, action));
    } else if (found instanceof JsonObject schema) {
      action.accept(schema);
      schema
          .asMap()
          .forEach(
              (keyword, value) -> {
                if (WITH_SCHEMAS.contains(keyword)) {
                  forEachSchema(value, action);
                } else if (WITH_NAMED_SCHEMAS.contains(keyword)
                    && value instanceof JsonObject named) {
                  named.asMap().values().forEach(each -> forEachSchema(each, action));
                }
              });
    }
  }
}
