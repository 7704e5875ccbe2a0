package org.blindrelay.merge;

import java.util.Arrays;
import java.util.List;

/**
 * Neighbouring characters of a text, shown or erased, that the same changes inserted and erased.
 * Those beside its ends are cut off as runs of their own, word by word, so that a word never has to
 * be looked for inside a run.
 */
final class Run {
  static final int[] SHOWN = {};

  final long id;
  final String text;
  final int[] erasers;

  /** Whether it starts and ends with a character that is in no word. */
  final boolean separates;

  private Run(long id, String text, int[] erasers) {
    this.id = id;
    this.text = text;
    this.erasers = erasers;
    this.separates = Words.separates(text.codePointAt(0));
  }

  /** Makes runs of characters that come in document order, however they were cut. */
  static final class Joiner {
    private final List<Run> runs;
    private final StringBuilder text = new StringBuilder();
    private long first;
    private long next;
    private int[] erasers = SHOWN;

    Joiner(List<Run> runs) {
      this.runs = runs;
    }

    void add(long id, int length, String characters, int[] theirErasers) {
      if (id != next || Ids.isKeystroke(id) || !Arrays.equals(erasers, theirErasers)) {
        finish();
        first = id;
        erasers = theirErasers;
      }
      text.append(characters);
      next = id + length;
    }

    void finish() {
      cut(first, text.toString(), erasers, runs);
      text.setLength(0);
    }
  }

  private static void cut(long id, String text, int[] erasers, List<Run> runs) {
    int first = 0;
    int end = text.length();
    while (first < end && !Words.separates(text.charAt(first))) {
      first++;
    }
    while (end > first && !Words.separates(text.charAt(end - 1))) {
      end--;
    }
    long next = id;
    for (int from = 0, to; from < text.length(); from = to) {
      to = from == first ? end : from + 1;
      while (to < text.length() && areOneWord(text, to)) {
        to++;
      }
      runs.add(new Run(next, text.substring(from, to), erasers));
      next += text.codePointCount(from, to);
    }
  }

  private static boolean areOneWord(String text, int at) {
    return Words.isLetterOrDigit(text.charAt(at - 1)) && Words.isLetterOrDigit(text.charAt(at));
  }

  int inserter() {
    return Ids.node(id);
  }

  long lastId() {
    return id + text.codePointCount(0, text.length()) - 1;
  }

  boolean isShown() {
    return erasers.length == 0;
  }

  char first() {
    return text.charAt(0);
  }

  char last() {
    return text.charAt(text.length() - 1);
  }
}
