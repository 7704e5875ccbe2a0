package org.blindrelay.client.query;

import java.lang.Character.UnicodeScript;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Splits text into search terms, the same way in every locale.
 *
 * <p>A term is a run of letters and digits, or one symbol such as an emoji. Scripts that are
 * written without spaces give each character together with the next, so that a search finds any
 * part of a run. Case and width are folded, and so are the accents that people omit when they type.
 */
final class Words {
  private static final Set<UnicodeScript> UNSPACED =
      EnumSet.of(
          UnicodeScript.HAN,
          UnicodeScript.HIRAGANA,
          UnicodeScript.KATAKANA,
          UnicodeScript.THAI,
          UnicodeScript.LAO,
          UnicodeScript.KHMER,
          UnicodeScript.MYANMAR);
  private static final int FIRST_UNSPACED = 0x0e00;
  private static final int LONG_KANA_VOWEL = 0x30fc;

  private Words() {}

  static void split(String text, Consumer<String> terms) {
    int[] points = fold(text);
    for (int start = 0, end; start < points.length; start = end) {
      end = start + 1;
      if (isUnspaced(points[start])) {
        int length = end < points.length && isUnspaced(points[end]) ? 2 : 1;
        terms.accept(new String(points, start, length));
      } else if (Character.isLetterOrDigit(points[start])) {
        while (end < points.length && continuesWord(points[end])) {
          end++;
        }
        terms.accept(new String(points, start, end - start));
      } else if (Character.getType(points[start]) == Character.OTHER_SYMBOL) {
        terms.accept(new String(points, start, 1));
      }
    }
  }

  /** The runs of unspaced characters that are longer than one term, folded. */
  static List<String> longRuns(String text) {
    int[] points = fold(text);
    List<String> runs = new ArrayList<>();
    for (int start = 0, end = 0; start < points.length; start = ++end) {
      while (end < points.length && isUnspaced(points[end])) {
        end++;
      }
      if (end - start > 2) {
        runs.add(new String(points, start, end - start));
      }
    }
    return runs;
  }

  private static boolean continuesWord(int point) {
    int type = Character.getType(point);
    return !isUnspaced(point)
        && (Character.isLetterOrDigit(point)
            || type == Character.NON_SPACING_MARK
            || type == Character.COMBINING_SPACING_MARK);
  }

  private static boolean isUnspaced(int point) {
    return point >= FIRST_UNSPACED
        && (point == LONG_KANA_VOWEL || UNSPACED.contains(UnicodeScript.of(point)));
  }

  private static int[] fold(String text) {
    int[] ascii = new int[text.length()];
    for (int i = 0; i < ascii.length; i++) {
      if (text.charAt(i) >= 0x80) {
        return foldAny(text);
      }
      ascii[i] = Character.toLowerCase(text.charAt(i));
    }
    return ascii;
  }

  private static int[] foldAny(String text) {
    StringBuilder bare = new StringBuilder();
    Normalizer.normalize(text, Normalizer.Form.NFKD)
        .codePoints()
        .filter(point -> !isOptional(point))
        .forEach(bare::appendCodePoint);
    StringBuilder folded = new StringBuilder();
    // Going up and down again turns ß into ss, and ı into i.
    bare.toString()
        .toLowerCase(Locale.ROOT)
        .toUpperCase(Locale.ROOT)
        .codePoints()
        .forEach(point -> appendPlain(Character.toLowerCase(point), folded));
    return Normalizer.normalize(folded, Normalizer.Form.NFC).codePoints().toArray();
  }

  /** Latin, Greek and Cyrillic accents, Hebrew and Arabic vowel points, and invisible hints. */
  private static boolean isOptional(int point) {
    int type = Character.getType(point);
    return (type == Character.FORMAT && point != 0x200b)
        || (type == Character.NON_SPACING_MARK
            && (point < 0x0700 || (point >= 0xfe00 && point <= 0xfe0f)));
  }

  /** These letters have no decomposition to take the accent from. */
  private static void appendPlain(int point, StringBuilder out) {
    switch (point) {
      case 'ø' -> out.append('o');
      case 'ł' -> out.append('l');
      case 'đ' -> out.append('d');
      case 'æ' -> out.append("ae");
      case 'œ' -> out.append("oe");
      default -> out.appendCodePoint(point);
    }
  }
}
