package org.blindrelay.client.forms;

import static org.blindrelay.format.FormatException.check;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.function.Predicate;
import org.blindrelay.format.FormatException;

/**
 * Reads a pattern in ECMA-262's dialect, which is JSON Schema's, and writes it anew for RE2, which
 * matches in linear time. RE2 gets only sets of characters, groups, counts and anchors, so none of
 * the author's spellings can mean something else to it.
 */
final class TextPattern {
  /** Of a pattern with its counted repeats written out. It bounds memory, stack and time. */
  private static final int MAX_SIZE = 5000;

  private static final int MAX_DEPTH = 32;
  private static final int MAX_PROPERTIES = 100;

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\\\(?:[pP]\\{[\\w=]+\\}|u[0-9a-fA-F]{4}|x[0-9a-fA-F]{2}|c[A-Za-z]|0\\d|.)|.");
  private static final Pattern COUNT = Pattern.compile("(?:[*+?]|\\{(\\d+)(,(\\d*))?\\})\\??");

  private final String source;
  private final Deque<Long> sizesAtGroups = new ArrayDeque<>();
  private int at;
  private boolean mayRepeat;
  private int properties;
  private long size;
  private long sizeAtAtom;

  private TextPattern(String source) {
    this.source = source;
  }

  /** Tells whether a text has a match. Throws {@link FormatException} if RE2 could not. */
  static Predicate<String> compile(String source) {
    try {
      Pattern pattern = Pattern.compile(new TextPattern(source).translate());
      return text -> pattern.matcher(CharacterSets.withoutFiller(text)).find();
    } catch (PatternSyntaxException | FormatException e) {
      throw new FormatException(
          ("the pattern " + source + " is not JSON Schema that a form can check: " + e.getMessage())
              + ". A pattern cannot look ahead or back, refer to a group, or count past 1,000",
          e);
    }
  }

  private String translate() {
    StringBuilder out = new StringBuilder();
    while (at < source.length()) {
      Matcher count = COUNT.matcher(source.substring(at));
      out.append(count.lookingAt() ? repeat(count) : term(next()));
      check(
          size <= MAX_SIZE && sizesAtGroups.size() <= MAX_DEPTH,
          "it is too large; limit a length with \"maxLength\"");
    }
    check(sizesAtGroups.isEmpty(), "a group is not closed");
    return out.toString();
  }

  private String next() {
    Matcher token = TOKEN.matcher(source);
    check(token.find(at), "a class is not closed");
    at = token.end();
    return token.group();
  }

  private boolean skip(String expected) {
    boolean isThere = source.startsWith(expected, at);
    at += isThere ? expected.length() : 0;
    return isThere;
  }

  /** Whether it is lazy makes no difference to whether there is a match. */
  private String repeat(Matcher count) {
    check(mayRepeat, count.group() + " follows nothing that can be repeated");
    mayRepeat = false;
    at += count.end();
    if (count.group(1) == null) {
      size++;
      return count.group().substring(0, 1);
    }
    int least = number(count.group(1));
    boolean isOpen = "".equals(count.group(3));
    int most = isOpen || count.group(2) == null ? least : number(count.group(3));
    size = sizeAtAtom + (size - sizeAtAtom + 1) * Math.max(1, most);
    return "{" + least + "," + (isOpen ? "" : most) + "}";
  }

  private static int number(String digits) {
    check(digits.matches("0*[0-9]{1,4}"), "it counts to " + digits);
    return Integer.parseInt(digits);
  }

  private String term(String token) {
    mayRepeat = false;
    if (token.equals("(")) {
      check(skip("?:") || !skip("?"), "a group starts with ( or (?:");
      sizesAtGroups.push(size);
      return "(?:";
    } else if (token.equals(")")) {
      check(!sizesAtGroups.isEmpty(), "a ) closes no group");
      sizeAtAtom = sizesAtGroups.pop();
      mayRepeat = true;
      return token;
    }
    sizeAtAtom = size++;
    if (token.matches("[|^$]|\\\\[bB]")) {
      return token;
    }
    mayRepeat = true;
    return CharacterSets.inRe2(
        token.equals("[") ? wholeClass() : token.equals(".") ? CharacterSets.dot() : set(token));
  }

  private BitSet wholeClass() {
    boolean isNegated = skip("^");
    check(!skip("]"), "a class is empty");
    BitSet members = new BitSet();
    while (!skip("]")) {
      String first = nextInClass();
      members.or(set(first));
      if (!source.startsWith("-]", at) && skip("-")) {
        String last = nextInClass();
        if (CharacterSets.isNamed(first)) { // As in [\w-.], which has no range.
          members.set('-');
          members.or(set(last));
        } else {
          check(character(first) <= character(last), "a range in a class runs backwards");
          members.set(character(first), character(last) + 1);
        }
      }
    }
    return isNegated ? CharacterSets.allBut(members) : members;
  }

  /** Devices on 0.4.0 would read the two that it refuses as Java does. */
  private String nextInClass() {
    check(!skip("[") && !skip("&&"), "escape [ and && in a class");
    return next();
  }

  private BitSet set(String token) {
    if (CharacterSets.isNamed(token)) {
      properties += token.length() > 2 ? 1 : 0;
      check(properties <= MAX_PROPERTIES, "it has \\p over " + MAX_PROPERTIES + " times");
      return CharacterSets.named(token);
    }
    BitSet one = new BitSet();
    one.set(character(token));
    return one;
  }

  private static int character(String token) {
    int character = token.startsWith("\\") ? escaped(token) : token.codePointAt(0);
    check(Character.getType(character) != Character.SURROGATE, "it has half of a character");
    return character;
  }

  private static int escaped(String token) {
    if (token.matches("\\\\[ux].+")) {
      return Integer.parseInt(token.substring(2), 16);
    } else if (token.matches("\\\\c.")) {
      return token.charAt(2) % 32;
    } else if (token.matches("\\\\[0tnvfr]")) {
      return "\0\t\n\013\f\r".charAt("0tnvfr".indexOf(token.charAt(1)));
    }
    check(token.matches("\\\\[^A-Za-z0-9]"), "it has " + token + " where it cannot");
    return token.codePointAt(1);
  }
}
