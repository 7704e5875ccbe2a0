package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Spares reading a long sentence at every merge. Wordings of different lengths differ, and lengths
 * can be compared by the edited runs alone. Blanks do not count, since sentences are trimmed.
 */
final class SentenceLengths {
  private final Transcript transcript;
  private final Range passage;

  /** Outside these runs, every side reads as the merge does. */
  private final List<Run> unshared;

  private final int[] lengths;

  SentenceLengths(Transcript transcript, Range passage, Set<Run> unshared) {
    this.transcript = transcript;
    this.passage = passage;
    this.unshared = new ArrayList<>(unshared);
    this.lengths = this.unshared.stream().mapToInt(this::length).toArray();
  }

  /**
   * True only if the {@link SentenceRule} is broken: the passage is one sentence, two sides changed
   * it, and one who changed it left it otherwise than the merge. False decides nothing.
   */
  boolean proveConflict(Frontier merge, List<Frontier> sides) {
    IntPredicate common = Frontier.common(sides);
    Range inner = new Range(passage.from(), passage.to() - 1);
    if (transcript.hasStop(inner, merge, stop -> mayEndSentence(stop, sides))) {
      return false;
    }
    int base = length(common);
    int merged = length(merge);
    return sides.stream().filter(side -> length(side) != base).limit(2).count() == 2
        && sides.stream().anyMatch(side -> length(side) != merged && hasChanged(side, sides))
        && transcript.overlapping(passage.from(), passage.to()).stream()
            .anyMatch(run -> run.showsIn(common) && length(run) > 0);
  }

  private boolean hasChanged(Frontier side, List<Frontier> sides) {
    int own = length(side);
    return sides.stream().anyMatch(other -> length(side.and(other)) != own);
  }

  /** In a side, or in what they have in common. Anything may follow the stop's own run. */
  private boolean mayEndSentence(int stop, List<Frontier> sides) {
    Run run = transcript.runAt(stop);
    int end = Math.min(run.to, passage.to());
    int[] at = {stop};
    return Sentences.isEnd(
            transcript.codePointAt(stop),
            () -> ++at[0] < end ? transcript.codePointAt(at[0]) : Sentences.NOTHING)
        && (sides.stream().anyMatch(run::showsIn) || run.showsIn(Frontier.common(sides)));
  }

  private int length(IntPredicate version) {
    int length = 0;
    for (int i = 0; i < lengths.length; i++) {
      length += unshared.get(i).showsIn(version) ? lengths[i] : 0;
    }
    return length;
  }

  private int length(Run run) {
    int length = 0;
    for (int i = Math.max(run.from, passage.from()); i < Math.min(run.to, passage.to()); i++) {
      length += Sentences.isBlank(transcript.codePointAt(i)) ? 0 : 1;
    }
    return length;
  }
}
