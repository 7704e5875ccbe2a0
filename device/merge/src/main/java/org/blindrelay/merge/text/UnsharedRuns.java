package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.blindrelay.merge.graph.IntList;

/** The runs of a {@link Transcript} that may read otherwise in some branch than in their merge. */
final class UnsharedRuns {
  /** In the text's order. */
  final List<Run> all = new ArrayList<>();

  private final IntList starts = new IntList();

  /** Most questions are about characters near those of the last. */
  private int lastFound;

  /** The runs' indexes may come in any order, and more than once. */
  UnsharedRuns(Transcript transcript, IntList indexes) {
    int[] sorted = new int[indexes.size()];
    indexes.copy(0, sorted, 0, sorted.length);
    Arrays.sort(sorted);
    for (int i = 0; i < sorted.length; i++) {
      if (i == 0 || sorted[i] != sorted[i - 1]) {
        Run run = transcript.runs.get(sorted[i]);
        all.add(run);
        starts.add(run.from);
      }
    }
  }

  /** Those that overlap a range. They are not cut at its ends. */
  List<Run> overlapping(int from, int to) {
    return all.subList(firstEndingAfter(from), lastStartingAt(to - 1) + 1);
  }

  /** Their parts in a range. */
  List<Run> within(Range range) {
    List<Run> parts = new ArrayList<>(overlapping(range.from(), range.to()));
    parts.replaceAll(run -> run.within(range.from(), range.to()));
    return parts;
  }

  /** Whether one has a character in a range. */
  boolean touch(int from, int to) {
    int last = lastStartingAt(to - 1);
    return last >= 0 && all.get(last).to > from;
  }

  /** The last that starts at or before an index, or -1. */
  private int lastStartingAt(int index) {
    if (lastFound < 0
        || lastFound + 1 >= starts.size()
        || index < starts.get(lastFound)
        || index >= starts.get(lastFound + 1)) {
      lastFound = starts.floor(index);
    }
    return lastFound;
  }

  private int firstEndingAfter(int index) {
    int before = lastStartingAt(index);
    return before >= 0 && all.get(before).to > index ? before : before + 1;
  }
}
