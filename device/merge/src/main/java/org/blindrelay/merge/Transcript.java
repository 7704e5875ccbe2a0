package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.blindrelay.merge.Erasures.Piece;

/**
 * A text's characters in order, the erased ones too, so that it can be read as of any version.
 * Indexes count them all. Only what an overwrite removed is missing.
 *
 * <p>Where its runs are cut depends on the order in which changes arrived. No answer may.
 */
final class Transcript {
  /** So many runs are passed over at once, if they were all typed after a version. */
  private static final int BLOCK = 32;

  final List<Run> runs = new ArrayList<>();

  /** The changes whose characters were overwritten. */
  final IntList overwritten = new IntList();

  private final IntList codePoints;
  private final IntList starts = new IntList();
  private final IntList stops = new IntList();
  private final IntList runOfStop = new IntList();
  private final IntList lowestInserterOfBlock = new IntList();

  Transcript(Sequence sequence, IntList content, NavigableMap<Long, Piece> erased) {
    codePoints = new IntList(content.size());
    for (Span span = sequence.start.next; span != null; span = span.next) {
      if (span.visible) {
        int step = Ids.isKeystroke(span.id) ? 1 : span.length;
        for (int i = 0; i < span.length; i += step) {
          add(span.id + i, content.codePoints(span.start + i, step), Run.NO_ERASERS);
        }
        continue;
      }
      long next = span.id;
      for (Piece piece : Erasures.within(erased, span.id, span.id + span.length).values()) {
        noteOverwritten(next, piece.id);
        add(piece.id, piece.text(), piece.erasers);
        next = piece.id + piece.length;
      }
      noteOverwritten(next, span.id + span.length);
    }
  }

  private void add(long id, String text, int[] erasers) {
    starts.add(size());
    codePoints.addCodePoints(text);
    for (int i = starts.last(); i < size(); i++) {
      if (Sentences.isStop(codePointAt(i))) {
        stops.add(i);
        runOfStop.add(runs.size());
      }
    }
    int block = runs.size() / BLOCK;
    if (block == lowestInserterOfBlock.size()) {
      lowestInserterOfBlock.add(Ids.node(id));
    }
    lowestInserterOfBlock.set(block, Math.min(lowestInserterOfBlock.get(block), Ids.node(id)));
    runs.add(new Run(id, starts.last(), size(), erasers));
  }

  private void noteOverwritten(long from, long to) {
    long last = Ids.isKeystroke(from) ? to : Math.min(from + 1, to);
    for (long id = from; id < last && !Ids.continuesSeed(id); id++) {
      overwritten.add(Ids.node(id));
    }
  }

  int size() {
    return codePoints.size();
  }

  int codePointAt(int index) {
    return codePoints.get(index);
  }

  Run runAt(int index) {
    return runs.get(starts.floor(index));
  }

  long idAt(int index) {
    Run run = runAt(index);
    return run.id + index - run.from;
  }

  /** The runs in a range that a version has, whether shown or erased. */
  List<Run> runs(int from, int to, Frontier version) {
    List<Run> found = new ArrayList<>();
    for (int r = skipLater(starts.floor(from), 1, version);
        r < runs.size() && runs.get(r).from < to;
        r = skipLater(r + 1, 1, version)) {
      if (runs.get(r).to > from && version.test(runs.get(r).inserter())) {
        found.add(runs.get(r).within(from, to));
      }
    }
    return found;
  }

  /** All the runs that overlap a range, which must not be empty. They are not cut at its ends. */
  List<Run> overlapping(int from, int to) {
    return runs.subList(starts.floor(from), starts.floor(to - 1) + 1);
  }

  /** Whether a run holds a space that {@link Editor#touch} typed and erased. */
  boolean marksChoice(Run run) {
    return run.isErasedByItsTypist() && text(run.from, run.to).indexOf(' ') >= 0;
  }

  /** All the characters of a range. */
  String text(int from, int to) {
    return codePoints.codePoints(from, to - from);
  }

  String text(BitSet indexes) {
    StringBuilder text = new StringBuilder();
    indexes.stream().forEachOrdered(index -> text.appendCodePoint(codePointAt(index)));
    return text.toString();
  }

