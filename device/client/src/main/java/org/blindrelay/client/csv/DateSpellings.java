package org.blindrelay.client.csv;

import static java.util.Collections.disjoint;
import static java.util.stream.Collectors.toList;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Text that a spreadsheet takes for a date, and writes back in its own way. */
final class DateSpellings {
  private static final String PART = "(?:[0-9]{1,4}|\\p{L}{3,12})";
  private static final String GAP = "[-/., ]{1,2}";
  private static final Pattern DATE =
      Pattern.compile(
          ("(" + PART + "(?:" + GAP + PART + "){1,2})\\.?")
              + "(?:[ t]([0-9]{1,2}):([0-9]{2})(?::[0-9]{2})?(?: ([ap])m)?)?");

  private DateSpellings() {}

  /**
   * What the text may stand for, whatever the order of its parts. Two spellings of a date share one
   * of these. Other text has none.
   */
  static Set<String> readings(String text) {
    return readings(text, false);
  }

  /** Those too of a day and month to which a spreadsheet has added the year. */
  static Set<String> origins(String cell) {
    return readings(cell, true);
  }

  private static Set<String> readings(String text, boolean alsoWithoutYear) {
    Set<String> readings = new HashSet<>();
    Matcher date = DATE.matcher(text.toLowerCase(Locale.ROOT));
    if (!date.matches() || text.chars().noneMatch(Character::isDigit)) {
      return readings;
    }
    int hour = number(date.group(2));
    if (date.group(4) != null) {
      hour = hour % 12 + (date.group(4).equals("p") ? 12 : 0);
    }
    String time = " " + hour + ":" + number(date.group(3));
    List<String> parts = List.of(date.group(1).split(GAP, -1));
    Consumer<List<Integer>> add = day -> readings.add(day + time);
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
    boolean hasGainedAYear = disjoint(meant, readings(cell));
    boolean hasLostSeconds = stored.startsWith(cell + ":");
    return hasGainedAYear
        || hasLostSeconds
        || (mayBeASpreadsheets(cell)
            && !namesAnotherMonth(cell, stored)
            && (!shape(cell).equals(shape(stored)) || shortened(cell).equals(shortened(stored))));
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
