package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.text.Clash;
import org.blindrelay.merge.text.Dispute;
import org.blindrelay.merge.text.DisputeFinder;
import org.blindrelay.merge.text.Range;
import org.blindrelay.merge.text.Settlements;
import org.blindrelay.merge.text.Transcript;
import org.jspecify.annotations.Nullable;

/** What a merged text says that none of its authors wrote. */
public final class TextReview {
  /**
   * Each outcome is a whole text. Once those of a text's conflicts have so many characters, the
   * rest are listed only as the first are settled.
   */
  public static final int MAX_LISTED_CHARACTERS = 1 << 20;

  /** Where more disputes than this overlap, only a choice or erasing them settles them. */
  private static final int MAX_REPAIRABLE = 16;

  public final TextOrigins origins;

  /** For the next review to start from. */
  final PastDisputes past;

  private final Transcript transcript;
  private final List<Slot.Write> writes;
  private final History history;

  private final Supplier<List<Clash>> findClashes;

  /** Null while all that is known is that there is one, which is all that a snapshot asks. */
  private @Nullable List<Clash> clashes;

  private @Nullable List<TextConflict> listed;

  TextReview(Transcript transcript, PastDisputes known, List<Slot.Write> writes, History history) {
    this.transcript = transcript;
    this.writes = new ArrayList<>(writes);
    this.history = history;
    this.origins = new TextOrigins(transcript, writes, history);
    // A late eraser may have pushed another off such a list, which changes past versions.
    boolean isStable =
        transcript.runs.stream().allMatch(run -> run.erasers.length < Erasures.MAX_ERASERS);
    PastDisputes start = isStable ? known : PastDisputes.UNKNOWN;
    DisputeFinder finder = new DisputeFinder(transcript, history);
    Set<Dispute> open = new LinkedHashSet<>(start.in(transcript, history));
    open.addAll(finder.inMergesSince(start.examined));
    Settlements settlements = new Settlements(transcript, history);
    open.removeIf(dispute -> settlements.isChosen(dispute) || settlements.isErased(dispute));
    past = PastDisputes.of(open, transcript, history);
    Frontier present = finder.present();
    List<Clash> earlier = Clash.group(open, transcript, present);
    Supplier<List<Clash>> withPresent =
        () -> {
          open.addAll(finder.in(present));
          return Clash.group(open, transcript, present);
        };
    Predicate<Dispute> isRepaired = dispute -> settlements.isRepaired(dispute, present);
    if (earlier.stream()
        .allMatch(clash -> isRepairable(clash) && clash.disputes.stream().allMatch(isRepaired))) {
      open.clear();
      findClashes = withPresent;
      clashes = withPresent.get();
    } else {
      findClashes =
          () -> {
            earlier.stream()
                .filter(TextReview::isRepairable)
                .flatMap(clash -> clash.disputes.stream())
                .filter(isRepaired)
                .forEach(open::remove);
            return withPresent.get();
          };
    }
  }

  private static boolean isRepairable(Clash clash) {
    return clash.disputes.size() <= MAX_REPAIRABLE;
  }

  private List<Clash> clashes() {
    if (clashes == null) {
      clashes = findClashes.get();
    }
    return clashes;
  }

  boolean isQuiet() {
    return clashes != null && clashes.isEmpty() && origins.isQuiet();
  }

  /** The conflicts of its sentences, in the text's order. */
  public List<TextConflict> conflicts() {
    if (listed == null) {
      listed = list(clash -> true);
    }
    return new ArrayList<>(listed);
  }

  /** The same, without those whose merges all lie in the past of one of these changes. */
  public List<TextConflict> conflictsUnseenBy(List<Integer> readers) {
    return readers.isEmpty()
        ? conflicts()
        : list(
            clash ->
                readers.stream()
                    .noneMatch(
                        reader -> clash.disputes.stream().allMatch(each -> each.isSeenBy(reader))));
  }

  private List<TextConflict> list(Predicate<Clash> isOpen) {
    List<TextConflict> conflicts = new ArrayList<>();
    BitSet shown = shown();
    long length = shown.cardinality();
    long characters = 0;
    for (int i = 0; i < clashes().size() && characters < MAX_LISTED_CHARACTERS; i++) {
      if (!isOpen.test(clashes().get(i))) {
        continue;
      }
      TextConflict conflict =
          new TextConflict(clashes().get(i), transcript, writes, shown, history);
      if (conflict.wordings.size() > 1) {
        conflicts.add(conflict);
        characters += length * conflict.wordings.size();
      }
    }
    return conflicts;
  }

  /** Where its conflicts, listed yet or not, lie among the code points that show. */
  List<Range> disputedRanges() {
    BitSet shown = shown();
    List<Range> ranges = new ArrayList<>();
    clashes().forEach(clash -> ranges.add(clash.among(shown)));
    return ranges;
  }

  private BitSet shown() {
    return clashes().isEmpty()
        ? new BitSet()
        : transcript.shown(0, transcript.size(), change -> true);
  }
}
