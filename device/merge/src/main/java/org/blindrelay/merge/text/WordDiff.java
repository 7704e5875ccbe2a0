package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.List;

/**
 * Compares texts by words: by letters, unrelated words would share some and merge into nonsense.
 */
public final class WordDiff {
  /** Replaces a range of the old text's code points. */
  public record Splice(int from, int to, String text) {}

  private WordDiff() {}

  /** The splices that make one text into another, the last first. */
  public static List<Splice> fromEnd(String before, String after) {
    List<String> had = Words.split(before);
    List<String> words = Words.split(after);
    int[] starts = new int[had.size() + 1];
    for (int i = 0; i < had.size(); i++) {
      starts[i + 1] = starts[i] + had.get(i).codePointCount(0, had.get(i).length());
    }
    List<Splice> splices = new ArrayList<>();
    for (Alignment.Gap gap : phrases(Alignment.gapsFromEnd(had, words), had)) {
      List<String> inserted = words.subList(gap.newStart(), gap.newStart() + gap.newLength());
      int to = starts[gap.oldStart() + gap.oldLength()];
      splices.add(new Splice(starts[gap.oldStart()], to, String.join("", inserted)));
    }
    return splices;
  }

  /** Joins the gaps that only a space parts, so that a rewritten phrase is replaced as one. */
  private static List<Alignment.Gap> phrases(List<Alignment.Gap> gapsFromEnd, List<String> had) {
    List<Alignment.Gap> phrases = new ArrayList<>();
    for (Alignment.Gap gap : gapsFromEnd) {
      int end = gap.oldStart() + gap.oldLength();
      Alignment.Gap next = phrases.isEmpty() ? null : phrases.get(phrases.size() - 1);
      if (next != null && next.oldStart() == end + 1 && had.get(end).equals(" ")) {
        int oldLength = gap.oldLength() + 1 + next.oldLength();
        int newLength = gap.newLength() + 1 + next.newLength();
        phrases.set(
            phrases.size() - 1,
            new Alignment.Gap(gap.oldStart(), oldLength, gap.newStart(), newLength));
      } else {
        phrases.add(gap);
      }
    }
    return phrases;
  }
}
