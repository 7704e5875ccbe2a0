package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.text.Stops.Stop;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a merged text into the passages that are judged one by one. A passage is usually a sentence.
 * Only the sentence ends count that the merge and all its branches share.
 */
public final class Passages {
  /**
   * A passage is long if it has more characters than this that no branch edited, erased ones
   * included. Those are never read, so that a merge costs only as much as its own edits.
   */
  public static final int MAX_READ = 2048;

  /** What lies between two shared ends. Either is null at the text's edge. */
  private record Section(
      @Nullable Stop before, @Nullable Stop end, Range range, boolean gainedOrLostEnd) {}

  /** The nearest shared end, and whether the branches differ about a stop on the way to it. */
  private record Scan(@Nullable Stop end, boolean gainedOrLostEnd) {}

  private final Transcript transcript;
  private final Frontier merge;
  private final List<Frontier> branches;
  private final UnsharedRuns unshared;

  Passages(Transcript transcript, Frontier merge, List<Frontier> branches, UnsharedRuns unshared) {
    this.unshared = unshared;
    this.transcript = transcript;
    this.merge = merge;
    this.branches = branches;
  }

  /** Those of which every branch lacks a splice, in the text's order. */
  List<Range> contested() {
    List<Range> found = new ArrayList<>();
    int done = 0;
    for (Run run : unshared.all) {
      // Any branch would do here. The latest usually lacks least.
      while (done < run.to && lacksSplice(branches.get(0), run)) {
        List<Section> near = sectionsNear(Math.max(done, run.from), done);
        done = near.get(near.size() - 1).range.to();
        if (isContested(new Range(near.get(0).range.from(), done))) {
          joined(near).stream().filter(this::isContested).forEachOrdered(found::add);
        }
      }
    }
    return found;
  }

  boolean isLong(Range passage) {
    int[] length = {0};
    return passage.to() - passage.from() > MAX_READ
        && !transcript.allRuns(
            passage.from(),
            passage.to(),
            merge,
            run ->
                unshared.touch(run.from, run.to) || (length[0] += run.to - run.from) <= MAX_READ);
  }

  private boolean isContested(Range range) {
    List<Run> runs = unshared.overlapping(range.from(), range.to());
    for (Frontier branch : branches) {
      int had = 0;
      while (had < runs.size() && !lacksSplice(branch, runs.get(had))) {
        had++;
      }
      if (had == runs.size()) {
        return false;
      }
    }
    return true;
  }

  private boolean lacksSplice(Frontier branch, Run run) {
    return run.hasSplice(splice -> !branch.test(splice) && merge.test(splice));
  }

  /** The sections that may be in one passage with a character. None starts before the limit. */
  private List<Section> sectionsNear(int index, int limit) {
    int next = transcript.stops.numberAt(index);
    Section own = section(scan(next - 1, -1), scan(next, 1));
    List<Section> near = new ArrayList<>();
    for (Section first = own; first.before != null && first.range.from() > limit; near.add(first)) {
      Section previous =
          section(scan(first.before.number() - 1, -1), new Scan(first.before, false));
      if (!previous.gainedOrLostEnd && !first.gainedOrLostEnd) {
        break;
      }
      first = previous;
    }
    Collections.reverse(near);
    near.add(own);
    for (Section last = own;
        last.end != null && last.range.to() < transcript.size();
        near.add(last)) {
      Section following = section(new Scan(last.end, false), scan(last.end.number() + 1, 1));
      if (!last.gainedOrLostEnd && !following.gainedOrLostEnd) {
        break;
      }
      last = following;
    }
    return near;
  }

  private List<Range> joined(List<Section> sections) {
    List<Range> passages = new ArrayList<>();
    int from = sections.get(0).range.from();
    for (int i = 0; i < sections.size(); i++) {
      if (i + 1 == sections.size() || !belongTogether(sections.get(i), sections.get(i + 1))) {
        passages.add(new Range(from, sections.get(i).range.to()));
        from = sections.get(i).range.to();
      }
    }
    return passages;
  }

