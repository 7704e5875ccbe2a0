package org.blindrelay.merge;

import com.google.gson.JsonPrimitive;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.blindrelay.format.FormatException;
import org.jspecify.annotations.Nullable;

/** A JSON number that keeps the digits it was written with. */
public final class ExactNumber extends Number {
  private static final long serialVersionUID = 1;

  /** On each side of the point, when written without an exponent. Bounds the cost of a sum. */
  static final int MAX_DIGITS = 480;

  static final int MAX_CHARACTERS = 1000;

  private static final Pattern SYNTAX =
      Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][-+]?[0-9]{1,4})?");

  private final String literal;

  /** The literal must have passed {@link #parse}, or come from {@link #format}. */
  public ExactNumber(String literal) {
    this.literal = literal;
  }

  /** It refuses what {@link #parse} does. */
  static JsonPrimitive of(String literal) {
    parse(literal);
    return new JsonPrimitive(new ExactNumber(literal));
  }

  /** Returns the literal's value, if it is a JSON number within the limits. */
  public static BigDecimal parse(String literal) {
    return parse(literal, MAX_DIGITS);
  }

  /** As {@link #parse}, with room for the few more digits that concurrent increments can add. */
  public static BigDecimal parseSum(String literal) {
    return parse(literal, MAX_DIGITS + 16);
  }

  private static BigDecimal parse(String literal, int maxDigits) {
    if (literal.length() <= MAX_CHARACTERS && SYNTAX.matcher(literal).matches()) {
      BigDecimal value = new BigDecimal(literal);
      if (value.scale() <= maxDigits && value.precision() - value.scale() <= maxDigits) {
        return value;
      }
    }
    throw new FormatException(
        "a number must be finite, with at most "
            + MAX_DIGITS
            + " digits on each side of its point; store "
            + Json.abbreviate(literal)
            + " as a string");
  }

  /** One spelling for each value, however it was summed. */
  public static String format(BigDecimal value) {
    return value.signum() == 0 ? "0" : value.stripTrailingZeros().toPlainString();
  }

  @Override
  public int intValue() {
    return new BigDecimal(literal).intValue();
  }

  @Override
  public long longValue() {
    return new BigDecimal(literal).longValue();
  }

  @Override
  public float floatValue() {
    return Float.parseFloat(literal);
  }

  @Override
  public double doubleValue() {
    return Double.parseDouble(literal);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ExactNumber that && literal.equals(that.literal);
  }

  @Override
  public int hashCode() {
    return literal.hashCode();
  }

  @Override
  public String toString() {
    return literal;
  }
}
