package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;

/** Compares the later versions of a {@link Dispute}'s sentences with its authors' wordings. */
final class Repairs {
  /** So many splices after a merge are asked whether they restored an author's wording. */
  private static final int MAX_REPAIRS = 64;

  /** Lengths tell most versions apart, so few are read. */
  private record Version(Frontier changes, int length) {}

  private final Transcript transcript;
  private final History history;
  private final Dispute dispute;
  private final ShownSides shown;
  private final Range extent;
  private final List<Run> runs;
  private final Version merge;
  private final Version present;
  private final Version unrepaired;
  private final List<Version> sides = new ArrayList<>();
  private final Map<Frontier, String> texts = new HashMap<>();

  /** The runs that were typed or erased after the merge, and the splices that did so. */
  private final List<Run> laterRuns = new ArrayList<>();

  private final int[] laterSplices;

  /** How many characters of the other runs show in every version that has the merge. */
  private final int fixedLength;

  /** To read as the side that shows, if one does, is no repair. */
  Repairs(Dispute dispute, ShownSides shown, Frontier now, Transcript transcript, History history) {
    this.transcript = transcript;
    this.history = history;
    this.dispute = dispute;
    this.shown = shown;
    extent = dispute.extent(transcript, now);
    runs = transcript.runs(extent.from(), extent.to(), now);
    Frontier merged = dispute.merge();
    IntPredicate isLater = merged.negate();
    IntStream.Builder splices = IntStream.builder();
    for (Run run : runs) {
      if (isLater.test(run.inserter()) || run.hasSplice(isLater)) {
        laterRuns.add(run);
        run.forEachSplice(splices);
      }
    }
    laterSplices = splices.build().distinct().filter(isLater).toArray();
    merge = new Version(merged, length(runs, merged));
    fixedLength = merge.length - length(laterRuns, merged);
    present = afterMerge(now);
    Frontier read = shown.sideOf(dispute);
    unrepaired = read == null ? merge : new Version(read, length(runs, read));
    dispute.sides().stream()
        .limit(laterRuns.isEmpty() ? 0 : Clash.MAX_SIDES) // Then nothing needs comparing.
        .forEachOrdered(side -> sides.add(new Version(side, length(runs, side))));
  }

  /** Whether someone has made it read as one author left it, even if they then typed on. */
  boolean any() {
    return (readsAsASide(present)
            && dropsNoSide()
            && Frontier.of(IntStream.of(laterSplices), history)
                .heads()
                .noneMatch(this::onlyWroteOut))
        || IntStream.of(laterSplices)
            .filter(dispute::isSeenBy)
            .boxed()
            .sorted(history::compare)
            .limit(MAX_REPAIRS)
            .map(splice -> afterMerge(Frontier.of(splice, history)))
            .anyMatch(
                version ->
                    readsAsASide(version)
                        && wasARepairThen(version.changes)
                        && !onlyWroteOut(version.changes.latest()));
  }

  /** A later dispute here may have read as one of this one's sides. */
  private boolean onlyWroteOut(int splice) {
    return text(afterMerge(Frontier.of(splice, history)))
        .equals(shown.writtenOutBy(splice, extent));
  }

  /**
   * The sentences may have gained or lost characters at their edges since, which settles nothing.
   */
  private boolean wasARepairThen(Frontier version) {
    Range range = dispute.extent(transcript, version);
    List<Run> then = transcript.runs(range.from(), range.to(), version);
    String text = transcript.text(then, version);
    return !text.equals(transcript.text(then, unrepaired.changes))
        && sides.stream().anyMatch(side -> text.equals(transcript.text(then, side.changes)));
  }

  private boolean readsAsASide(Version version) {
    return sides.stream().anyMatch(side -> readAlike(side, version))
        && !readAlike(unrepaired, version);
  }

  /**
   * The present can read as one side by chance, as when a third author's undo arrives. Unless all
   * who last edited it had the dispute, each other side must have gone on without it.
   */
  private boolean dropsNoSide() {
    int[] unaware = IntStream.of(laterSplices).filter(each -> !dispute.isSeenBy(each)).toArray();
    return Frontier.of(IntStream.of(laterSplices), history).heads().allMatch(dispute::isSeenBy)
        || sides.stream()
            .allMatch(
                side ->
                    IntStream.of(unaware).anyMatch(side.changes::isSeenBy)
                        || readAlike(side, present));
  }

  private Version afterMerge(Frontier changes) {
    return new Version(changes, fixedLength + length(laterRuns, changes));
  }

  private boolean readAlike(Version one, Version other) {
    return one.length == other.length && text(one).equals(text(other));
  }

  private String text(Version version) {
    return texts.computeIfAbsent(version.changes, changes -> transcript.text(runs, changes));
  }

  private static int length(List<Run> runs, Frontier version) {
    int length = 0;
    for (Run run : runs) {
      length += run.showsIn(version) ? run.to - run.from : 0;
    }
    return length;
  }
}
