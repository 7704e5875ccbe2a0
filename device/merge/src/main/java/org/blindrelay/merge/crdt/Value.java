package org.blindrelay.merge.crdt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonPrimitive;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.ExactNumber;
import org.blindrelay.merge.Json;

/**
 * What one write puts in a slot: a scalar, or the mark that the slot's map, list or text is its
 * value.
 *
 * @param text a string, a number's literal, or bytes as one character each; otherwise empty
 */
public record Value(ValueType type, String text) {
  public static final Value NULL = mark(ValueType.NULL);
  private static final ValueType[] TYPES = ValueType.values();

  public static Value mark(ValueType type) {
    return new Value(type, "");
  }

  /** The empty string is shared text from the start, so devices that each create it share it. */
  public static Value string(String text) {
    return new Value(text.isEmpty() ? ValueType.TEXT : ValueType.STRING, text);
  }

  public static Value number(String literal) {
    ExactNumber.parse(literal);
    return new Value(ValueType.NUMBER, literal);
  }

  public static Value bytes(byte[] bytes) {
    return new Value(ValueType.BYTES, new String(bytes, ISO_8859_1));
  }

  /** The value itself for a scalar, and only the mark for an object or array. */
  static Value of(JsonElement json) {
    if (json instanceof JsonPrimitive primitive) {
      if (primitive.isBoolean()) {
        return mark(primitive.getAsBoolean() ? ValueType.TRUE : ValueType.FALSE);
      }
      String text = primitive.getAsString();
      return primitive.isNumber() ? number(text) : string(Json.checkText(text));
    }
    return json.isJsonNull() ? NULL : mark(json.isJsonObject() ? ValueType.MAP : ValueType.LIST);
  }

  static Value read(Decoder in) {
    ValueType type = TYPES[in.varint(TYPES.length - 1)];
    return switch (type) {
      case NUMBER -> number(in.string());
      case STRING -> string(in.string());
      case BYTES -> bytes(in.bytes());
      default -> mark(type);
    };
  }

  @SuppressWarnings("EnumOrdinal") // See ValueType.
  void write(Encoder out) {
    out.varint(type.ordinal());
    if (type == ValueType.BYTES) {
      out.bytes(toBytes());
    } else if (type == ValueType.NUMBER || type == ValueType.STRING) {
      out.string(text);
    }
  }

  public boolean nests() {
    return type == ValueType.MAP || type == ValueType.LIST;
  }

  /** Whether it is all of its value, and no container's mark. */
  public boolean isPlain() {
    return !nests() && type != ValueType.TEXT;
  }

  public byte[] toBytes() {
    return text.getBytes(ISO_8859_1);
  }

  /** For scalars only. */
  public JsonElement toJson() {
    return switch (type) {
      case NULL -> JsonNull.INSTANCE;
      case FALSE, TRUE -> new JsonPrimitive(type == ValueType.TRUE);
      case NUMBER -> new JsonPrimitive(new ExactNumber(text));
      default -> new JsonPrimitive(text);
    };
  }
}
