package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.snapshot.Lazy;
import org.blindrelay.merge.text.Clash;
import org.blindrelay.merge.text.Dispute;
import org.blindrelay.merge.text.DisputeFinder;
import org.blindrelay.merge.text.Range;
import org.blindrelay.merge.text.Settlements;
import org.blindrelay.merge.text.ShownSides;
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

  private final ShownSides sides;

  /** Those of the merge on which nobody has spliced yet. */
  private final Lazy<List<Dispute>> fresh;

  private final Lazy<Optional<ShownText>> shown = Lazy.from(this::findShown, 0);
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
    sides = new ShownSides(transcript, finder, history);
    // Whoever spliced on a merge has written out what its authors agreed on.
    finder.inMergesSince(start.examined).stream()
        .filter(each -> !sides.isAgreed(each))
        .forEach(open::add);
    Settlements settlements = new Settlements(transcript, sides, history);
    open.removeIf(dispute -> settlements.isChosen(dispute) || settlements.isErased(dispute));
    past = PastDisputes.of(open, transcript, history);
    Frontier present = finder.present();
    fresh = Lazy.from(() -> finder.in(present), 0);
    List<Clash> earlier = Clash.group(open, transcript, present);
    Supplier<List<Clash>> withPresent =
        () -> {
          fresh.get().stream()
              .filter(each -> !(isOneText() && sides.isAgreed(each)))
              .forEach(open::add);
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
    return clashes != null && clashes.isEmpty() && origins.isQuiet() && shown() == null;
  }

  /** How the text reads, or null if that is as it is stored. */
  public @Nullable ShownText shown() {
    return shown.get().orElse(null);
  }

  /** Otherwise the conflict is about the whole value, and offers each author's. */
  private boolean isOneText() {
    return !writes.isEmpty() && origins.isQuiet();
  }

  private Optional<ShownText> findShown() {
    if (history.ownWordings.isEmpty() || !isOneText() || fresh.get().isEmpty()) {
      return Optional.empty();
    }
    BitSet stored = stored();
    BitSet read = stored();
    fresh.get().forEach(dispute -> sides.show(dispute, read));
    ShownText text = new ShownText(transcript, stored, read);
    return text.content.equals(transcript.text(stored)) ? Optional.empty() : Optional.of(text);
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
    if (clashes().isEmpty()) {
      return conflicts;
    }
    BitSet read = shown.get().map(text -> text.characters).orElseGet(this::stored);
    long length = read.cardinality();
    long characters = 0;
    for (int i = 0; i < clashes().size() && characters < MAX_LISTED_CHARACTERS; i++) {
      if (!isOpen.test(clashes().get(i))) {
        continue;
      }
      TextConflict conflict =
          new TextConflict(clashes().get(i), transcript, writes, read, sides, history);
      if (conflict.wordings.size() > 1) {
        conflicts.add(conflict);
        characters += length * conflict.wordings.size();
      }
    }
    return conflicts;
  }

  /** Where its conflicts, listed yet or not, lie among the code points that are stored. */
  List<Range> disputedRanges() {
    BitSet stored = clashes().isEmpty() ? new BitSet() : stored();
    List<Range> ranges = new ArrayList<>();
    clashes().forEach(clash -> ranges.add(clash.among(stored)));
    return ranges;
  }

  private BitSet stored() {
    return transcript.shown(0, transcript.size(), change -> true);
  }
}
