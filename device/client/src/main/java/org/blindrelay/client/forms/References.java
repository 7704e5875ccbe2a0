package org.blindrelay.client.forms;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;

/** Writes out a form's references. The uses of a definition share it, so that takes little room. */
final class References {
  static final String KEYWORD = "$ref";
  static final String PREFIX = "#/$defs/";

  /** Of a form that is written out. */
  private static final int MAX_CHARACTERS = 8 << 20;

  private static final int MAX_SUBSCHEMAS = 100_000;

  private record Size(long characters, long subschemas, int depth) {
    static final Size NONE = new Size(0, 0, 0);

    Size plus(Size other) {
      return new Size(
          characters + other.characters,
          subschemas + other.subschemas,
          Math.max(depth, other.depth));
    }
  }

  private record Written(JsonObject schema, Size size) {}

  private final JsonObject definitions;
  private final Map<String, Written> done = new HashMap<>();
  private final Set<String> underWay = new HashSet<>();

  private References(JsonObject definitions) {
    this.definitions = definitions;
  }

  /** The same object if it has none. Throws for a cycle, a remote reference, or too many. */
  static JsonObject writeOut(JsonObject form) {
    if (!Keywords.hasAny(form, KEYWORD)) {
      return form;
    }
    References references = new References(FormParser.object(form, "$defs"));
    JsonObject rest = new JsonObject();
    rest.asMap().putAll(form.asMap());
    rest.remove("$defs");
    JsonObject written = references.write(rest, "#", 0).schema;
    references.definitions.keySet().forEach(name -> references.definition(name, "#", 0));
    return written;
  }

  private Written write(JsonObject schema, String place, int depth) {
    check(depth <= Json.MAX_DEPTH, place, "is nested too deeply");
    Size[] below = {Size.NONE};
    JsonObject copy =
        Keywords.withSubschemas(
            schema,
            (steps, subschema) -> {
              Written written = write(subschema, place + steps, depth + 1);
              below[0] = below[0].plus(written.size);
              return written.schema;
            });
    long own =
        Keywords.withSubschemas(schema, (steps, any) -> new JsonObject()).toString().length();
    Size size = new Size(below[0].characters + own, below[0].subschemas + 1, below[0].depth + 1);
    if (copy.has(KEYWORD)) {
      Written target = definition(nameIn(copy.remove(KEYWORD), place), place, depth + 1);
      copy = merge(target.schema, copy, place);
      size = size.plus(target.size).plus(new Size(0, 0, target.size.depth + 1));
    }
    check(size.depth <= Json.MAX_DEPTH, place, "is nested too deeply");
    check(
        size.characters <= MAX_CHARACTERS && size.subschemas <= MAX_SUBSCHEMAS,
        place,
        "would have over 8 MiB or 100,000 schemas with its references written out; split it");
    return new Written(copy, size);
  }

  private Written definition(String name, String place, int depth) {
    Written known = done.get(name);
    if (known != null) {
      return known;
    }
    if (!(definitions.get(name) instanceof JsonObject schema)) {
      throw refusal(place, "refers to " + PREFIX + name + ", which is no schema in its \"$defs\"");
    }
    check(underWay.add(name), place, "is part of a cycle of references, through " + PREFIX + name);
    Written written = write(schema, PREFIX + name, depth);
    done.put(name, written);
    return written;
  }

  private static String nameIn(JsonElement reference, String place) {
    String address = reference instanceof JsonPrimitive text ? text.getAsString() : "";
    check(
        address.startsWith(PREFIX) && address.substring(PREFIX.length()).matches("[\\w.-]+"),
        place,
        "may have references only to its own definitions, such as \"" + PREFIX + "question\"");
    return address.substring(PREFIX.length());
  }

  /**
   * JSON Schema applies both. That is one schema as long as no rule of either meets the other's.
   */
  private static JsonObject merge(JsonObject definition, JsonObject beside, String place) {
    JsonObject merged = new JsonObject();
    merged.asMap().putAll(definition.asMap());
    for (String keyword : beside.keySet()) {
      check(
          Keywords.isAnnotation(keyword)
              || (Keywords.standsAlone(keyword)
                  && (!definition.has(keyword)
                      || definition.get(keyword).equals(beside.get(keyword)))),
          place,
          "cannot have \"" + keyword + "\" beside that reference; make another definition");
      merged.add(keyword, beside.get(keyword));
    }
    return merged;
  }

  private static void check(boolean condition, String place, String problem) {
    if (!condition) {
      throw refusal(place, problem);
    }
  }

  private static FormatException refusal(String place, String problem) {
    return new FormatException("the form at " + place + " " + problem);
  }
}
