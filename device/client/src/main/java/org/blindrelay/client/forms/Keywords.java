package org.blindrelay.client.forms;

import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;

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

  /** About what the validator takes for a subschema, and for each character of its pointer. */
  private static final int SCHEMA_BYTES = 6 << 10;

  private static final int POINTER_BYTES = 192;

  private Keywords() {}

  private static Set<String> words(String all) {
    return Set.of(all.split(" ", -1));
  }

  /** Throws unless every rule of a new form will be checked. */
  static void checkAll(JsonObject form) {
    if (forEachSchema(form, 0, Keywords::checkOne) > Footprint.LIMIT) {
      throw new TooLargeException("a form with so many rules", "split it");
    }
    Set<String> fields = new HashSet<>();
    forEachSchema(
        form, 0, schema -> fields.addAll(FormParser.object(schema, "properties").keySet()));
    forEachSchema(form, 0, schema -> checkRequired(schema, fields));
  }

  private static void checkRequired(JsonObject schema, Set<String> fields) {
    if (schema.has("properties")
        && !schema.has("patternProperties")
        && schema.get("required") instanceof JsonArray keys) {
      for (JsonElement key : keys) {
        check(
            !(key instanceof JsonPrimitive name) || fields.contains(name.getAsString()),
            "the form requires "
                + key
                + " but has no such field; correct it, or add it to \"properties\"");
      }
    }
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
    forEachSchema(under, 0, schema -> check(!schema.has("patternProperties"), problem));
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
        0,
        schema -> {
          checkNoReference(schema);
          if (!new JsonPrimitive(DIALECT).equals(schema.get("$schema"))) {
            schema.remove("$schema");
          }
        });
    return current.equals(form) ? List.of(form) : List.of(current, form);
  }

  /** Returns about the bytes that checking them takes, below a pointer of that length. */
  private static long forEachSchema(JsonElement found, int pointer, Consumer<JsonObject> action) {
    long bytes = SCHEMA_BYTES + (long) POINTER_BYTES * pointer;
    if (found instanceof JsonArray list) {
      for (JsonElement each : list) {
        bytes += forEachSchema(each, pointer + 2, action);
      }
    } else if (found instanceof JsonObject schema) {
      action.accept(schema);
      for (String keyword : schema.keySet()) {
        int below = pointer + 1 + keyword.length();
        if (WITH_SCHEMAS.contains(keyword)) {
          bytes += forEachSchema(schema.get(keyword), below, action);
        } else if (WITH_NAMED_SCHEMAS.contains(keyword)
            && schema.get(keyword) instanceof JsonObject named) {
          for (String name : named.keySet()) {
            bytes += forEachSchema(named.get(name), below + 1 + name.length(), action);
          }
        }
      }
    }
    return bytes;
  }
}
