package org.blindrelay.client.csv;

import static java.util.stream.Collectors.toList;

import com.google.gson.JsonElement;
import com.google.gson.JsonPrimitive;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.blindrelay.client.Form;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/** Turns values into cells' text, and back. */
final class Cells {
  /** Text that a spreadsheet may run, and such text behind the apostrophes that stop that. */
  private static final Pattern FORMULA =
      Pattern.compile("'*+(?:[\\t\\r\\n]|[\\s\\p{Z}\\p{Cc}\\p{Cf}]*+[-=+@＝＋－＠])");

  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?(E[-+][0-9]{2})?");

  /** As programs and typists write them. "12E5", "4E-1" and "+4755501000" may be no quantities. */
  private static final Pattern OTHER_NUMBER =
      Pattern.compile(
          "[-+−]?((0|[1-9][0-9]*)?\\.[0-9]+([eE][-+]?[0-9]+)?|[1-9]e[-+][0-9]+)|−(0|[1-9][0-9]*)");

  /** With thousands separators, as a spreadsheet shows it. Plain spaces are as in phone numbers. */
  private static final Pattern GROUPED_NUMBER =
      Pattern.compile(
          "[-−]?[1-9][0-9]{0,2}(([,'’\\u00a0\\u202f][0-9]{3})++([.,][0-9]+)?"
              + "|(\\.[0-9]{3})++,[0-9]+|(\\.[0-9]{3}){2})");

  private static final DateTimeFormatter TIMES =
      DateTimeFormatter.ofPattern("[h:mm[':00'] a][H:mm[':00']]", Locale.US)
          .withResolverStyle(ResolverStyle.STRICT);

  /** Those that can be read in one way only. With slashes, either day or month may come first. */
  private static final DateTimeFormatter DATES =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern("[uuuu-M-d][uuuu/M/d][d.M.uuuu][d MMM uuuu][d-MMM-uuuu]")
          .appendPattern("[uuuu.M.d][d MMMM uuuu][MMMM d, uuuu][MMM d, uuuu]")
          .toFormatter(Locale.ENGLISH)
          .withResolverStyle(ResolverStyle.STRICT);

  /** How programs write a date that has no time. Any other time would be lost, so is refused. */
  private static final Pattern MIDNIGHT = Pattern.compile("[ T]0?0:00(:00(\\.0+)?)?$");

  private static final Pattern LOOSE_NUMBER =
      Pattern.compile("[-+]?[0-9]{0,100}\\.?[0-9]{1,100}([eE][-+]?[0-9]{1,2})?");
  private static final Pattern MAYBE_THOUSANDS =
      Pattern.compile("[-+−]?[1-9][0-9]{0,2}[.,][0-9]{3}");
  private static final Pattern DECIMAL_COMMA =
      Pattern.compile("[-+−]?([0-9.]++,([0-9]{1,2}|[0-9]{4,})|(0|[0-9.]{4,}+),[0-9]{3})");

  private static final Pattern GROUPED_BY_POINTS =
      Pattern.compile("[-+−]?[1-9][0-9]{0,2}(\\.[0-9]{3}){2,}+(,[0-9]+)?");

  private static final String NO_LISTS =
      "cannot be filled in from a cell; copy lists as JSON Lines";

  private Cells() {}

  /** Text that could run as a formula gets an apostrophe before it. Numbers stay numbers. */
  static String write(@Nullable JsonElement value) {
    if (value instanceof JsonPrimitive text && text.isString()) {
      return guard(text.getAsString());
    }
    return value == null || value.isJsonNull() ? "" : Json.print(value);
  }

  static String guard(String text) {
    return FORMULA.matcher(text).lookingAt() ? "'" + text : text;
  }

  static String unguard(String cell) {
    return cell.startsWith("'") && FORMULA.matcher(cell).lookingAt() ? cell.substring(1) : cell;
  }

  /**
   * Without a form, a number or a truth value is one, unless the place holds text now. A key names
   * its row, so it is a number only in the usual spelling.
   */
  static JsonElement readUntyped(
      String cell, @Nullable JsonElement present, char separator, boolean isKey) {
    if (present instanceof JsonPrimitive old && !old.isString()) {
      return old.isBoolean() ? truth(cell) : number(cell, separator);
    }
    if (present instanceof JsonPrimitive) {
      return new JsonPrimitive(unguard(cell));
    } else if (cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false")) {
      return truth(cell);
    }
    FormatException.check(!isList(cell), NO_LISTS);
    String digits = withPoint(cell, separator);
    boolean isNumber =
        NUMBER.matcher(digits).matches()
            || (!isKey && OTHER_NUMBER.matcher(digits).matches())
            || GROUPED_NUMBER.matcher(cell).matches();
    return isNumber ? number(cell, separator) : new JsonPrimitive(unguard(cell));
  }

