package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/**
 * Which author's version a {@link Dispute} reads as. That depends on the dispute's own past alone.
 * Signed values rest on it, so no answer may ever change.
 */
public final class ShownSides {
  /** A passage of more characters, erased ones included, reads as merged. */
  private static final int MAX_CHARACTERS = 4 * Passages.MAX_READ;

  /** How far back it follows disputes that were typed on. Beyond that, each side has changed. */
  private static final int MAX_DEPTH = 3;

  private static final Verdict AS_MERGED = new Verdict(null, false);

  /**
   * @param side null if it reads as merged
   * @param isAgreed whether all who changed the passage left it so, which makes it no conflict
   */
  private record Verdict(@Nullable Frontier side, boolean isAgreed) {}

  private record Question(Dispute dispute, int depth) {}

  private final Transcript transcript;
  private final DisputeFinder finder;
  private final History history;
  private final Map<Question, Optional<Verdict>> verdicts = new HashMap<>();
  private final Map<Frontier, List<Dispute>> earlier = new HashMap<>();
  private final Map<Integer, Frontier> mergesBefore = new HashMap<>();

  public ShownSides(Transcript transcript, DisputeFinder finder, History history) {
    this.transcript = transcript;
    this.finder = finder;
    this.history = history;
  }

  /** Null if it reads as merged. */
  @Nullable Frontier sideOf(Dispute dispute) {
    return verdict(dispute, MAX_DEPTH).orElse(AS_MERGED).side;
  }

  public boolean isAgreed(Dispute dispute) {
    return verdict(dispute, MAX_DEPTH).orElse(AS_MERGED).isAgreed;
  }

  /** Turns the characters of a dispute's merge into those that it reads as. */
  public void show(Dispute dispute, BitSet shown) {
    show(dispute, sideOf(dispute), shown);
  }

  /** How a range read to a change's author, if that change wrote out a side there, or else null. */
  @Nullable String writtenOutBy(int change, Range range) {
    if (!history.ownWordings.isIn(Frontier.of(change, history))) {
      return null;
    }
    IntPredicate past = pastOf(change);
    Frontier merge =
        mergesBefore.computeIfAbsent(change, unused -> finder.last(transcript.runs, past));
    List<Dispute> written = overlapping(range, merge);
    written.removeIf(dispute -> sideOf(dispute) == null);
    BitSet shown = transcript.shown(range.from(), range.to(), past);
    written.forEach(dispute -> show(dispute, shown));
    return written.isEmpty() ? null : transcript.text(shown, range);
  }

  private IntPredicate pastOf(int change) {
    return other -> other != change && history.saw(change, other);
  }

  private List<Dispute> overlapping(Range range, Frontier merge) {
    List<Dispute> found = new ArrayList<>(earlier.computeIfAbsent(merge, finder::in));
    found.removeIf(dispute -> dispute.from() >= range.to() || range.from() >= dispute.to());
    return found;
  }

  private void show(Dispute dispute, @Nullable Frontier side, BitSet shown) {
    if (side != null) {
      shown.clear(dispute.from(), dispute.to());
      shown.or(transcript.shown(dispute.from(), dispute.to(), side));
    }
  }

  /** Empty if it takes a longer look back than that, which never holds of the whole depth. */
  private Optional<Verdict> verdict(Dispute dispute, int depth) {
    if (!history.ownWordings.isIn(dispute.merge())) {
      return Optional.of(AS_MERGED);
    }
    Question question = new Question(dispute, depth);
    Optional<Verdict> known = verdicts.get(question);
    if (known == null) {
      Range sentences = dispute.extent(transcript, dispute.merge());
      int[] length = {0};
      boolean isShort =
          transcript.allRuns(
              sentences.from(),
              sentences.to(),
              dispute.merge(),
              run -> (length[0] += run.to - run.from) <= MAX_CHARACTERS);
      known = isShort ? new Passage(dispute, sentences).judge(depth) : Optional.of(AS_MERGED);
      verdicts.put(question, known);
    }
    return known;
  }

  /** One dispute's sentences. */
  private final class Passage {
    private final Dispute dispute;
    private final Range range;
    private final List<Run> runs;

    /** The latest first. */
    private final List<Frontier> sides;

    private final Map<Frontier, String> texts = new HashMap<>();

    Passage(Dispute dispute, Range range) {
      this.dispute = dispute;
      this.range = range;
      this.runs = transcript.runs(range.from(), range.to(), dispute.merge());
      this.sides = new ArrayList<>(dispute.sides());
      sides.sort((a, b) -> Frontier.compare(List.of(b), List.of(a)));
    }

