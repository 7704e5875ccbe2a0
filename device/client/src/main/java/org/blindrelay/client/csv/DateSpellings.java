package org.blindrelay.client.csv;

import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Text that a spreadsheet takes for a date, and writes back in its own way. */
final class DateSpellings {
  private static final String MONTHS = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec";
  private static final String PART =
      "(?:[0-9]{1,4}|"
          + MONTHS
          + "|sept|january|february|march|april|june|july|august|september|october|november|december)";
  private static final String GAP = "[-/., ]{1,2}";
  private static final Pattern DATE =
      Pattern.compile(
          ("(" + PART + "(?:" + GAP + PART + "){1,2})")
              + "(?:[ t]([0-9]{1,2}):([0-9]{2})(?::[0-9]{2})?(?: ([ap])m)?)?");

  private DateSpellings() {}

  /** The same for all spellings of a date, whatever the order of its parts. Null for other text. */
  static @Nullable String parts(String text) {
    Matcher date = DATE.matcher(text.toLowerCase(Locale.ROOT));
    if (!date.matches()) {
      return null;
    }
    List<Integer> day =
        Stream.of(date.group(1).split(GAP, -1))
            .map(DateSpellings::number)
            .sorted()
            .collect(toList());
    int hour = number(date.group(2));
    if (date.group(4) != null) {
      hour = hour % 12 + (date.group(4).equals("p") ? 12 : 0);
    }
    return day + " " + hour + ":" + number(date.group(3));
  }

  /** A spreadsheet writes three numbers or a month's name, and leaves 2027-01-31 as it is. */
  static boolean mayBeASpreadsheets(String cell) {
    return parts(cell) != null && !cell.matches("[0-9]{4}-.*|[0-9]+" + GAP + "[0-9]+");
  }

  /** One that is written in the same way as the stored one is someone's correction. */
  static boolean isRespelled(String cell, String stored) {
    String parts = parts(stored);
    return parts != null
        && parts.equals(parts(cell))
        && mayBeASpreadsheets(cell)
        && !namesAnotherMonth(cell, stored)
        && (!shape(cell).equals(shape(stored)) || unpadded(cell).equals(unpadded(stored)));
  }

  private static boolean namesAnotherMonth(String cell, String stored) {
    Matcher month = Pattern.compile(MONTHS).matcher(cell.toLowerCase(Locale.ROOT));
    return stored.matches("[0-9]{4}-[0-9]{2}-.*")
        && month.find()
        && number(month.group()) != number(stored.substring(5, 7));
  }

  private static String unpadded(String date) {
    return date.replaceAll("\\b0(?=[0-9])", "");
  }

  private static String shape(String date) {
    return date.replaceAll("[A-Za-z]+", "a").replaceAll("[0-9]{4}", "y").replaceAll("[0-9]+", "n");
  }

  private static int number(@Nullable String part) {
    if (part == null) {
      return 0;
    }
    return Character.isDigit(part.charAt(0))
        ? Integer.parseInt(part) % 100
        : MONTHS.indexOf(part.substring(0, 3)) / 4 + 1;
  }
}
