package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;

/**
 * Where words begin and end. The ranges are fixed, not taken from the platform's Unicode tables,
 * since every device must find the same conflicts. In a script without spaces each character is a
 * word.
 */
public final class Words {
  /** Comparing two texts takes about 200 bytes of the heap for each word of one. */
  private static final long MAX_WORDS = Footprint.LIMIT / 200;

  private Words() {}

  /** Each word, and each code point between words. */
  public static List<String> split(String text) {
    int[] codePoints = text.codePoints().toArray();
    List<String> words = new ArrayList<>();
    for (int start = 0, end; start < codePoints.length; start = end) {
      end = start + 1;
      while (isInWord(codePoints, start) && isInWord(codePoints, end)) {
        end++;
      }
      words.add(new String(codePoints, start, end - start));
      if (words.size() > MAX_WORDS) {
        throw new TooLargeException(
            "a text to be compared", "splice it instead of saving it whole");
      }
    }
    return words;
  }

  /** A point or comma between digits is part of its number. False outside the array. */
  static boolean isInWord(int[] codePoints, int at) {
    if (at < 0 || at >= codePoints.length) {
      return false;
    }
    return isLetterOrDigit(codePoints[at])
        || (isDecimalMark(codePoints[at])
            && at > 0
            && at + 1 < codePoints.length
            && isDigit(codePoints[at - 1])
            && isDigit(codePoints[at + 1]));
  }

  public static boolean isLetterOrDigit(int c) {
    return isDigit(c)
        || (c >= 'A' && c <= 'Z')
        || (c >= 'a' && c <= 'z')
        || (c >= 0xc0 && c < 0xe00 && c != '×' && c != '÷') // Latin to Sinhala, with accents
        || (c >= 0x1e00 && c < 0x2000) // more Latin and Greek
        || (c >= 0xac00 && c < 0xd7a4); // Hangul
  }

  static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isDecimalMark(int c) {
    return c == '.' || c == ',';
  }
}
