package org.blindrelay.client.forms;

import java.util.BitSet;
import java.util.Locale;

/** The sets of code points that a pattern can name, and their spelling for RE2. */
final class CharacterSets {
  /**
   * Half of a surrogate pair, which every set is given. RE2/J takes a set of just P and p for a
   * letter in either case, and then mixes it up with a P that starts the next alternative.
   */
  private static final int FILLER = 0xd800;

  private CharacterSets() {}

  static boolean isNamed(String token) {
    return token.matches("\\\\([dDwWsS]|[pP]\\{.*)");
  }

  /** That of a token such as {@code \d} or {@code \P{Lu}}, which the caller must not change. */
  static BitSet named(String token) {
    BitSet set =
        switch (token.substring(1, 2).toLowerCase(Locale.ROOT)) {
          case "d" -> ranges('0', '9');
          case "w" -> ranges('0', '9', 'A', 'Z', '_', '_', 'a', 'z');
          case "s" -> spaces();
          default -> UnicodeProperty.members(token.substring(3, token.length() - 1));
        };
    return Character.isUpperCase(token.charAt(1)) ? allBut(set) : set;
  }

  static BitSet dot() {
    return allBut(ranges('\n', '\n', '\r', '\r', 0x2028, 0x2029));
  }

  private static BitSet spaces() {
    BitSet spaces = ranges('\t', '\r', 0x2000, 0x200a, 0x2028, 0x2029);
    " \u00a0\u1680\u202f\u205f\u3000\ufeff".chars().forEach(spaces::set);
    return spaces;
  }

  private static BitSet ranges(int... firstsAndLasts) {
    BitSet set = new BitSet();
    for (int i = 0; i < firstsAndLasts.length; i += 2) {
      set.set(firstsAndLasts[i], firstsAndLasts[i + 1] + 1);
    }
    return set;
  }

  static BitSet allBut(BitSet set) {
    BitSet others = ranges(0, Character.MAX_CODE_POINT);
    others.andNot(set);
    return others;
  }

  static String inRe2(BitSet set) {
    StringBuilder out = new StringBuilder("[").append(spelled(FILLER));
    for (int first = set.nextSetBit(0); first >= 0; ) {
      int end = set.nextClearBit(first);
      out.append(spelled(first)).append('-').append(spelled(end - 1));
      first = set.nextSetBit(end);
    }
    return out.append(']').toString();
  }

  private static String spelled(int character) {
    return "\\x{" + Integer.toHexString(character) + "}";
  }

  /** With another lone surrogate in the filler's place. No pattern can tell two of them apart. */
  static String withoutFiller(String text) {
    int[] characters = text.codePoints().map(each -> each == FILLER ? each + 1 : each).toArray();
    return new String(characters, 0, characters.length);
  }
}
