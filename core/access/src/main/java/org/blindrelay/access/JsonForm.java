package org.blindrelay.access;

import static org.blindrelay.format.FormatException.check;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.Strictness;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.FormatLevel;
import org.bouncycastle.util.encoders.Hex;

/** One of the small JSON files that people carry between devices: text fields and a format name. */
public final class JsonForm {
  public static final int MAX_CHARS = 16 << 20;

  private static final String FORMAT = "format";
  private static final String LEVEL = "level";
  private static final Gson GSON =
      new GsonBuilder()
          .setStrictness(Strictness.STRICT)
          .setPrettyPrinting()
          .disableHtmlEscaping()
          .create();

  private final String kind;
  private final JsonObject fields;

  private JsonForm(String kind, JsonObject fields) {
    this.kind = kind;
    this.fields = fields;
  }

  /** Starts an empty form. */
  public static JsonForm of(String kind) {
    return new JsonForm(kind, new JsonObject()).with(FORMAT, formatName(kind));
  }

  /** Reads a form, and throws {@link FormatException} unless it is of that kind. */
  public static JsonForm parse(String kind, String json) {
    check(json.length() <= MAX_CHARS, "the " + kind + " file is larger than 16 MiB");
    JsonObject fields;
    try {
      fields = GSON.fromJson(json, JsonObject.class);
    } catch (JsonParseException e) {
      throw new FormatException("the " + kind + " file is not a JSON object. Copy it again.", e);
    }
    check(fields != null, "the " + kind + " file is empty. Copy it again.");
    JsonForm form = new JsonForm(kind, fields);
    String format = form.text(FORMAT);
    check(
        format.equals(formatName(kind)) || format.equals(formatName(kind, form.level())),
        "expected a file of format '" + formatName(kind) + "', but this is '" + format + "'");
    return form;
  }

  private static String formatName(String kind) {
    return "blindrelay " + kind + " 1";
  }

  private static String formatName(String kind, FormatLevel level) {
    return level == FormatLevel.OLDEST
        ? formatName(kind)
        : formatName(kind) + ", for blindrelay " + level + " or later: upgrade";
  }

  /** Names the level of the organization that it is for, and shuts earlier releases out. */
  public JsonForm at(FormatLevel level) {
    return level == FormatLevel.OLDEST
        ? this
        : with(FORMAT, formatName(kind, level)).with(LEVEL, level.toString());
  }

  /** What {@link #at} was given. */
  public FormatLevel level() {
    return has(LEVEL) ? FormatLevel.parse(text(LEVEL)) : FormatLevel.OLDEST;
  }

  public JsonForm with(String field, String value) {
    fields.addProperty(field, value);
    return this;
  }

  public JsonForm with(String field, byte[] value) {
    return with(field, Hex.toHexString(value));
  }

  public boolean has(String field) {
    return fields.has(field);
  }

  public String text(String field) {
    JsonElement value = fields.get(field);
    if (value == null || !value.isJsonPrimitive() || !value.getAsJsonPrimitive().isString()) {
      throw new FormatException(
          "the " + kind + " file has no text field '" + field + "'. Is it the right file?");
    }
    return value.getAsString();
  }

  public byte[] bytes(String field) {
    return FixedBytes.unhex(text(field));
  }

  public String print() {
    return GSON.toJson(fields);
  }
}
