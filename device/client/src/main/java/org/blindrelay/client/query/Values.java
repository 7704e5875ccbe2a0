package org.blindrelay.client.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonPrimitive;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.blindrelay.client.documents.Spellings;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Encodes JSON scalars as bytes that sort as they do, exactly and at any length. Equal numbers have
 * one encoding. The first byte is the type.
 */
final class Values {
  /** Stands for a document that has no value. */
  static final byte[] NONE = {0};

  static final byte[] FIRST = {1};
  static final byte[] END = {5};

  private static final int NULL = 1;
  private static final int BOOLEAN = 2;
  private static final int NUMBER = 3;
  private static final int STRING = 4;
  private static final int EXPONENT_BYTES = 2;
  private static final int EXPONENT_BIAS = 1 << 15;

  private Values() {}

  static byte[] encode(JsonElement value) {
    if (value.isJsonNull()) {
      return new byte[] {NULL};
    }
    if (!(value instanceof JsonPrimitive scalar)) {
      throw new BlindrelayException(
          "A filter compares strings, numbers, booleans and null. Index a value inside the object"
              + " or list, and filter on that.");
    }
    if (scalar.isBoolean()) {
      return new byte[] {BOOLEAN, (byte) (scalar.getAsBoolean() ? 1 : 0)};
    }
    return scalar.isNumber() ? number(scalar.getAsString()) : encode(scalar.getAsString());
  }

  /** A field's value. Text that is equal but for how its characters are composed is one value. */
  static byte[] encodeField(JsonElement value) {
    return value instanceof JsonPrimitive text && text.isString()
        ? encode(Spellings.composed(text.getAsString()))
        : encode(value);
  }

  static byte[] encode(String text) {
    if (text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
      throw new BlindrelayException("The text holds half of a character. Remove or complete it.");
    }
    return new Encoder(text.length() + 1).u8(STRING).raw(text.getBytes(UTF_8)).toBytes();
  }

  /** The sign, then the exponent, the digits and a zero, all inverted if it is negative. */
  private static byte[] number(String literal) {
    BigDecimal number;
    try {
      number = new BigDecimal(literal).stripTrailingZeros();
    } catch (NumberFormatException e) {
      throw new BlindrelayException("A filter needs a finite number, not " + literal + ".", e);
    }
    Encoder out = new Encoder().u8(NUMBER).u8(number.signum() + 1);
    if (number.signum() != 0) {
      int mask = number.signum() < 0 ? -1 : 0;
      // No stored number comes near these bounds, so clamping changes no comparison with one.
      long exponent = (long) number.precision() - number.scale() + EXPONENT_BIAS;
      out.fixed(Math.max(0, Math.min(exponent, 2 * EXPONENT_BIAS - 1)) ^ mask, EXPONENT_BYTES);
      number.unscaledValue().abs().toString().chars().forEach(digit -> out.u8(digit ^ mask));
      out.u8(mask);
    }
    return out.toBytes();
  }

  /** Returns null for {@link #NONE}. */
  static @Nullable JsonElement decode(byte[] encoded) {
    return switch (encoded[0]) {
      case NULL -> JsonNull.INSTANCE;
      case BOOLEAN -> new JsonPrimitive(encoded[1] == 1);
      case NUMBER -> new JsonPrimitive(decodeNumber(new Decoder(encoded, 1, encoded.length - 1)));
      case STRING -> new JsonPrimitive(decodeString(encoded));
      default -> null;
    };
  }

  static String decodeString(byte[] encoded) {
    return new String(encoded, 1, encoded.length - 1, UTF_8);
  }

  private static BigDecimal decodeNumber(Decoder in) {
    int sign = in.u8() - 1;
    if (sign == 0) {
      return BigDecimal.ZERO;
    }
    int mask = sign < 0 ? -1 : 0;
    int exponent = (int) ((in.fixed(EXPONENT_BYTES) ^ mask) & 0xffff) - EXPONENT_BIAS;
    StringBuilder digits = new StringBuilder();
    while (in.remaining() > 1) {
      digits.append((char) ((in.u8() ^ mask) & 0xff));
    }
    int scale = digits.length() - exponent;
    BigDecimal size = new BigDecimal(new BigInteger(digits.toString()), scale);
    return (sign < 0 ? size.negate() : size).setScale(Math.max(scale, 0));
  }
}
