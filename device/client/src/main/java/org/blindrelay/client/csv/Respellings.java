package org.blindrelay.client.csv;

import static java.util.stream.Collectors.toSet;

import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.format.FormatException;
import org.jspecify.annotations.Nullable;

/** Recognizes what a spreadsheet does to cells that nobody has edited, which must not be stored. */
final class Respellings {
  /** A spreadsheet shows a number with more whole digits than this with an exponent. */
  private static final int SHOWN_DIGITS = 11;

  private static final int KEPT_DIGITS = 15;
  private static final int MAX_PADDED_DIGITS = 20;
  private static final int MAX_TRAILING_ZEROS = 4;
  private static final String ADVICE = "; format the column as text, and enter it again";

  private Respellings() {}

  /** Throws if a cell has lost digits, or is only the stored text in a spreadsheet's spelling. */
  static void check(String cell, @Nullable JsonElement present) {
    BigDecimal given = Cells.decimal(cell);
    FormatException.check(
        given == null
            || !cell.matches(".*[eE]\\+.*")
            || given.scale() >= 0
            || given.precision() - given.scale() <= SHOWN_DIGITS,
        "may be a long number that a spreadsheet has rounded" + ADVICE);
    if (present instanceof JsonPrimitive stored
        && (isRounded(cell, stored.getAsString())
            || (stored.isString() && isRespelled(cell, stored.getAsString())))) {
      throw new FormatException(
          "may be what a spreadsheet has made of '" + stored.getAsString() + "'" + ADVICE);
    }
  }

  /** A number without its needless zeros and sign. Other text stays as it is. */
  static String shortest(String text) {
    BigDecimal number = Cells.decimal(text);
    return number == null ? text : number.stripTrailingZeros().toPlainString();
  }

  /** What a spreadsheet may make of a key, other than a number with an exponent. */
  static Set<String> of(String key) {
    BigDecimal number = Cells.decimal(key);
    return number == null
        ? Set.of()
        : Stream.concat(Stream.of(number), rounded(number, KEPT_DIGITS))
            .map(each -> each.stripTrailingZeros().toPlainString())
            .collect(toSet());
  }

  /** A shortest number with each count of leading and trailing zeros that is usual. */
  static Stream<String> padded(String number) {
    String fraction = number.contains(".") ? number : number + ".";
    return Stream.concat(
        withLeadingZeros(number, MAX_PADDED_DIGITS - number.length()),
        Stream.iterate(fraction + "0", each -> each + "0")
            .limit(MAX_TRAILING_ZEROS)
            .flatMap(each -> withLeadingZeros(each, 2)));
  }

  private static Stream<String> withLeadingZeros(String number, int most) {
    return Stream.iterate(number, each -> "0" + each).limit(1 + Math.max(0, most));
  }

  private static Stream<BigDecimal> rounded(BigDecimal exact, int digits) {
    return Stream.of(RoundingMode.HALF_UP, RoundingMode.DOWN)
        .map(mode -> exact.round(new MathContext(digits, mode)));
  }

  private static boolean isRounded(String cell, String stored) {
    BigDecimal given = Cells.decimal(cell);
    BigDecimal exact = Cells.decimal(stored);
    if (given == null || exact == null || given.compareTo(exact) == 0) {
      return false;
    }
    boolean fillsItsCell = hasExponent(cell) || cell.length() >= SHOWN_DIGITS;
    int digits = fillsItsCell ? Math.min(given.precision(), KEPT_DIGITS) : KEPT_DIGITS;
    return rounded(exact, digits).anyMatch(each -> each.compareTo(given) == 0);
  }

  private static boolean isRespelled(String cell, String stored) {
    return !cell.equals(stored)
        && ((hasExponent(cell) ? shortest(cell) : cell).equals(shortest(stored))
            || DateSpellings.isRespelled(cell, stored)
            || (cell.matches("TRUE|FALSE") && cell.equalsIgnoreCase(stored)));
  }

  private static boolean hasExponent(String number) {
    return number.contains("E");
  }
}
