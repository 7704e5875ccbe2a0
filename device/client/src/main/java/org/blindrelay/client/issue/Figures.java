package org.blindrelay.client.issue;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The numbers, dates and times in a table's cell, which must stay on one line: 1250 over 2.25 reads
 * as two numbers. Issued files are verified by these rules, so a change needs a new layout.
 */
final class Figures {
  /** So many digits fit across A4. */
  static final int ACROSS = 76;

  /** In digits, as are a column's padding and the room that it gets for words. */
  private static final int LONGEST = 60;

  private static final int PADDING = 2;
  private static final int LEAST = 6;

  /** Nothing in it needs escaping. */
  private static final Pattern FIGURE = Pattern.compile("[-−+.]?[0-9](?:[-+0-9.,:/'eE]*[0-9])?");

  private Figures() {}

  /** The length of the longest one that can be kept on a line, or 0. */
  static int longestIn(String text) {
    int longest = 0;
    for (Matcher found = FIGURE.matcher(text); found.find(); ) {
      longest = isKept(found.group()) ? Math.max(longest, found.group().length()) : longest;
    }
    return longest;
  }

  /** In digits, of a column whose longest figure has that many. */
  static int widthOfColumn(int longest) {
    return Math.max(longest, LEAST) + PADDING;
  }

  /** The most, up to a limit, with which no part of a table is wider than the paper. */
  static int columnsInEachPart(int[] widths, int limit) {
    int each = limit;
    while (each > 1 && !fitAcross(widths, each)) {
      each = evenShare(widths.length, each - 1);
    }
    return each;
  }

  /** How many columns each part gets, if the parts are as few and as even as can be. */
  static int evenShare(int columns, int most) {
    int parts = (columns + most - 1) / most;
    return (columns + parts - 1) / parts;
  }

  /** Whether each part of so many columns does, beside the rows' numbers if there are several. */
  private static boolean fitAcross(int[] widths, int each) {
    int numbers = each < widths.length ? widthOfColumn(0) : 0;
    return IntStream.range(0, widths.length)
        .filter(from -> from % each == 0)
        .map(from -> Arrays.stream(widths, from, Math.min(from + each, widths.length)).sum())
        .allMatch(width -> numbers + width <= ACROSS);
  }

  static String keptWhole(String html) {
    StringBuilder out = new StringBuilder();
    int end = 0;
    for (Matcher found = FIGURE.matcher(html); found.find(); end = found.end()) {
      String figure = found.group();
      out.append(html, end, found.start());
      out.append(isKept(figure) ? "<span>" + figure + "</span>" : figure);
    }
    return out.append(html, end, html.length()).toString();
  }

  private static boolean isKept(String figure) {
    return figure.length() > 1 && figure.length() <= LONGEST;
  }
}