  /** The sentences that these characters make, each from its first index to after its last. */
  List<Range> sentences(BitSet shown) {
    int[] indexes = shown.stream().toArray();
    BitSet ends = Sentences.ends(IntStream.of(indexes).map(this::codePointAt).toArray());
    List<Range> sentences = new ArrayList<>();
    for (int first = 0, last; first < indexes.length; first = last + 1) {
      last = ends.nextSetBit(first) < 0 ? indexes.length - 1 : ends.nextSetBit(first);
      sentences.add(new Range(indexes[first], indexes[last] + 1));
    }
    return sentences;
  }

  /** How some runs read in a version. */
  String text(List<Run> some, IntPredicate version) {
    StringBuilder text = new StringBuilder();
    for (Run run : some) {
      for (int i = run.showsIn(version) ? run.from : run.to; i < run.to; i++) {
        text.appendCodePoint(codePointAt(i));
      }
    }
    return text.toString();
  }

  /** The indexes in a range, which must not be empty, that show in a version. */
  BitSet shown(int from, int to, IntPredicate version) {
    BitSet shown = new BitSet();
    for (Run run : overlapping(from, to)) {
      if (run.showsIn(version)) {
        shown.set(Math.max(run.from, from), Math.min(run.to, to));
      }
    }
    return shown;
  }

  /**
   * Searches forwards (step 1) or backwards (-1) for a stop that passes a test. It may pass over
   * those that the version lacks. Returns its index, or -1.
   */
  int findStop(int from, int step, Frontier version, IntPredicate test) {
    for (int s = nearestStop(from, step); s >= 0 && s < stops.size(); ) {
      int r = skipLater(runOfStop.get(s), step, version);
      if (r < 0 || r >= runs.size()) {
        break;
      } else if (r != runOfStop.get(s)) {
        s = nearestStop(step > 0 ? runs.get(r).from : runs.get(r).to - 1, step);
      } else if (test.test(stops.get(s))) {
        return stops.get(s);
      } else {
        s += step;
      }
    }
    return -1;
  }

  private int nearestStop(int from, int step) {
    return step > 0 ? stops.floor(from - 1) + 1 : stops.floor(from);
  }

  /** Whether {@link #findStop} finds one within a range. */
  boolean hasStop(Range range, Frontier version, IntPredicate test) {
    int found = findStop(range.from(), 1, version, i -> i >= range.to() || test.test(i));
    return found >= 0 && found < range.to();
  }

  /** A range, from the first to the last of a version's runs that pass a test. One there must. */
  Range trim(Range range, Frontier version, Predicate<Run> test) {
    return new Range(
        Math.max(range.from(), findRun(range.from(), 1, version, test).from),
        Math.min(range.to(), findRun(range.to() - 1, -1, version, test).to));
  }

  private Run findRun(int from, int step, Frontier version, Predicate<Run> test) {
    int r = starts.floor(from);
    while (!test.test(runs.get(r))) {
      r = skipLater(r + step, step, version);
    }
    return runs.get(r);
  }

  /** Whether a character shows in a version, and ends a sentence there. */
  boolean endsSentence(int index, Frontier version) {
    return endsSentence(index, version, new int[] {index});
  }

  /** The index of the last character that {@link #endsSentence} reads. */
  int lastThatDecidesEnd(int index, Frontier version) {
    int[] at = {index};
    boolean unused = endsSentence(index, version, at);
    return at[0];
  }

  private boolean endsSentence(int index, Frontier version, int[] at) {
    IntSupplier following =
        () -> {
          at[0] = nextShown(at[0] + 1, version);
          return at[0] < size() ? codePointAt(at[0]) : Sentences.NOTHING;
        };
    return runAt(index).showsIn(version) && Sentences.isEnd(codePointAt(index), following);
  }

  private int nextShown(int from, Frontier version) {
    for (int r = starts.floor(from); r < runs.size(); r = skipLater(r + 1, 1, version)) {
      if (runs.get(r).showsIn(version)) {
        return Math.max(runs.get(r).from, from);
      }
    }
    return size();
  }

  /** The nearest run, from this one on, that may be old enough for a version to have it. */
  private int skipLater(int run, int step, Frontier version) {
    int highest = version.highestNode();
    int r = run;
    while (r >= 0 && r < runs.size() && runs.get(r).inserter() > highest) {
      if (lowestInserterOfBlock.get(r / BLOCK) > highest) {
        r = r / BLOCK * BLOCK + (step > 0 ? BLOCK - 1 : 0);
      }
      r += step;
    }
    return r;
  }
}
