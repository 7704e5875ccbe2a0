package org.blindrelay.client.csv;

import static java.util.Collections.disjoint;
import static java.util.stream.Collectors.toList;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Text that a spreadsheet takes for a date or a time, and writes back in its own way. */
final class DateSpellings {
  private static final String PART = "(?:[0-9]{1,4}|\\p{L}{3,12})";
  private static final String GAP = "[-/., ]{1,2}";
  private static final String DAY = "(" + PART + "(?:" + GAP + PART + "){1,2})\\.?";
  private static final String TIME =
      "([0-9]{1,4}):([0-9]{1,2})(?::([0-9]{1,2}(?:[.,][0-9]{1,9})?))?(?:\\p{Zs}?([ap])m)?";

  /** Minutes and seconds, which a spreadsheet tells from hours and minutes by their fraction. */
  private static final Pattern WITHOUT_HOUR = Pattern.compile("[0-9]{1,2}:[0-9]{1,2}[.,][0-9]+");

  /** Its groups are the day, hour, minute, seconds and half of the day. Any may be missing. */
  private static final Pattern DATE =
      Pattern.compile("(?:" + DAY + ")?(?:(?:^|[ t])" + TIME + ")?");

  private static final BigDecimal SIXTY = BigDecimal.valueOf(60);
  private static final int MINUTES_A_DAY = 24 * 60;

  private DateSpellings() {}

  /**
   * What the text may stand for, whatever the order of its parts. Two spellings of a date share one
   * of these. Other text has none.
   */
  static Set<String> readings(String text) {
    Set<String> readings = readings(text, false);
    Stream.concat(roundings(text, 0), roundings(text, 1))
        .forEach(rounded -> readings.addAll(readings(rounded, false)));
    return readings;
  }

  /** A time with a fraction, to so many decimals. With one, a spreadsheet may show no hour. */
  private static Stream<String> roundings(String text, int decimals) {
    Matcher date = matcher(text);
    if (!date.matches() || secondsOf(date).scale() < Math.max(decimals, 1)) {
      return Stream.empty();
    }
    BigDecimal[] carried =
        secondsOf(date).setScale(decimals, RoundingMode.HALF_UP).divideAndRemainder(SIXTY);
    int minutes = minutesOf(date) + carried[0].intValue();
    String rest = minutes % 60 + ":" + carried[1].setScale(decimals, RoundingMode.HALF_UP);
    String whole = (date.group(1) == null ? "" : date.group(1) + " ") + minutes / 60 + ":" + rest;
    return Stream.concat(
        decimals == 1 ? Stream.of(whole, rest) : Stream.of(whole),
        minutes == MINUTES_A_DAY
            ? daysAfter(date.group(1)).map(day -> day + "0:" + rest)
            : Stream.empty());
  }

  /** By each order in which its parts may be meant. Each has a space after it. */
  private static Stream<String> daysAfter(@Nullable String day) {
    return day == null
        ? Stream.of("")
        : days(List.of(day.split(GAP, -1))).map(each -> each.plusDays(1) + " ");
  }

  /** The days that a cell may name, as 2027-01-05. */
  static Stream<String> isoDays(String cell) {
    Matcher date = matcher(cell);
    return date.matches() ? days(partsOf(date)).map(LocalDate::toString) : Stream.empty();
  }

  private static Stream<LocalDate> days(List<String> parts) {
    return parts.size() < 3
        ? Stream.empty()
        : Stream.of(List.of(0, 1, 2), List.of(2, 1, 0), List.of(2, 0, 1))
            .flatMap(at -> days(parts.get(at.get(0)), parts.get(at.get(1)), parts.get(at.get(2))));
  }

  private static Stream<LocalDate> days(String year, String month, String day) {
    if (!year.matches("([0-9]{2}){1,2}") || !day.matches("[0-9]{1,2}")) {
      return Stream.empty();
    }
    return meanings(month).stream()
        .filter(each -> each >= 1 && each <= 12)
        .map(each -> YearMonth.of(2000 + number(year), each))
        .filter(each -> each.isValidDay(number(day)))
        .map(each -> each.atDay(number(day)));
  }

  private static Set<Integer> meanings(String part) {
    return Character.isDigit(part.charAt(0)) ? Set.of(number(part)) : MonthNames.of(part);
  }

  /**
   * Those too of a day and month to which a spreadsheet has added the year, or a month its first
   * day.
   */
  static Set<String> origins(String cell) {
    Set<String> origins = readings(cell, true);
    monthsBegunBy(cell).forEach(month -> origins.addAll(readings(month)));
    return origins;
  }

  /** The cell without a 1 that may be its day. 1.2.30 is more likely a section's number. */
  private static Stream<String> monthsBegunBy(String cell) {
    Matcher date = matcher(cell);
    List<String> parts = date.matches() && minutesOf(date) == 0 ? partsOf(date) : List.of();
    if (parts.size() < 3 || cell.matches("[0-9]\\.[0-9]{1,2}\\.[0-9]{2}")) {
      return Stream.empty();
    }
    int year = parts.get(0).matches("[0-9]{4}") ? 0 : 2;
    return (year == 0 ? Stream.of(2) : Stream.of(0, 1))
        .filter(day -> parts.get(day).matches("0?1") && parts.get(year).matches("(19|20)?[0-9]{2}"))
        .map(day -> parts.get(3 - year - day))
        .filter(month -> month.matches("0?[1-9]|1[0-2]|\\p{L}+"))
        .map(month -> month + "-" + parts.get(year));
  }

