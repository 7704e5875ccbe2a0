package org.blindrelay.merge.text;

import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.text.Stops.Stop;

/**
 * A passage in which one merge broke the {@link SentenceRule}.
 *
 * @param from the index in the {@link Transcript} of the first character that a side shows there
 * @param to the index after its last. Much may have been typed between them since.
 * @param sides the versions that met there
 * @param merge their union
 */
public record Dispute(int from, int to, List<Frontier> sides, Frontier merge) {
  public Dispute(int from, int to, List<Frontier> sides) {
    this(from, to, sides, Frontier.union(sides));
  }

  public boolean isSeenBy(int change) {
    return sides.stream().allMatch(side -> side.isSeenBy(change));
  }

  /** The sentences that it lies in now. */
  Range extent(Transcript transcript, Frontier present) {
    Stops stops = transcript.stops;
    Predicate<Stop> isEnd = stop -> transcript.endsSentence(stop, present);
    Stop before = stops.find(stops.numberAt(from) - 1, -1, present, isEnd);
    Stop end = stops.find(stops.numberAt(to - 1), 1, present, isEnd);
    return new Range(
        before == null ? 0 : before.index() + 1, end == null ? transcript.size() : end.index() + 1);
  }
}
