package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Where sentences end. The ranges are fixed, not taken from the platform's Unicode tables, since
 * every device must find the same conflicts.
 *
 * <p>A missed end costs a needless conflict, and a false one may hide a real conflict. So a point
 * before a figure or a small letter ends nothing, and in Thai and Lao, where a point only
 * abbreviates, a sentence is a line.
 */
public final class Sentences {
  /** Stands for the end of the text, where a code point is expected. */
  static final int NOTHING = -1;

  /** Line ends; and the stops of Chinese, Japanese, Arabic, Urdu, Hindi, Burmese and others. */
  private static final String CERTAIN_STOPS =
      "\n\u2028\u2029\u3002\uff01\uff1f\uff61\u061f\u06d4\u0964\u0965\u104b\u0589\u1362\u17d4";

  /** From, to and step: the capitals, and the letters of scripts that have none. */
  private static final int[][] OPENERS = {
    {'A', 'Z', 1},
    {0xc0, 0xd6, 1},
    {0xd8, 0xde, 1},
    {0x100, 0x136, 2},
    {0x139, 0x147, 2},
    {0x14a, 0x178, 2},
    {0x179, 0x17d, 2},
    {0x218, 0x21a, 2},
    {0x1ea0, 0x1ef8, 2}, // Vietnamese
    {0x388, 0x38f, 1}, // Greek
    {0x391, 0x3ab, 1},
    {0x400, 0x42f, 1}, // Cyrillic
    {0x5d0, 0x5ea, 1}, // Hebrew
    {0x621, 0x64a, 1}, // Arabic
    {0x671, 0x6d3, 1},
    {0x905, 0x939, 1}, // Devanagari
    {0x3041, 0x30fa, 1}, // Kana
    {0x4e00, 0x9fff, 1}, // Han
    {0xac00, 0xd7a3, 1}, // Hangul
  };

  private Sentences() {}

  /** Whether a sentence can end with this character. */
  static boolean isStop(int c) {
    return c == '.' || c == '!' || c == '?' || isCertainStop(c);
  }

  /** Whether one does, given the characters that follow it. */
  static boolean isEnd(int c, IntSupplier following) {
    if (!isStop(c) || isCertainStop(c)) {
      return isStop(c);
    }
    int next = following.getAsInt();
    boolean isSpaced = isSpace(next);
    while (isSpace(next)) {
      next = following.getAsInt();
    }
    return next == NOTHING || next == '\n' || (isSpaced && opensSentence(next));
  }

  /** The indexes of the characters that end a sentence. */
  public static BitSet ends(int[] text) {
    BitSet ends = new BitSet();
    int[] at = {0};
    IntSupplier following = () -> ++at[0] < text.length ? text[at[0]] : NOTHING;
    for (int i = 0; i < text.length; i++) {
      at[0] = i;
      ends.set(i, isEnd(text[i], following));
    }
    return ends;
  }

  /** The sentences, without the white space around them. */
  public static List<String> in(String text) {
    int[] codePoints = text.codePoints().toArray();
    BitSet ends = ends(codePoints);
    List<String> sentences = new ArrayList<>();
    for (int from = 0, to; from < codePoints.length; from = to) {
      int end = ends.nextSetBit(from);
      to = end < 0 ? codePoints.length : end + 1;
      sentences.add(new String(codePoints, from, to - from).trim());
    }
    sentences.removeIf(String::isEmpty);
    return sentences;
  }

  /**
   * The same of one line, but those that only {@linkplain Abbreviations a doubtful point} parts are
   * one.
   */
  static List<String> certainIn(String line) {
    List<String> sentences = new ArrayList<>();
    List<String> parts = in(line);
    for (int from = 0, i = 0; i < parts.size(); i++) {
      if (i + 1 == parts.size() || !Abbreviations.end(parts.get(i))) {
        sentences.add(String.join(" ", parts.subList(from, i + 1)));
        from = i + 1;
      }
    }
    return sentences;
  }

  /** Whether {@link String#trim} would remove it. */
  static boolean isBlank(int c) {
    return c <= ' ';
  }

  private static boolean isSpace(int c) {
    return c == ' ' || c == '\t' || c == '\r';
  }

  /** Whether it ends a sentence whatever follows. */
  static boolean isCertainStop(int c) {
    return c == '\n' || (c > 0xff && CERTAIN_STOPS.indexOf(c) >= 0);
  }

  private static boolean opensSentence(int c) {
    for (int[] range : OPENERS) {
      if (c >= range[0] && c <= range[1] && (c - range[0]) % range[2] == 0) {
        return true;
      }
    }
    return false;
  }
}