  private static boolean isList(String cell) {
    try {
      return cell.startsWith("[") && Json.parse(cell).isJsonArray();
    } catch (FormatException e) {
      return false;
    }
  }

  /** Null unless the text is a number, with a point as its decimal mark. */
  static @Nullable BigDecimal decimal(String text) {
    return LOOSE_NUMBER.matcher(text).matches() ? new BigDecimal(text) : null;
  }

  /** Files with semicolons come from places where the decimal mark is a comma. */
  static String withPoint(String cell, char separator) {
    return separator == ',' ? cell : cell.replace(',', '.');
  }

  static JsonElement read(String cell, Form.Field field, char separator) {
    return switch (field.kind()) {
      case LINE, TEXT -> new JsonPrimitive(unguard(cell));
      case NUMBER -> number(cell, separator);
      case CHECK -> truth(cell);
      case DATE -> date(cell);
      case TIME -> time(cell);
      case CHOICE -> choice(unguard(cell), field);
      default -> throw new FormatException(NO_LISTS);
    };
  }

  private static JsonElement number(String given, char separator) {
    String cell = given.replace('−', '-');
    if (separator != ',') {
      checkHasOneMeaning(cell);
    }
    String digits = withPoint(cell, separator);
    FormatException.check(
        LOOSE_NUMBER.matcher(digits).matches(),
        "is not a number; write it as 1234.5, with no unit or thousands separator");
    return Json.parse(new BigDecimal(digits).toPlainString());
  }

  /** Throws for 12,500 and 12.500, which are twelve and a half in some places only. */
  static void checkHasOneMeaning(String number) {
    if (MAYBE_THOUSANDS.matcher(number).matches()) {
      throw new FormatException(
          ("may have a thousands separator; write " + number.replaceAll("[.,]", ""))
              + (" if it has, and " + number + "0 if it has not"));
    }
  }

  /** Whether it is a number whose point, if any, is no decimal mark: 11,5, 1.234,5 or 1.250.000. */
  static boolean showsThatPointsMayGroup(String cell) {
    return DECIMAL_COMMA.matcher(cell).matches() || GROUPED_BY_POINTS.matcher(cell).matches();
  }

  private static JsonElement truth(String cell) {
    return switch (cell.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "1" -> new JsonPrimitive(true);
      case "false", "no", "0" -> new JsonPrimitive(false);
      default -> throw new FormatException("must be true, false, yes or no");
    };
  }

  private static JsonElement date(String cell) {
    try {
      String day = MIDNIGHT.matcher(cell).replaceFirst("").replaceFirst("(?i)\\bSept\\b", "Sep");
      return new JsonPrimitive(LocalDate.parse(day, DATES).toString());
    } catch (DateTimeParseException e) {
      throw new FormatException("is not a date such as 2027-01-31; format the column so", e);
    }
  }

  private static JsonElement time(String cell) {
    try {
      return new JsonPrimitive(LocalTime.parse(cell.toUpperCase(Locale.ROOT), TIMES).toString());
    } catch (DateTimeParseException e) {
      throw new FormatException("is not a time such as 09:30; format the column so", e);
    }
  }

  /** Case is passed over only if no choice is spelled just so. */
  private static JsonElement choice(String cell, Form.Field field) {
    List<Form.Choice> fitting = choicesThat(cell::equals, field);
    if (fitting.isEmpty()) {
      fitting = choicesThat(cell::equalsIgnoreCase, field);
    }
    FormatException.check(!fitting.isEmpty(), "must be one of " + labelsOf(field.choices()));
    FormatException.check(
        fitting.size() == 1, "may be any of " + labelsOf(fitting) + "; set it in the report");
    return new JsonPrimitive(fitting.get(0).value());
  }

  private static List<Form.Choice> choicesThat(Predicate<String> fits, Form.Field field) {
    return field.choices().stream()
        .filter(each -> fits.test(each.value()) || fits.test(each.label()))
        .collect(toList());
  }

  private static List<String> labelsOf(List<Form.Choice> choices) {
    return choices.stream().map(Form.Choice::label).collect(toList());
  }
}