    Optional<Verdict> judge(int depth) {
      if (sides.size() > Clash.MAX_SIDES) {
        return Optional.of(among(sides.subList(0, Clash.MAX_SIDES), false));
      } else if (readAlike(sides)) {
        return Optional.of(among(sides, true));
      } else if (new LiveTyping(transcript, dispute, range, runs, history).goesOn()) {
        return Optional.of(AS_MERGED);
      }
      List<Frontier> changed = new ArrayList<>();
      for (Frontier side : sides) {
        Optional<Boolean> hasChanged = hasChanged(side, depth);
        if (!hasChanged.isPresent() && depth < MAX_DEPTH) {
          return Optional.empty();
        } else if (hasChanged.orElse(true)) {
          changed.add(side);
        }
      }
      return Optional.of(
          changed.isEmpty() ? among(sides, false) : among(changed, readAlike(changed)));
    }

    /**
     * The latest of those that bring back the fewest erased stops. Two devices that each type a
     * sentence again would make rivals of their edits beside it.
     */
    private Verdict among(List<Frontier> some, boolean isAgreed) {
      Frontier side =
          some.stream()
              .filter(this::standsApart)
              .min(Comparator.comparing(this::erasedStops))
              .orElse(null);
      if (side == null) {
        return AS_MERGED;
      }
      Frontier merge = dispute.merge();
      boolean suitsMerge =
          text(side).equals(text(merge)) || (!isAgreed && isWrittenBy(some) && !joinsRivals(some));
      return new Verdict(suitsMerge ? null : side, isAgreed);
    }

    /** A side that lacks the sentence before the passage may lack the space after that too. */
    private boolean standsApart(Frontier side) {
      String lead = transcript.before(range.from(), 1, dispute.merge());
      return lead.isEmpty()
          || text(side).isEmpty()
          || transcript.runAt(range.from() - 1).showsIn(side)
          || LaterTyping.spaced(text(side), lead).equals(text(side));
    }

    private long erasedStops(Frontier side) {
      return runs.stream()
          .filter(run -> run.showsIn(side) && !run.showsIn(dispute.merge()))
          .flatMapToInt(run -> transcript.text(run.from, run.to).codePoints())
          .filter(Sentences::isStop)
          .count();
    }

    /** Whether sentences that took the place of one stand side by side. */
    private boolean joinsRivals(List<Frontier> some) {
      IntPredicate common = Frontier.common(sides);
      int merged = sentenceCount(dispute.merge());
      return some.stream().allMatch(side -> sentenceCount(side) < merged)
          && runs.stream()
              .anyMatch(run -> common.test(run.inserter()) && !run.showsIn(dispute.merge()));
    }

    private int sentenceCount(Frontier version) {
      return SentenceRule.count(text(version)).values().stream().mapToInt(times -> times).sum();
    }

    /** Whether the merge has only these sides' sentences, as when each erased another. */
    private boolean isWrittenBy(List<Frontier> some) {
      Map<String, Integer> rest = SentenceRule.count(text(dispute.merge()));
      for (Frontier side : some) {
        SentenceRule.count(text(side))
            .forEach(
                (sentence, times) ->
                    rest.computeIfPresent(
                        sentence, (unused, merged) -> merged <= times ? null : merged));
      }
      return rest.isEmpty();
    }

    private boolean readAlike(List<Frontier> some) {
      return some.stream().map(this::text).distinct().count() == 1;
    }

    private String text(Frontier version) {
      return texts.computeIfAbsent(version, unused -> transcript.text(runs, version));
    }

    /** Whoever splices a text also writes out how its disputes read. That alone is no change. */
    private Optional<Boolean> hasChanged(Frontier side, int depth) {
      IntPredicate all = Frontier.common(sides);
      if (overlapping(range, finder.last(runs, pastOf(side.latest()))).isEmpty()
          || runs.stream()
              .filter(transcript::marksChoice)
              .anyMatch(mark -> side.test(mark.inserter()) && !all.test(mark.inserter()))) {
        return Optional.of(true);
      }
      for (Frontier other : sides) {
        if (!other.equals(side)) {
          Optional<String> base = asRead(side.and(other), depth);
          if (!base.equals(Optional.of(text(side)))) {
            return base.map(known -> true);
          }
        }
      }
      return Optional.of(false);
    }

    private Optional<String> asRead(IntPredicate version, int depth) {
      BitSet shown = transcript.shown(range.from(), range.to(), version);
      for (Dispute inner : overlapping(range, finder.last(runs, version))) {
        Optional<Verdict> verdict = depth == 0 ? Optional.empty() : verdict(inner, depth - 1);
        if (!verdict.isPresent()) {
          return Optional.empty();
        }
        show(inner, verdict.get().side, shown);
      }
      return Optional.of(transcript.text(shown, range));
    }
  }
}
