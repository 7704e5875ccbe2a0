package org.blindrelay.merge;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.io.EOFException;
import java.io.IOException;
import java.io.StringReader;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.blindrelay.format.FormatException;

/** Strict JSON in, canonical JSON out. Numbers keep their digits both ways. */
public final class Json {
  /** The most objects and arrays that may enclose a value, the document itself included. */
  public static final int MAX_DEPTH = 64;

  /** The longest text that is read whole: 64 MiB, or fewer if the heap is under 1 GiB. */
  public static final int MAX_TEXT_BYTES =
      (int) Math.max(1, Math.min(64, Footprint.LIMIT >> 22)) << 20;

  private static final int MAX_QUOTED_CHARACTERS = 60;
  private static final Pattern PLACE = Pattern.compile("at line \\d+ column \\d+");
  private static final Gson COMPACT =
      new GsonBuilder().serializeNulls().disableHtmlEscaping().create();
  private static final Gson PRETTY = COMPACT.newBuilder().setPrettyPrinting().create();

  /** Stops at the first value that no document in this heap could hold. */
  private static final class CountingReader extends JsonReader {
    private long bytes;

    CountingReader(String text) {
      super(new StringReader(text));
    }

    void countValue() {
      bytes += Footprint.VALUE;
      if (bytes > Footprint.LIMIT) {
        throw new TooLargeException("the JSON", "split it into several documents");
      }
    }
  }

  private Json() {}

  /** Parses one RFC 8259 value. Repeated keys and lone surrogates are refused. */
  public static JsonElement parse(String text) {
    FormatException.check(!text.trim().isEmpty(), "it is empty, where JSON was expected");
    try {
      return read(text, 0);
    } catch (IOException e) {
      throw new FormatException(trouble(e) + "; correct it and try again", e);
    }
  }

  /** The same for one line of a file, whose number the caller knows. */
  public static JsonElement parseLine(String line) {
    return parseLine(line, 0);
  }

  /** The same for an object around a document, which may therefore nest one level deeper. */
  public static JsonElement parseWrappedLine(String line) {
    return parseLine(line, -1);
  }

  private static JsonElement parseLine(String line, int depth) {
    try {
      return read(line, depth);
    } catch (IOException e) {
      throw new FormatException(
          trouble(e).replace("at line 1 column", "at column")
              + "; put one whole JSON value on each line, as 'jq -c' does",
          e);
    }
  }

  /** Refuses a value that nests too deep to be a document, or has a reserved key. */
  public static void checkStructure(JsonElement value) {
    checkStructure(value, 1);
  }

  /** A change's marks are removals of members whose keys start with NUL. */
  public static void checkKey(String key) {
    if (key.startsWith("\0")) {
      throw new FormatException(
          ("the key " + COMPACT.toJson(abbreviate(key)))
              + " starts with U+0000, which is reserved; rename it");
    }
  }

  private static void checkStructure(JsonElement value, int depth) {
    if (value instanceof JsonObject object) {
      checkDepth(depth);
      object.keySet().forEach(Json::checkKey);
      object.asMap().values().forEach(child -> checkStructure(child, depth + 1));
    } else if (value instanceof JsonArray array) {
      checkDepth(depth);
      array.forEach(item -> checkStructure(item, depth + 1));
    }
  }

  private static JsonElement read(String text, int depth) throws IOException {
    CountingReader in = new CountingReader(text);
    in.setStrictness(Strictness.STRICT);
    JsonElement value = read(in, depth);
    FormatException.check(in.peek() == JsonToken.END_DOCUMENT, "give only one JSON value");
    return value;
  }

  private static String trouble(IOException e) {
    Matcher found = PLACE.matcher(String.valueOf(e.getMessage()));
    String place = found.find() ? " " + found.group() : "";
    return e instanceof EOFException
        ? "the JSON is malformed or cut short" + place
        : "the JSON is malformed" + place + " (it allows no comments, trailing commas or NaN)";
  }

  public static JsonObject parseObject(String text) {
    return asDocument(parse(text));
  }

  /** Reads back what {@link #print} wrote, where sums may be a few digits past the limit. */
  public static JsonObject parsePrinted(String text) {
    return JsonParser.parseString(text).getAsJsonObject();
  }

  /** Prints on one line, with keys sorted by UTF-16 code unit. */
  public static String print(JsonElement value) {
    return COMPACT.toJson(sorted(value, scalar -> scalar));
  }

  /** As {@link #print}, with one spelling for each number, so that equal values print alike. */
  public static String printByValue(JsonElement value) {
    return COMPACT.toJson(sorted(value, Json::respelt));
  }

