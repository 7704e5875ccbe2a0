package org.blindrelay.merge;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * A passage in which one merge broke the {@link SentenceRule}.
 *
 * @param from the index in the {@link Transcript} of the first character that a side shows there
 * @param to the index after its last. Much may have been typed between them since.
 * @param sides the versions that met there
 */
record Dispute(int from, int to, List<Frontier> sides) {
  Frontier merge() {
    return Frontier.union(sides);
  }

  boolean isSeenBy(int change) {
    return sides.stream().allMatch(side -> side.isSeenBy(change));
  }

  /** The sentences that it lies in now. */
  Range extent(Transcript transcript, Frontier present) {
    IntPredicate isEnd = index -> transcript.endsSentence(index, present);
    int end = transcript.findStop(to - 1, 1, present, isEnd);
    return new Range(
        transcript.findStop(from - 1, -1, present, isEnd) + 1,
        end < 0 ? transcript.size() : end + 1);
  }
}
