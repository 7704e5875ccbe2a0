package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.IntList;
import org.blindrelay.merge.text.Stops.Stop;

/**
 * A text's characters in order, the erased ones too, so that it can be read as of any version.
 * Indexes count them all. Only what an overwrite removed is missing.
 *
 * <p>Where its runs are cut depends on the order in which changes arrived. No answer may.
 */
public final class Transcript {
  public final List<Run> runs;

  /** The changes whose characters were overwritten. */
  public final IntList overwritten;

  final Stops stops;
  private final IntList codePoints;
  private final IntList starts = new IntList();

  /** The changes that typed the runs, for passing over what a version lacks. */
  private final MinimumTree runInserters;

  /** Most questions are about the same run as the last. */
  private int lastRun;

  /** The runs must lie end to end, and cover the code points. */
  public Transcript(List<Run> runs, IntList codePoints, IntList overwritten) {
    this.runs = runs;
    this.codePoints = codePoints;
    this.overwritten = overwritten;
    runs.forEach(run -> starts.add(run.from));
    runInserters = new MinimumTree(runs.size(), run -> runs.get(run).inserter());
    stops = new Stops(runs, codePoints);
  }

  public int size() {
    return codePoints.size();
  }

  int codePointAt(int index) {
    return codePoints.get(index);
  }

  Run runAt(int index) {
    return runs.get(runIndex(index));
  }

  private int runIndex(int index) {
    if (lastRun + 1 < runs.size() && index == runs.get(lastRun).to) {
      lastRun++;
    } else if (index < runs.get(lastRun).from || index >= runs.get(lastRun).to) {
      lastRun = starts.floor(index);
    }
    return lastRun;
  }

  public long idAt(int index) {
    Run run = runAt(index);
    return run.id + index - run.from;
  }

  /** The runs in a range that a version has, whether shown or erased. */
  List<Run> runs(int from, int to, Frontier version) {
    List<Run> found = new ArrayList<>();
    boolean unused = allRuns(from, to, version, found::add);
    return found;
  }

  /** Whether all of those pass a test. It stops at the first that fails. */
  boolean allRuns(int from, int to, Frontier version, Predicate<Run> test) {
    for (int r = skipLater(runIndex(from), 1, version);
        r < runs.size() && runs.get(r).from < to;
        r = skipLater(r + 1, 1, version)) {
      Run run = runs.get(r);
      if (run.to > from && version.test(run.inserter()) && !test.test(run.within(from, to))) {
        return false;
      }
    }
    return true;
  }

  /** All the runs that overlap a range, which must not be empty. They are not cut at its ends. */
  List<Run> overlapping(int from, int to) {
    return runs.subList(runIndex(from), runIndex(to - 1) + 1);
  }

  /** Whether a run holds a space that {@code Editor.touch} typed and erased. */
  boolean marksChoice(Run run) {
    return run.isErasedByItsTypist() && text(run.from, run.to).indexOf(' ') >= 0;
  }

  /** All the characters of a range. */
  public String text(int from, int to) {
    return codePoints.codePoints(from, to - from);
  }

  public String text(BitSet indexes) {
    return text(indexes, new Range(0, size()));
  }

  /** Those of these characters that lie in a range. */
  String text(BitSet indexes, Range range) {
    IntList text = new IntList(64);
    BitSet within = indexes.get(range.from(), range.to());
    for (int from = within.nextSetBit(0); from >= 0; ) {
      int to = within.nextClearBit(from);
      text.addAll(codePoints, range.from() + from, range.from() + to);
      from = within.nextSetBit(to);
    }
    return text.codePoints(0, text.size());
  }

  /** The sentences that these characters make, each from its first index to after its last. */
  public List<Range> sentences(BitSet shown) {
    List<Range> sentences = new ArrayList<>();
    int[] at = {0};
    IntSupplier following =
        () -> {
          at[0] = shown.nextSetBit(at[0] + 1);
          return at[0] < 0 ? Sentences.NOTHING : codePointAt(at[0]);
        };
    int from = shown.nextSetBit(0);
    int end = shown.length();
    for (Stop stop : stops.within(new Range(Math.max(from, 0), end))) {
      at[0] = stop.index();
      if (shown.get(at[0]) && Sentences.isEnd(codePointAt(at[0]), following)) {
        sentences.add(new Range(from, stop.index() + 1));
        from = shown.nextSetBit(stop.index() + 1);
      }
    }
    if (from >= 0) {
      sentences.add(new Range(from, end));
    }
    return sentences;
  }

  /** How some runs read in a version. */
  public String text(List<Run> some, IntPredicate version) {
    IntList text = new IntList(64);
    for (Run run : some) {
      if (run.showsIn(version)) {
        text.addAll(codePoints, run.from, run.to);
      }
    }
    return text.codePoints(0, text.size());
  }

  /** The indexes in a range, which must not be empty, that show in a version. */
  public BitSet shown(int from, int to, IntPredicate version) {
    BitSet shown = new BitSet();
    for (Run run : overlapping(from, to)) {
      if (run.showsIn(version)) {
        shown.set(Math.max(run.from, from), Math.min(run.to, to));
      }
    }
    return shown;
  }

  /** A range, from the first to the last of a version's runs that pass a test. One there must. */
  Range trim(Range range, Frontier version, Predicate<Run> test) {
    return new Range(
        Math.max(range.from(), findRun(range.from(), 1, version, test).from),
        Math.min(range.to(), findRun(range.to() - 1, -1, version, test).to));
  }

  private Run findRun(int from, int step, Frontier version, Predicate<Run> test) {
    int r = runIndex(from);
    while (!test.test(runs.get(r))) {
      r = skipLater(r + step, step, version);
    }
    return runs.get(r);
  }

  /** Whether a stop shows in a version, and ends a sentence there. */
  boolean endsSentence(Stop stop, Frontier version) {
    return stop.run().showsIn(version)
        && (stop.isCertain() || isEnd(new int[] {stop.index()}, version));
  }

  /** Up to so many of the characters that a version shows before an index. */
  String before(int index, int count, Frontier version) {
    int[] found = new int[count];
    int first = count;
    for (int r = index == 0 ? -1 : runIndex(index - 1);
        r >= 0 && first > 0;
        r = skipLater(r - 1, -1, version)) {
      Run run = runs.get(r);
      int from = run.showsIn(version) ? run.from : run.to;
      for (int i = Math.min(run.to, index) - 1; i >= from && first > 0; i--) {
        found[--first] = codePointAt(i);
      }
    }
    return new String(found, first, count - first);
  }

  /** The index of the last character that {@link #endsSentence} reads. */
  int lastThatDecidesEnd(Stop stop, Frontier version) {
    int[] at = {stop.index()};
    boolean unused = !stop.isCertain() && stop.run().showsIn(version) && isEnd(at, version);
    return at[0];
  }

  private boolean isEnd(int[] at, Frontier version) {
    IntSupplier following =
        () -> {
          at[0] = nextShown(at[0] + 1, version);
          return at[0] < size() ? codePointAt(at[0]) : Sentences.NOTHING;
        };
    return Sentences.isEnd(codePointAt(at[0]), following);
  }

  private int nextShown(int from, Frontier version) {
    for (int r = runIndex(from); r < runs.size(); r = skipLater(r + 1, 1, version)) {
      if (runs.get(r).showsIn(version)) {
        return Math.max(runs.get(r).from, from);
      }
    }
    return size();
  }

  /** The nearest run, from this one on, that may be old enough for a version to have it. */
  private int skipLater(int run, int step, Frontier version) {
    return runInserters.nearest(run, step, version.highestNode());
  }
}
