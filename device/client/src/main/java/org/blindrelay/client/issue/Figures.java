package org.blindrelay.client.issue;

import java.util.Arrays;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The numbers, dates and times in a table's cell, which must stay on one line: 1250 over 2.25 reads
 * as two numbers. Issued files are verified by these rules, so a change needs a new layout.
 */
final class Figures {
  /** So many digits fit across A4. */
  static final int ACROSS = 75;

  /** In digits, as are a column's padding and the room that it gets for words. */
  private static final int LONGEST = 60;

  private static final int PADDING = 1;
  private static final int LEAST = 6;

  /** With the letters that cling to it, so that a search of the file finds NC-2027-015. */
  private static final Pattern WORD = Pattern.compile("[-−+.,:/'0-9A-Za-z]+");

  /** A browser breaks this only if its column is narrower. */
  private static final Pattern PLAIN = Pattern.compile("(?<![^ \n])[0-9][0-9.,:]*(?![^ \n])");

  private Figures() {}

  /** The width in digits of the widest one that can be kept on a line, or 0. */
  static int longestIn(String text) {
    int longest = 0;
    for (Matcher found = WORD.matcher(text); found.find(); ) {
      longest = Math.max(longest, width(found.group()));
    }
    return longest;
  }

  /** In digits, of a column whose longest figure has that many. */
  static int widthOfColumn(int longest) {
    return Math.max(longest + 1, LEAST) + PADDING;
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

  /** The start tag of a cell with this text, which gives its plain numbers room. */
  static String cellOf(String text) {
    int width = longestIn(text);
    return width >= LEAST ? "<td style=\"min-width: " + (width + 1) + "ch\">" : "<td>";
  }

  /** The text as HTML, with each figure that is no plain number in a span. */
  static String keptWhole(String text, UnaryOperator<String> escape) {
    StringBuilder out = new StringBuilder();
    Matcher plain = PLAIN.matcher(text).useTransparentBounds(true);
    int end = 0;
    for (Matcher found = WORD.matcher(text); found.find(); ) {
      if (width(found.group()) > 0 && !plain.region(found.start(), found.end()).matches()) {
        out.append(escape.apply(text.substring(end, found.start())));
        out.append("<span>").append(found.group()).append("</span>");
        end = found.end();
      }
    }
    return out.append(escape.apply(text.substring(end))).toString();
  }

  /** In digits, of which a letter may take two. It is 0 unless the word is a figure. */
  private static int width(String word) {
    int width = word.length() + (int) word.chars().filter(Character::isLetter).count();
    return width > 1 && width <= LONGEST && word.chars().anyMatch(Character::isDigit) ? width : 0;
  }
}
