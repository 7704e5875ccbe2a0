package org.blindrelay.client.forms;

import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.blindrelay.format.FormatException;

/** Looks up a general category or a script in the platform's tables, since RE2's are old. */
final class UnicodeProperty {
  private static final Map<String, BitSet> MEMBERS = new ConcurrentHashMap<>();

  private UnicodeProperty() {}

  /** Of what a pattern has in the braces after {@code \p}. The caller must not change the set. */
  static BitSet members(String property) {
    String name = property.replaceFirst("^(General_Category|gc|Script|sc)=", "");
    String kind = name.length() <= 2 ? "\\p{Is" : "\\p{sc=";
    try {
      return MEMBERS.computeIfAbsent(kind + name + "}", UnicodeProperty::scan);
    } catch (PatternSyntaxException e) {
      throw new FormatException(property + " is no general category or script", e);
    }
  }

  private static BitSet scan(String property) {
    Matcher matcher = Pattern.compile(property).matcher("");
    BitSet members = new BitSet();
    for (int each = 0; each <= Character.MAX_CODE_POINT; each++) {
      members.set(each, matcher.reset(String.valueOf(Character.toChars(each))).matches());
    }
    return members;
  }
}
