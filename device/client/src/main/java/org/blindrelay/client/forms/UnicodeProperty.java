package org.blindrelay.client.forms;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.blindrelay.format.FormatException;

/** Spells out a general category or a script by the platform's tables, since RE2's are old. */
final class UnicodeProperty {
  private static final Map<String, String> RANGES = new ConcurrentHashMap<>();

  private UnicodeProperty() {}

  /** The inside of an RE2 class that matches what a pattern's {@code \p} or {@code \P} does. */
  static String ranges(String token) {
    String name = token.replaceFirst("..\\{(?:(?:General_Category|gc|Script|sc)=)?(.*)\\}", "$1");
    String kind = name.length() <= 2 ? "{Is" : "{sc=";
    try {
      return RANGES.computeIfAbsent(
          token.substring(0, 2) + kind + name + "}", UnicodeProperty::scan);
    } catch (PatternSyntaxException e) {
      throw new FormatException(token + " is no general category or script", e);
    }
  }

  private static String scan(String property) {
    Matcher matcher = Pattern.compile(property).matcher("");
    StringBuilder ranges = new StringBuilder();
    boolean wasIn = false;
    for (int each = 0; each <= Character.MAX_CODE_POINT + 1; each++) {
      boolean isIn =
          each <= Character.MAX_CODE_POINT
              && matcher.reset(String.valueOf(Character.toChars(each))).matches();
      if (isIn != wasIn) {
        ranges.append(isIn ? "\\x{" : "-\\x{").append(Integer.toHexString(isIn ? each : each - 1));
        ranges.append('}');
      }
      wasIn = isIn;
    }
    return ranges.toString();
  }
}
