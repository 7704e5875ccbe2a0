package org.blindrelay.merge.undo;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.blindrelay.merge.text.Alignment.Gap;

/** Whole sentences that an edit changed, with their range in the text that it left. */
final class EditedPassage {
  final int from;
  int to;

  /** What the edit erased and typed here. */
  final List<Gap> gaps = new ArrayList<>();

  /** Whether it must still start the text, since an erased sentence could be retyped before it. */
  boolean isFirst;

  /** Whether it must still end the text, since no sentence end that outlasted the edit follows. */
  boolean isLast;

  private EditedPassage(int from) {
    this.from = from;
  }

  /**
   * Cuts a text at the sentence ends that it had both before and after an edit. Where a sentence
   * was erased, the one before counts too, so that nobody can have retyped it between the two.
   *
   * @param length that of the text after the edit
   */
  static List<EditedPassage> around(List<Gap> gaps, BitSet oldEnds, BitSet newEnds, int length) {
    BitSet ends = surviving(oldEnds, gaps);
    ends.and(newEnds);
    Deque<EditedPassage> passages = new ArrayDeque<>();
    for (Gap gap : gaps) {
      int from = ends.previousSetBit(gap.newStart() - 1) + 1;
      int end = ends.nextSetBit(gap.newStart() + gap.newLength());
      int to = end < 0 ? length : end + 1;
      boolean erasedSentence = from == to || !oldEnds.get(gap.oldStart(), oldEnd(gap)).isEmpty();
      boolean onlyAddedSentences = gap.oldLength() == 0 && gap.newLength() == to - from;
      EditedPassage passage =
          new EditedPassage(erasedSentence && from > 0 ? ends.previousSetBit(from - 2) + 1 : from);
      passage.to = to;
      passage.gaps.add(gap);
      passage.isFirst = erasedSentence && from == 0;
      passage.isLast = end < 0 && !onlyAddedSentences;
      while (!passages.isEmpty() && passages.getLast().to >= passage.from) {
        passage = passages.removeLast().joinedWith(passage);
      }
      passages.add(passage);
    }
    return List.copyOf(passages);
  }

  /** The old sentence ends that the edit did not erase, at their new indexes. */
  private static BitSet surviving(BitSet oldEnds, List<Gap> gaps) {
    BitSet kept = new BitSet();
    int next = 0;
    int shift = 0;
    for (int end = oldEnds.nextSetBit(0); end >= 0; end = oldEnds.nextSetBit(end + 1)) {
      for (; next < gaps.size() && oldEnd(gaps.get(next)) <= end; next++) {
        shift += gaps.get(next).newLength() - gaps.get(next).oldLength();
      }
      if (next == gaps.size() || end < gaps.get(next).oldStart()) {
        kept.set(end + shift);
      }
    }
    return kept;
  }

  private static int oldEnd(Gap gap) {
    return gap.oldStart() + gap.oldLength();
  }

  /** This one may not be used afterwards. */
  private EditedPassage joinedWith(EditedPassage next) {
    EditedPassage joined = this;
    if (next.from < from) {
      joined = new EditedPassage(next.from);
      joined.gaps.addAll(gaps);
    }
    joined.gaps.addAll(next.gaps);
    joined.to = next.to;
    joined.isFirst = isFirst || next.isFirst;
    joined.isLast = isLast || next.isLast;
    return joined;
  }

  /** Where it started before the edit. */
  int oldFrom() {
    Gap first = gaps.get(0);
    return first.oldStart() - (first.newStart() - from);
  }

  /** Where it ended before the edit. */
  int oldTo() {
    Gap last = gaps.get(gaps.size() - 1);
    return oldEnd(last) + to - (last.newStart() + last.newLength());
  }
}
