package org.blindrelay.client.forms;

import static org.blindrelay.format.FormatException.check;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;
import org.blindrelay.format.FormatException;

/**
 * Puts a pattern from ECMA-262's dialect, which is JSON Schema's, into that of RE2, which matches
 * in linear time. What the two would read differently is spelled out, or refused.
 */
final class TextPattern {
  /** Of a pattern with its counted repeats written out. It bounds memory, stack and time. */
  private static final int MAX_SIZE = 5000;

  private static final int MAX_DEPTH = 32;
  private static final int MAX_PROPERTIES = 100;

  /** RE2 takes quadratic time to sort the ranges of a class. */
  private static final int MAX_SPELLED_IN_CLASS = 50_000;

  private static final String SPACE =
      "\\t-\\r \\xa0\\x{1680}\\x{2000}-\\x{200a}\\x{2028}\\x{2029}\\x{202f}\\x{205f}\\x{3000}\\x{feff}-\\x{feff}";
  private static final String NOT_SPACE =
      "\\x00-\\x08\\x0e-\\x1f!-\\x9f\\xa1-\\x{167f}\\x{1681}-\\x{1fff}\\x{200b}-\\x{2027}"
          + "\\x{202a}-\\x{202e}\\x{2030}-\\x{205e}\\x{2060}-\\x{2fff}\\x{3001}-\\x{fefe}\\x{ff00}-\\x{10ffff}";

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\\\(?:[pP]\\{[\\w=]+\\}|u[0-9a-fA-F]{4}|x[0-9a-fA-F]{2}|c[A-Za-z]|.)|\\{\\d{1,9}(?:,\\d{0,9})?\\}|.");

  private final String source;
  private final Deque<Long> sizesAtGroups = new ArrayDeque<>();
  private boolean isInClass;
  private int properties;
  private int spelledInClass;
  private long size;
  private long sizeAtAtom;

  private TextPattern(String source) {
    this.source = source;
  }

  /** Tells whether a text has a match. Throws {@link FormatException} if RE2 could not. */
  static Predicate<String> compile(String source) {
    try {
      Pattern pattern = Pattern.compile(new TextPattern(source).translate());
      return text -> pattern.matcher(text).find();
    } catch (PatternSyntaxException | FormatException e) {
      throw new FormatException(
          ("the pattern " + source + " is not JSON Schema that a form can check: " + e.getMessage())
              + ". A pattern cannot look ahead or back, refer to a group, or count past 1,000",
          e);
    }
  }

  private String translate() {
    StringBuilder out = new StringBuilder();
    Matcher tokens = TOKEN.matcher(source);
    for (int at = 0; tokens.find(at); ) {
      String token = !isInClass && source.startsWith("(?:", at) ? "(?:" : tokens.group();
      check(!source.startsWith("[]", at) && !source.startsWith("[^]", at), "a class is empty");
      check(
          !isInClass || !(token.equals("[") || source.startsWith("&&", at)),
          "escape [ and && in a class");
      check(
          isInClass || !token.equals("(") || !source.startsWith("(?", at),
          "a group starts with ( or (?:");
      out.append(isInClass ? inClass(token) : outsideClass(token));
      at += token.length();
    }
    return out.toString();
  }

  private String inClass(String token) {
    isInClass = !token.equals("]");
    return switch (token) {
      case "\\s" -> SPACE;
      case "\\S" -> NOT_SPACE;
      default -> isProperty(token) ? ranges(token) : plain(token);
    };
  }

  private String outsideClass(String token) {
    measure(token);
    spelledInClass = 0;
    isInClass = token.equals("[");
    return switch (token) {
      case "(" -> "(?:";
      case "." -> "[^\\n\\r\\x{2028}\\x{2029}]";
      case "\\s" -> "[" + SPACE + "]";
      case "\\S" -> "[" + NOT_SPACE + "]";
      default -> isProperty(token) ? "[" + ranges(token) + "]" : plain(token);
    };
  }

  private static boolean isProperty(String token) {
    return token.regionMatches(true, 0, "\\p{", 0, 3);
  }

  private String ranges(String property) {
    check(++properties <= MAX_PROPERTIES, "it has \\p over " + MAX_PROPERTIES + " times");
    String ranges = UnicodeProperty.ranges(property);
    spelledInClass += ranges.length();
    check(spelledInClass <= MAX_SPELLED_IN_CLASS, "a class has too many \\p");
    // An empty class comes first, so that a hyphen before it cannot start a range.
    return "\\P{Any}" + ranges;
  }

  private void measure(String token) {
    if (token.startsWith("(")) {
      sizesAtGroups.push(size);
    } else if (token.equals(")")) {
      check(!sizesAtGroups.isEmpty(), "a ) closes no group");
      sizeAtAtom = sizesAtGroups.pop();
    } else if (token.startsWith("{") && token.length() > 1) {
      String[] bounds = token.replaceAll("[{,}]", " ").trim().split(" ", -1);
      size =
          sizeAtAtom
              + (size - sizeAtAtom + 1) * Math.max(1, Long.parseLong(bounds[bounds.length - 1]));
    } else {
      sizeAtAtom = size++;
    }
    check(
        size <= MAX_SIZE && sizesAtGroups.size() <= MAX_DEPTH,
        "it is too large; limit a length with \"maxLength\"");
  }

  private static String plain(String token) {
    if (!token.matches("\\\\[A-Za-z0-9].*") || token.matches("\\\\([dDwWbBtnvfr0]|x..)")) {
      return token;
    }
    check(token.length() > 2 && !token.matches("\\\\u[dD][89a-fA-F].."), "it has " + token);
    return switch (token.charAt(1)) {
      case 'c' -> "\\x{" + Integer.toHexString(token.charAt(2) % 32) + "}";
      default -> "\\x{" + token.substring(2) + "}";
    };
  }
}