  private Section section(Scan back, Scan on) {
    Range range =
        new Range(
            back.end == null ? 0 : back.end.index() + 1,
            on.end == null ? transcript.size() : on.end.index() + 1);
    return new Section(back.end, on.end, range, back.gainedOrLostEnd || on.gainedOrLostEnd);
  }

  private Scan scan(int number, int step) {
    boolean[] differs = {false};
    Stop end =
        transcript.stops.find(
            number,
            step,
            merge,
            stop -> {
              boolean isEnd = transcript.endsSentence(stop, merge);
              boolean isShared = branchesAgree(stop, isEnd);
              differs[0] |= !isShared;
              return isEnd && isShared && !mayAbbreviate(stop);
            });
    return new Scan(end, differs[0]);
  }

  private boolean mayAbbreviate(Stop stop) {
    return Stream.concat(Stream.of(merge), branches.stream().limit(Clash.MAX_SIDES))
        .map(version -> transcript.before(stop.index() + 1, Abbreviations.REACH + 1, version))
        .anyMatch(Abbreviations::end);
  }

  /** Given whether a stop ends a sentence in the merge. */
  private boolean branchesAgree(Stop stop, boolean isEnd) {
    if (unshared.touch(stop.index(), transcript.lastThatDecidesEnd(stop, merge) + 1)) {
      // The earliest is the likeliest to differ.
      for (int i = branches.size() - 1; i >= 0; i--) {
        if (transcript.endsSentence(stop, branches.get(i)) != isEnd) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Given that one of them gained or lost an end. A sentence can be added or erased on either side
   * of a stop, with the same result. So two edits of one sentence may lie on different sides.
   */
  private boolean belongTogether(Section one, Section other) {
    return (one.gainedOrLostEnd && other.gainedOrLostEnd)
        || isLong(one.range)
        || isLong(other.range)
        || (one.gainedOrLostEnd ? repeats(one.range, other.range) : repeats(other.range, one.range))
        || wereRewrittenTogether(one.range, other.range)
        || mayRestoreSentence(new Range(one.range.from(), other.range.to()));
  }

  /** Whether two branches each edited both in one change, as going back to a version does. */
  private boolean wereRewrittenTogether(Range one, Range other) {
    Set<Integer> both = splices(one);
    both.retainAll(splices(other));
    both.removeIf(splice -> branches.stream().allMatch(branch -> branch.test(splice)));
    return !both.isEmpty()
        && branches.stream().filter(branch -> both.stream().anyMatch(branch::test)).count() > 1;
  }

  private Set<Integer> splices(Range passage) {
    Set<Integer> splices = new HashSet<>();
    unshared
        .overlapping(passage.from(), passage.to())
        .forEach(run -> run.forEachSplice(splices::add));
    return splices;
  }

  /**
   * Whether a branch has added a stop where one had been erased. Another may have brought the same
   * sentence back by rewording its neighbour, as a comparison of whole texts can.
   */
  private boolean mayRestoreSentence(Range range) {
    return transcript.stops.any(
            range, merge, stop -> isErasedInAll(stop.run()) || marksRestoring(stop.run()))
        && transcript.stops.any(
            range,
            merge,
            stop -> transcript.endsSentence(stop, merge) && !branchesAgree(stop, true));
  }

  private boolean marksRestoring(Run stop) {
    return stop.isErasedByItsTypist() && merge.test(stop.inserter());
  }

  private boolean isErasedInAll(Run run) {
    return !run.isShown()
        && branches.stream().allMatch(each -> each.test(run.inserter()) && !run.showsIn(each));
  }

  /** Whether some sentences include one that reads like another range, which holds at most one. */
  private boolean repeats(Range sentences, Range other) {
    String sentence = text(other).trim();
    String text = sentence.isEmpty() ? "" : text(sentences);
    return text.contains(sentence) && Sentences.in(text).contains(sentence);
  }

  private String text(Range range) {
    return transcript.text(transcript.runs(range.from(), range.to(), merge), merge);
  }
}
