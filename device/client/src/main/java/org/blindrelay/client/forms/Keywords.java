package org.blindrelay.client.forms;

import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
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
  private static final Set<String> ANNOTATIONS =
      words("$comment title description default examples deprecated readOnly writeOnly");

  /** Rules whose meaning depends on no other keyword. */
  private static final Set<String> STANDING_ALONE =
      words(
          "type enum const multipleOf minimum maximum exclusiveMinimum exclusiveMaximum"
              + " minLength maxLength pattern format minItems maxItems uniqueItems"
              + " minProperties maxProperties required dependentRequired");

  private static final Set<String> OTHERS = words("$schema $id $ref minContains maxContains");

  /** About what the validator takes for a subschema, and for each character of its pointer. */
  private static final int SCHEMA_BYTES = 6 << 10;

  private static final int POINTER_BYTES = 192;

  /** A tablet's share of a heap of 128 MB. */
  private static final int MAX_CHECKING_BYTES = 32 << 20;

  private static final int MAX_VALUES = 80_000;

  private Keywords() {}

  static boolean isAnnotation(String keyword) {
    return ANNOTATIONS.contains(keyword)
        || FormParser.HINTS.contains(keyword)
        || keyword.equals(FormParser.SECOND_PERSON);
  }

  static boolean standsAlone(String keyword) {
    return STANDING_ALONE.contains(keyword);
  }

  static boolean hasNamedSchemas(String keyword) {
    return WITH_NAMED_SCHEMAS.contains(keyword);
  }

  static boolean hasSubschemas(JsonObject schema) {
    return !Collections.disjoint(WITH_SCHEMAS, schema.keySet())
        || !Collections.disjoint(WITH_NAMED_SCHEMAS, schema.keySet());
  }

  /** Whether it, or any schema in it, has that keyword. */
  static boolean hasAny(JsonObject form, String keyword) {
    boolean[] found = {false};
    forEachSchema(form, 0, schema -> found[0] |= schema.has(keyword));
    return found[0];
  }

  /**
   * A copy with another for each schema directly in it. That is given the steps that lead there.
   */
  static JsonObject withSubschemas(
      JsonObject schema, BiFunction<String, JsonObject, JsonObject> other) {
    JsonObject copy = new JsonObject();
    for (String keyword : schema.keySet()) {
      JsonElement value = schema.get(keyword);
      if (WITH_SCHEMAS.contains(keyword)) {
        copy.add(keyword, replaced(value, "/" + keyword, other));
      } else if (WITH_NAMED_SCHEMAS.contains(keyword) && value instanceof JsonObject named) {
        JsonObject all = new JsonObject();
        for (String name : named.keySet()) {
          all.add(name, replaced(named.get(name), "/" + keyword + "/" + name, other));
        }
        copy.add(keyword, all);
      } else {
        copy.add(keyword, value);
      }
    }
    return copy;
  }

  private static JsonElement replaced(
      JsonElement found, String steps, BiFunction<String, JsonObject, JsonObject> other) {
    if (found instanceof JsonArray list) {
      JsonArray copy = new JsonArray();
      list.forEach(each -> copy.add(replaced(each, steps + "/" + copy.size(), other)));
      return copy;
    }
    return found instanceof JsonObject schema ? other.apply(steps, schema) : found;
  }

  /** Throws unless every tablet has room to read the form, and to check a report by it. */
  static void checkFitsATablet(JsonObject form) {
    check(
        valuesIn(form) <= MAX_VALUES,
        "the form has over 80,000 JSON values; use \"$ref\" for what repeats, or split it");
    check(
        forEachSchema(DistinctRules.of(References.writeOut(form)), 0, schema -> {})
            <= MAX_CHECKING_BYTES,
        "the form has too many rules for a tablet to check; split it, or make more questions alike");
  }

  private static long valuesIn(JsonElement value) {
    Collection<JsonElement> inner =
        value instanceof JsonObject object
            ? object.asMap().values()
            : value instanceof JsonArray list ? list.asList() : List.of();
    return 1 + inner.stream().mapToLong(Keywords::valuesIn).sum();
  }

  private static Set<String> words(String all) {
    return Set.of(all.split(" ", -1));
  }

  /** Throws unless every rule of a new form will be checked. */
  static void checkAll(JsonObject form) {
    if (forEachSchema(form, 0, Keywords::checkOne) > Footprint.LIMIT) {
      throw new TooLargeException("a form with so many rules", "split it");
    }
    check(
        !form.has(FormParser.SECOND_PERSON)
            || (form.get(FormParser.SECOND_PERSON) instanceof JsonPrimitive flag
                && flag.isBoolean()),
        "the form needs true or false as its \"" + FormParser.SECOND_PERSON + "\"");
  }

  private static void checkOne(JsonObject schema) {
    check(
        !(schema.get("$schema") instanceof JsonPrimitive dialect)
            || List.of(DIALECT, DIALECT + "#").contains(dialect.getAsString()),
        "a form's \"$schema\" must be " + DIALECT + ", or be left out");
    for (String keyword : schema.keySet()) {
      check(
          isAnnotation(keyword)
              || standsAlone(keyword)
              || OTHERS.contains(keyword)
              || WITH_SCHEMAS.contains(keyword)
              || WITH_NAMED_SCHEMAS.contains(keyword),
          "the form has the unknown keyword \""
              + keyword
              + "\", which would check nothing; correct or remove it");
    }
    check(
        !(schema.get("format") instanceof JsonPrimitive format)
            || format.getAsString().equals("date"),
        "a form's only \"format\" is \"date\"; for a time use \"x-widget\": \"time\", and else"
            + " a \"pattern\"");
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
