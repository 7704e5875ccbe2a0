package org.blindrelay.merge.text;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;

/**
 * Tells the disputes of people who are typing together from those of rival corrections. These read
 * as merged. To show one side would take the others' words from under their hands, and the next
 * keys would land in the wrong place.
 */
final class LiveTyping {
  private final Transcript transcript;
  private final Dispute dispute;
  private final Range range;
  private final List<Run> runs;
  private final IntPredicate common;
  private final History history;

  /** Given the dispute's sentences, and the runs of those that its merge has. */
  LiveTyping(Transcript transcript, Dispute dispute, Range range, List<Run> runs, History history) {
    this.transcript = transcript;
    this.dispute = dispute;
    this.range = range;
    this.runs = runs;
    this.common = Frontier.common(dispute.sides());
    this.history = history;
  }

  /**
   * Whether all sides are one device's, as keys beside an undo are, or each author only began a
   * sentence or edited their own words. One may have edited other words, if the rest only added to
   * the end of an unfinished sentence.
   */
  boolean goesOn() {
    List<Frontier> sides = dispute.sides();
    int one = sides.get(0).latest();
    return sides.stream().allMatch(side -> history.haveOneAuthor(side.latest(), one))
        || sides.stream().allMatch(side -> beginsSentence(side) || typesOn(side))
        || sides.stream()
            .anyMatch(
                editor ->
                    sides.stream()
                        .allMatch(side -> side.equals(editor) || continuesApartFrom(editor, side)));
  }

  private boolean continuesApartFrom(Frontier editor, Frontier side) {
    BitSet own = changedBy(side);
    BitSet had = shownIn(common);
    int before = own.isEmpty() ? -1 : had.previousSetBit(own.nextSetBit(0));
    if (before < 0 || own.intersects(had)) {
      return false;
    }
    String typed = transcript.text(own);
    boolean followsStop = Sentences.isStop(transcript.codePointAt(before));
    return (followsStop
            ? Sentences.isBlank(typed.charAt(0))
            : isOwn(transcript.runAt(before), side))
        && typed.codePoints().noneMatch(Sentences::isStop)
        && transcript.text(had, new Range(before + 1, range.to())).trim().isEmpty()
        && areInOtherWords(own, changedBy(editor));
  }

  private boolean areInOtherWords(BitSet some, BitSet others) {
    BitSet merged = shownIn(dispute.merge());
    boolean hasSome = false;
    boolean hasOthers = false;
    for (int at : runs.stream().flatMapToInt(run -> IntStream.range(run.from, run.to)).toArray()) {
      boolean isBlank = Sentences.isBlank(transcript.codePointAt(at));
      boolean isInWord = !(isBlank && merged.get(at));
      hasSome = isInWord && (hasSome || some.get(at));
      hasOthers = isInWord && (hasOthers || others.get(at));
      if (hasSome && hasOthers) {
        return false;
      }
    }
    return true;
  }

  private BitSet changedBy(Frontier side) {
    BitSet changed = shownIn(side);
    changed.xor(shownIn(common));
    return changed;
  }

  private BitSet shownIn(IntPredicate version) {
    return transcript.shown(range.from(), range.to(), version);
  }

  private boolean isOwn(Run run, Frontier side) {
    return !run.isSeed() && history.haveOneAuthor(run.inserter(), side.latest());
  }

  private boolean beginsSentence(Frontier side) {
    String lead = transcript.before(range.from(), 1, dispute.merge());
    String had = lead + transcript.text(runs, common);
    String own = lead + transcript.text(runs, side);
    int end = had.length();
    while (end > 0 && had.charAt(end - 1) == ' ') {
      end--;
    }
    return end < own.length()
        && own.startsWith(had)
        && (end == 0 || endsSentence(had.charAt(end - 1), own.charAt(end)))
        && !beginsAmongErased(side);
  }

  private static boolean endsSentence(char last, char next) {
    return Sentences.isCertainStop(last) || (Sentences.isStop(last) && (next < '0' || next > '9'));
  }

  /** As does the copy of an erased sentence that shows. Typing goes before what is erased. */
  private boolean beginsAmongErased(Frontier side) {
    boolean followsErased = false;
    for (Run run : runs) {
      if (run.showsIn(side) && !run.showsIn(common)) {
        return followsErased;
      } else if (side.test(run.inserter())) {
        followsErased = !run.showsIn(side);
      }
    }
    return false;
  }

  private boolean typesOn(Frontier side) {
    boolean followsOwn = false;
    for (Run run : runs) {
      boolean had = run.showsIn(common);
      boolean has = run.showsIn(side);
      if (had || has) {
        boolean isOwn = isOwn(run, side);
        if (had != has && !(isOwn && followsOwn)) {
          return false;
        }
        followsOwn = isOwn;
      }
    }
    return true;
  }
}
