package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.IntList;
import org.jspecify.annotations.Nullable;

/** The characters of a {@link Transcript} that can end a sentence. */
final class Stops {
  /**
   * One of them.
   *
   * @param number its position among the stops
   * @param index its position among the characters
   * @param isCertain whether it ends a sentence wherever it shows, by what follows in its own run
   */
  record Stop(int number, int index, Run run, boolean isCertain) {}

  private final List<Stop> all = new ArrayList<>();
  private final IntList indexes = new IntList();

  /** The changes that typed them, for passing over what a version lacks. */
  private final MinimumTree inserters;

  Stops(List<Run> runs, IntList codePoints) {
    for (Run run : runs) {
      for (int i = run.from; i < run.to; i++) {
        if (Sentences.isStop(codePoints.get(i))) {
          all.add(new Stop(all.size(), i, run, isCertain(i, run, codePoints)));
          indexes.add(i);
        }
      }
    }
    inserters = new MinimumTree(all.size(), stop -> all.get(stop).run.inserter());
  }

  private static boolean isCertain(int index, Run run, IntList codePoints) {
    int[] at = {index};
    return Sentences.isEnd(
            codePoints.get(index),
            () -> ++at[0] < run.to ? codePoints.get(at[0]) : Sentences.NOTHING)
        && at[0] < run.to;
  }

  /** The number of the first stop at or after an index. */
  int numberAt(int index) {
    return indexes.floor(index - 1) + 1;
  }

  List<Stop> within(Range range) {
    return all.subList(numberAt(range.from()), numberAt(range.to()));
  }

  /**
   * Searches forwards (step 1) or backwards (-1), from the stop with this number on, for one that
   * passes a test. It may pass over those that the version lacks.
   */
  @Nullable Stop find(int number, int step, Frontier version, Predicate<Stop> test) {
    int highest = version.highestNode();
    for (int s = inserters.nearest(number, step, highest);
        s >= 0 && s < all.size();
        s = inserters.nearest(s + step, step, highest)) {
      if (test.test(all.get(s))) {
        return all.get(s);
      }
    }
    return null;
  }

  /** Whether it finds one within a range. */
  boolean any(Range range, Frontier version, Predicate<Stop> test) {
    Stop found =
        find(numberAt(range.from()), 1, version, s -> s.index >= range.to() || test.test(s));
    return found != null && found.index < range.to();
  }
}
