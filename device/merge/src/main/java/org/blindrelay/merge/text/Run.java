package org.blindrelay.merge.text;

import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.blindrelay.merge.graph.Ids;

/** Neighbouring characters of a {@link Transcript} that the same changes inserted and erased. */
public final class Run {
  public static final int[] NO_ERASERS = {};

  /** That of the first character. The others follow it. */
  public final long id;

  /** Its range in the transcript. */
  public final int from;

  public final int to;
  public final int[] erasers;

  public Run(long id, int from, int to, int[] erasers) {
    this.id = id;
    this.from = from;
    this.to = to;
    this.erasers = erasers;
  }

  /** Its part in a range that it overlaps. */
  Run within(int start, int end) {
    int first = Math.max(from, start);
    return first == from && to <= end
        ? this
        : new Run(id + first - from, first, Math.min(to, end), erasers);
  }

  public int inserter() {
    return Ids.node(id);
  }

  /** Whether it is part of a string that was written whole. */
  boolean isSeed() {
    return Ids.seedNode(id) >= 0;
  }

  public boolean isShown() {
    return erasers.length == 0;
  }

  /** Whether it shows, given which changes count. */
  boolean showsIn(IntPredicate version) {
    boolean shows = version.test(inserter());
    for (int i = 0; shows && i < erasers.length; i++) {
      shows = !version.test(erasers[i]);
    }
    return shows;
  }

  boolean isErasedByItsTypist() {
    return !isSeed() && erasers.length == 1 && erasers[0] == inserter();
  }

  /** Whether a change that typed or erased it passes a test. */
  boolean hasSplice(IntPredicate test) {
    boolean has = !isSeed() && test.test(inserter());
    for (int i = 0; !has && i < erasers.length; i++) {
      has = test.test(erasers[i]);
    }
    return has;
  }

  /** Reports the changes that typed or erased it. */
  public void forEachSplice(IntConsumer action) {
    if (!isSeed()) {
      action.accept(inserter());
    }
    for (int eraser : erasers) {
      action.accept(eraser);
    }
  }
}