  private static Matcher matcher(String text) {
    return DATE.matcher(
        WITHOUT_HOUR.matcher(text).matches() ? "0:" + text : text.toLowerCase(Locale.ROOT));
  }

  private static List<String> partsOf(Matcher date) {
    return date.group(1) == null ? List.of() : List.of(date.group(1).split(GAP, -1));
  }

  private static Set<String> readings(String text, boolean alsoWithoutYear) {
    Set<String> readings = new HashSet<>();
    Matcher date = matcher(text);
    if (!date.matches() || text.chars().noneMatch(Character::isDigit)) {
      return readings;
    }
    List<String> parts = partsOf(date);
    Consumer<List<Integer>> add = day -> readings.add(day + " " + minutesOf(date));
    forEachDay(parts, List.of(), add);
    if (alsoWithoutYear && parts.size() == 3) {
      if (parts.get(0).matches("20[2-9][0-9]")) {
        forEachDay(parts.subList(1, 3), List.of(), add);
      } else if (parts.get(2).matches("(20)?[2-9][0-9]")) {
        forEachDay(parts.subList(0, 2), List.of(), add);
      }
    }
    return readings;
  }

  private static int minutesOf(Matcher date) {
    int hour = date.group(2) == null ? 0 : Integer.parseInt(date.group(2));
    if (date.group(5) != null) {
      hour = hour % 12 + (date.group(5).equals("p") ? 12 : 0);
    }
    return hour * 60 + number(date.group(3));
  }

  /** A word can be one month in one language and another in the next. */
  private static void forEachDay(
      List<String> parts, List<Integer> read, Consumer<List<Integer>> action) {
    if (read.size() == parts.size()) {
      action.accept(read.stream().sorted().collect(toList()));
      return;
    }
    for (int next : meanings(parts.get(read.size()))) {
      forEachDay(parts, Stream.concat(read.stream(), Stream.of(next)).collect(toList()), action);
    }
  }

  static boolean isRespelled(String cell, String stored) {
    Matcher given = matcher(cell);
    return given.matches()
        && isPadded(cell)
        && Stream.concat(Stream.of(stored), roundings(stored, secondsOf(given).scale()))
            .anyMatch(shown -> isRewritten(cell, shown));
  }

  /** A spreadsheet never writes the ratios 1:5 and 1:75, or the clause 3:12.1. */
  private static boolean isPadded(String cell) {
    return WITHOUT_HOUR.matcher(cell).matches()
        ? cell.matches("[0-9]{2}:[0-9]{2}[.,][0-9]")
        : !cell.matches(".*:[0-9](?![0-9]).*|[^:]*:[6-9].*");
  }

  /** One that is written in the same way as the stored one is someone's correction. */
  private static boolean isRewritten(String cell, String stored) {
    Set<String> meant = readings(stored, false);
    if (meant.isEmpty() || disjoint(meant, origins(cell))) {
      return false;
    }
    Matcher given = matcher(cell);
    Matcher kept = matcher(stored);
    if (given.matches() && kept.matches() && Objects.equals(given.group(1), kept.group(1))) {
      // The minute is the same too, so only other seconds would be news.
      BigDecimal seconds = secondsOf(given);
      return given.group(4) == null
          || seconds.compareTo(secondsOf(kept).setScale(seconds.scale(), RoundingMode.DOWN)) == 0;
    }
    boolean hasGainedAPart = disjoint(meant, readings(cell, false));
    return hasGainedAPart
        || (mayBeASpreadsheets(cell)
            && !namesAnotherMonth(cell, stored)
            && (!shape(cell).equals(shape(stored)) || shortened(cell).equals(shortened(stored))));
  }

  private static BigDecimal secondsOf(Matcher date) {
    return date.group(4) == null
        ? BigDecimal.ZERO
        : new BigDecimal(date.group(4).replace(',', '.'));
  }

  /** A spreadsheet writes three numbers or a month's name, and leaves 2027-01-31 as it is. */
  private static boolean mayBeASpreadsheets(String cell) {
    return !cell.matches("[0-9]{4}-.*|[0-9]+" + GAP + "[0-9]+");
  }

  private static boolean namesAnotherMonth(String cell, String stored) {
    Matcher month = Pattern.compile("\\p{L}{3,}").matcher(cell.toLowerCase(Locale.ROOT));
    return stored.matches("[0-9]{4}-[0-9]{2}-.*")
        && month.find()
        && !MonthNames.of(month.group()).contains(number(stored.substring(5, 7)));
  }

  private static String shortened(String date) {
    return date.toLowerCase(Locale.ROOT).replaceAll("\\b0(?=[0-9])|(?<=\\p{L}{3})\\p{L}+", "");
  }

  private static String shape(String date) {
    return date.replaceAll("\\p{L}+", "a").replaceAll("[0-9]{4}", "y").replaceAll("[0-9]+", "n");
  }

  private static int number(@Nullable String part) {
    return part == null ? 0 : Integer.parseInt(part) % 100;
  }
}
