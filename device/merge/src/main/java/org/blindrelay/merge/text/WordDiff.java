package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Compares texts by words: by letters, unrelated words would share some and merge into nonsense.
 * For the same reason, a sentence that both texts have is not rebuilt from its neighbours' words.
 */
public final class WordDiff {
  /** Replaces a range of the old text's code points. */
  public record Splice(int from, int to, String text) {}

  private WordDiff() {}

  /** The splices that make one text into another, the last first. */
  public static List<Splice> fromEnd(String before, String after) {
    List<String> had = Words.split(before);
    List<String> words = Words.split(after);
    int[] starts = startsOf(had);
    List<Alignment.Gap> gaps =
        gapsFromEnd(had, sentencesOf(before, had), words, sentencesOf(after, words));
    List<Splice> splices = new ArrayList<>();
    for (Alignment.Gap gap : phrases(gaps, had)) {
      List<String> inserted = words.subList(gap.newStart(), gap.newStart() + gap.newLength());
      int to = starts[gap.oldStart() + gap.oldLength()];
      splices.add(new Splice(starts[gap.oldStart()], to, String.join("", inserted)));
    }
    return splices;
  }

  /** In code points, and last the text's length. */
  private static int[] startsOf(List<String> words) {
    int[] starts = new int[words.size() + 1];
    for (int i = 0; i < words.size(); i++) {
      starts[i + 1] = starts[i] + words.get(i).codePointCount(0, words.get(i).length());
    }
    return starts;
  }

  /** The words of each sentence that has an end, without the white space before it. */
  private static List<Range> sentencesOf(String text, List<String> words) {
    BitSet ends = Sentences.ends(text.codePoints().toArray());
    int[] starts = startsOf(words);
    List<Range> sentences = new ArrayList<>();
    for (int first = 0, i = 0; i < words.size(); i++) {
      if (i == first && Sentences.isBlank(words.get(i).charAt(0))) {
        first++;
      } else if (ends.get(starts[i + 1] - 1)) {
        sentences.add(new Range(first, i + 1));
        first = i + 1;
      }
    }
    return sentences;
  }

  /** Compares only the words between the sentences that each text has once, in the same order. */
  private static List<Alignment.Gap> gapsFromEnd(
      List<String> had, List<Range> old, List<String> words, List<Range> sentences) {
    int[] kept = Alignment.uniqueInOrder(slices(had, old), slices(words, sentences));
    List<Alignment.Gap> gaps = new ArrayList<>();
    int oldEnd = had.size();
    int end = words.size();
    for (int i = kept.length - 1; i >= -1; i--) {
      if (i < 0 || kept[i] >= 0) {
        Range was = i < 0 ? new Range(0, 0) : old.get(kept[i]);
        Range is = i < 0 ? was : sentences.get(i);
        Alignment.gapsFromEnd(had.subList(was.to(), oldEnd), words.subList(is.to(), end))
            .forEach(gap -> gaps.add(gap.shifted(was.to(), is.to())));
        oldEnd = was.from();
        end = is.from();
      }
    }
    return gaps;
  }

  private static List<String> slices(List<String> words, List<Range> ranges) {
    List<String> slices = new ArrayList<>();
    ranges.forEach(range -> slices.add(String.join("", words.subList(range.from(), range.to()))));
    return slices;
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
