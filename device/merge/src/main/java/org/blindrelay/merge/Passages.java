package org.blindrelay.merge;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Cuts a merged text into the passages that are judged one by one. A passage is usually a sentence.
 * Only the sentence ends count that the merge and all its branches share.
 */
final class Passages {
  private final Transcript transcript;
  private final Frontier merge;
  private final List<Frontier> branches;

  /** Outside these characters, every branch reads as the merge does. */
  private final BitSet unshared;

  Passages(Transcript transcript, Frontier merge, List<Frontier> branches, BitSet unshared) {
    this.unshared = unshared;
    this.transcript = transcript;
    this.merge = merge;
    this.branches = branches;
  }

  /** The passage that holds a character. */
  Range around(int index) {
    Range first = betweenEnds(index);
    Range last = first;
    while (first.from() > 0) {
      Range previous = betweenEnds(first.from() - 1);
      if (!belongTogether(previous, first)) {
        break;
      }
      first = previous;
    }
    while (last.to() < transcript.size()) {
      Range next = betweenEnds(last.to());
      if (!belongTogether(last, next)) {
        break;
      }
      last = next;
    }
    return new Range(first.from(), last.to());
  }

  private Range betweenEnds(int index) {
    int before = transcript.findStop(index - 1, -1, merge, this::isSharedEnd);
    int end = transcript.findStop(index, 1, merge, this::isSharedEnd);
    return new Range(before + 1, end < 0 ? transcript.size() : end + 1);
  }

  private boolean isSharedEnd(int index) {
    return transcript.endsSentence(index, merge) && branchesAgree(index, true);
  }

  /** Given whether a character ends a sentence in the merge. */
  private boolean branchesAgree(int index, boolean isEnd) {
    int next = unshared.nextSetBit(index);
    return next < 0
        || next > transcript.lastThatDecidesEnd(index, merge)
        || branches.stream().allMatch(branch -> transcript.endsSentence(index, branch) == isEnd);
  }

  /**
   * A sentence can be added or erased on either side of a stop, with the same result. So two edits
   * of one sentence may lie on different sides.
   */
  private boolean belongTogether(Range one, Range other) {
    boolean first = gainedOrLostEnd(one);
    boolean second = gainedOrLostEnd(other);
    return (first && second)
        || ((first || second)
            && (!Collections.disjoint(sentences(one), sentences(other))
                || wereRewrittenTogether(one, other)
                || mayRestoreSentence(new Range(one.from(), other.to()))));
  }

  /** Whether two branches each edited both in one change, as going back to a version does. */
  private boolean wereRewrittenTogether(Range one, Range other) {
    Set<Integer> both = splices(one);
    both.retainAll(splices(other));
    both.removeIf(splice -> branches.stream().allMatch(branch -> branch.test(splice)));
    return branches.stream().filter(branch -> both.stream().anyMatch(branch::test)).count() > 1;
  }

  private Set<Integer> splices(Range passage) {
    Set<Integer> splices = new HashSet<>();
    transcript
        .runs(passage.from(), passage.to(), merge)
        .forEach(run -> run.forEachSplice(splices::add));
    return splices;
  }

  /**
   * Whether a branch has added a stop where one had been erased. Another may have brought the same
   * sentence back by rewording its neighbour, as a comparison of whole texts can.
   */
  private boolean mayRestoreSentence(Range range) {
    return hasStop(range, i -> branches.stream().allMatch(branch -> isErased(i, branch)))
        && hasStop(range, i -> transcript.endsSentence(i, merge) && !branchesAgree(i, true));
  }

  private boolean isErased(int index, Frontier version) {
    Run run = transcript.runAt(index);
    return !run.isShown() && version.test(run.inserter()) && !run.showsIn(version);
  }

  private boolean gainedOrLostEnd(Range passage) {
    return hasStop(passage, i -> !branchesAgree(i, transcript.endsSentence(i, merge)));
  }

  private boolean hasStop(Range range, IntPredicate test) {
    return transcript.hasStop(range, merge, test);
  }

  private Set<String> sentences(Range passage) {
    List<Run> runs = transcript.runs(passage.from(), passage.to(), merge);
    return new HashSet<>(Sentences.in(transcript.text(runs, merge)));
  }
}