  private static JsonElement respelt(JsonElement scalar) {
    return isNumber(scalar)
        ? new JsonPrimitive(
            new ExactNumber(ExactNumber.format(ExactNumber.parseSum(scalar.getAsString()))))
        : scalar;
  }

  /** As {@link #print}, indented. */
  public static String pretty(JsonElement value) {
    return PRETTY.toJson(sorted(value, scalar -> scalar));
  }

  /** Equality as RFC 6902 has it. Gson's own would compare numbers as doubles. */
  public static boolean equal(JsonElement a, JsonElement b) {
    if (a instanceof JsonObject left && b instanceof JsonObject right) {
      return left.keySet().equals(right.keySet())
          && left.keySet().stream().allMatch(key -> equal(left.get(key), right.get(key)));
    }
    if (a instanceof JsonArray left && b instanceof JsonArray right) {
      boolean same = left.size() == right.size();
      for (int i = 0; same && i < left.size(); i++) {
        same = equal(left.get(i), right.get(i));
      }
      return same;
    }
    if (isNumber(a) && isNumber(b)) {
      return ExactNumber.parseSum(a.getAsString()).compareTo(ExactNumber.parseSum(b.getAsString()))
          == 0;
    }
    return a.equals(b);
  }

  public static boolean isNumber(JsonElement value) {
    return value instanceof JsonPrimitive primitive && primitive.isNumber();
  }

  public static boolean isString(JsonElement value) {
    return value instanceof JsonPrimitive primitive && primitive.isString();
  }

  public static JsonObject asDocument(JsonElement value) {
    FormatException.check(value.isJsonObject(), "a document is a JSON object; wrap it in { }");
    return value.getAsJsonObject();
  }

  /** Returns the text, unless it has no UTF-8 form. */
  public static String checkText(String text) {
    for (int i = 0; i < text.length(); ) {
      int codePoint = text.codePointAt(i);
      FormatException.check(
          codePoint < Character.MIN_SURROGATE || codePoint > Character.MAX_SURROGATE,
          "text holds a lone surrogate, which is half of a character; remove it or complete it");
      i += Character.charCount(codePoint);
    }
    return text;
  }

  public static void checkDepth(int depth) {
    FormatException.check(
        depth <= MAX_DEPTH, "JSON may nest at most " + MAX_DEPTH + " levels deep; flatten it");
  }

  public static String abbreviate(String text) {
    return text.codePointCount(0, text.length()) <= MAX_QUOTED_CHARACTERS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CHARACTERS)) + "...";
  }

  private static JsonElement read(CountingReader in, int depth) throws IOException {
    in.countValue();
    return switch (in.peek()) {
      case BEGIN_OBJECT -> readObject(in, depth + 1);
      case BEGIN_ARRAY -> readArray(in, depth + 1);
      case STRING -> new JsonPrimitive(checkText(in.nextString()));
      case NUMBER -> ExactNumber.of(in.nextString());
      case BOOLEAN -> new JsonPrimitive(in.nextBoolean());
      default -> {
        in.nextNull();
        yield JsonNull.INSTANCE;
      }
    };
  }

  private static JsonObject readObject(CountingReader in, int depth) throws IOException {
    checkDepth(depth);
    JsonObject object = new JsonObject();
    in.beginObject();
    while (in.hasNext()) {
      String key = checkText(in.nextName());
      if (object.has(key)) {
        throw new FormatException("the key \"" + abbreviate(key) + "\" appears twice; keep one");
      }
      object.add(key, read(in, depth));
    }
    in.endObject();
    return object;
  }

  private static JsonArray readArray(CountingReader in, int depth) throws IOException {
    checkDepth(depth);
    JsonArray array = new JsonArray();
    in.beginArray();
    while (in.hasNext()) {
      array.add(read(in, depth));
    }
    in.endArray();
    return array;
  }

  private static JsonElement sorted(JsonElement value, UnaryOperator<JsonElement> scalars) {
    if (value instanceof JsonObject object) {
      JsonObject copy = new JsonObject();
      for (Map.Entry<String, JsonElement> entry : new TreeMap<>(object.asMap()).entrySet()) {
        copy.add(entry.getKey(), sorted(entry.getValue(), scalars));
      }
      return copy;
    }
    if (value instanceof JsonArray array) {
      JsonArray copy = new JsonArray(array.size());
      array.forEach(item -> copy.add(sorted(item, scalars)));
      return copy;
    }
    return scalars.apply(value);
  }
}
