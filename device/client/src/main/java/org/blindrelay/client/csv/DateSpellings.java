package org.blindrelay.client.csv;

import static java.util.Collections.disjoint;
import static java.util.stream.Collectors.toList;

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
      "([0-9]{1,2}):([0-9]{2})(?::([0-9]{2}(?:[.,][0-9]{1,9})?))?(?:\\p{Zs}?([ap])m)?";

  /** Its groups are the day, hour, minute, seconds and half of the day. Any may be missing. */
  private static final Pattern DATE =
      Pattern.compile("(?:" + DAY + ")?(?:(?:^|[ t])" + TIME + ")?");

  private DateSpellings() {}

  /**
   * What the text may stand for, whatever the order of its parts. Two spellings of a date share one
   * of these. Other text has none.
   */
  static Set<String> readings(String text) {
    return readings(text, false);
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
    List<String> parts = date.matches() && timeOf(date).equals("0:0") ? partsOf(date) : List.of();
    if (parts.size() < 3 || cell.matches("[0-9]\\.[0-9]{1,2}\\.[0-9]{2}")) {
      return Stream.empty();
    }
    int year = parts.get(0).matches("[0-9]{4}") ? 0 : 2;
    return (year == 0 ? Stream.of(2) : Stream.of(0, 1))
        .filter(day -> parts.get(day).matches("0?1") && parts.get(year).matches("(19|20)?[0-9]{2}"))
        .map(day -> parts.get(3 - year - day) + "-" + parts.get(year));
  }

  private static Matcher matcher(String text) {
    return DATE.matcher(text.toLowerCase(Locale.ROOT));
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
    Consumer<List<Integer>> add = day -> readings.add(day + " " + timeOf(date));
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

  private static String timeOf(Matcher date) {
    int hour = number(date.group(2));
    if (date.group(5) != null) {
      hour = hour % 12 + (date.group(5).equals("p") ? 12 : 0);
    }
    return hour + ":" + number(date.group(3));
  }

  /** A word can be one month in one language and another in the next. */
  private static void forEachDay(
      List<String> parts, List<Integer> read, Consumer<List<Integer>> action) {
    if (read.size() == parts.size()) {
      action.accept(read.stream().sorted().collect(toList()));
      return;
    }
    String part = parts.get(read.size());
    for (int next :
        Character.isDigit(part.charAt(0)) ? Set.of(number(part)) : MonthNames.of(part)) {
      forEachDay(parts, Stream.concat(read.stream(), Stream.of(next)).collect(toList()), action);
    }
  }

  /** One that is written in the same way as the stored one is someone's correction. */
  static boolean isRespelled(String cell, String stored) {
    Set<String> meant = readings(stored);
    if (meant.isEmpty() || disjoint(meant, origins(cell))) {
      return false;
    }
    Matcher given = matcher(cell);
    Matcher kept = matcher(stored);
    if (given.matches() && kept.matches() && Objects.equals(given.group(1), kept.group(1))) {
      // The minute is the same too, so only other seconds would be news.
      return (secondsOf(kept) + "00000000000").startsWith(secondsOf(given));
    }
    boolean hasGainedAPart = disjoint(meant, readings(cell));
    return hasGainedAPart
        || (mayBeASpreadsheets(cell)
            && !namesAnotherMonth(cell, stored)
            && (!shape(cell).equals(shape(stored)) || shortened(cell).equals(shortened(stored))));
  }

  private static String secondsOf(Matcher date) {
    return date.group(4) == null ? "" : date.group(4).replaceAll("[.,]", "");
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
