package org.blindrelay.client.lines;

import static org.blindrelay.format.FormatException.check;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.Document;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;

/**
 * A document's line. The lines of its attachments follow it.
 *
 * @param attachments their names and sizes in bytes
 */
record Form(String name, JsonObject value, Map<String, Long> attachments) {
  static final String NAME = "name";
  static final String VALUE = "value";
  static final String ATTACHMENTS = "attachments";
  private static final String DISPUTED = "disputed";

  /** The keys of an attachment's line, beside {@link #NAME}. */
  static final String ATTACHMENT = "attachment";

  static final String OFFSET = "offset";
  static final String DATA = "data";

  /** On the first line of an attachment that has one. */
  static final String PREVIEW = "preview";

  /** Reads a line as an export writes it. An unknown key is refused, since it would be lost. */
  static Form ofExported(JsonObject line) {
    check(
        !line.has(DISPUTED),
        "it had conflicts, so its value may be a mix that nobody wrote; settle them and export it"
            + " again, or check the places that \"disputed\" lists and take that key out");
    check(
        line.get(NAME) instanceof JsonPrimitive name
            && name.isString()
            && line.get(VALUE) instanceof JsonObject
            && Set.of(NAME, VALUE, ATTACHMENTS).containsAll(line.keySet()),
        "it is not {\"name\": \"...\", \"value\": {...}}; if the whole line is the document, say"
            + " which of its fields names it (--name-at /FIELD)");
    Map<String, Long> attachments = new LinkedHashMap<>();
    if (line.has(ATTACHMENTS)) {
      check(line.get(ATTACHMENTS).isJsonObject(), "its attachments must map names to sizes");
      line.getAsJsonObject(ATTACHMENTS)
          .asMap()
          .forEach((file, size) -> attachments.put(file, size(size)));
    }
    return new Form(line.get(NAME).getAsString(), line.getAsJsonObject(VALUE), attachments);
  }

  /** Reads a line that is itself the document. */
  static Form ofPlain(JsonObject line, String namePointer) {
    JsonElement found = line;
    for (String key : Pointer.tokens(namePointer)) {
      found = found instanceof JsonObject object ? object.get(key) : null;
    }
    if (found instanceof JsonPrimitive name && !name.isBoolean()) {
      return new Form(name.getAsString(), line, Map.of());
    }
    throw new FormatException("it has no string or number at " + namePointer + " to be named by");
  }

  static boolean isData(JsonObject line) {
    return line.keySet().equals(Set.of(NAME, ATTACHMENT, OFFSET, DATA))
        || line.keySet().equals(Set.of(NAME, ATTACHMENT, OFFSET, DATA, PREVIEW));
  }

  static long size(JsonElement size) {
    String digits = size.toString();
    check(
        digits.matches("[0-9]{1,10}") && Long.parseLong(digits) <= Document.MAX_ATTACHMENT_BYTES,
        "a size or offset must be a whole number from 0 to " + Document.MAX_ATTACHMENT_BYTES);
    return Long.parseLong(digits);
  }

  /** With the pointers of its conflicts, if it has any. */
  String print(List<String> disputed) {
    JsonArray places = new JsonArray();
    disputed.forEach(places::add);
    JsonObject sizes = new JsonObject();
    attachments.forEach(sizes::addProperty);
    return "{\"name\":"
        + Json.print(new JsonPrimitive(name))
        + (",\"value\":" + Json.print(value))
        + (disputed.isEmpty() ? "" : ",\"disputed\":" + Json.print(places))
        + (attachments.isEmpty() ? "}" : ",\"attachments\":" + Json.print(sizes) + "}");
  }
}
