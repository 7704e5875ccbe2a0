package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;

/**
 * The ways in which a {@link Dispute} ends. Typing on is not one of them, nor is writing out the
 * side that shows.
 */
public final class Settlements {
  private final Transcript transcript;
  private final History history;
  private final ShownSides shown;

  /** The choices, by the index of the character that each one marked. */
  private final NavigableMap<Integer, List<Integer>> choices = new TreeMap<>();

  public Settlements(Transcript transcript, ShownSides shown, History history) {
    this.shown = shown;
    this.transcript = transcript;
    this.history = history;
    for (Run run : transcript.runs) {
      for (int i = run.isErasedByItsTypist() ? run.from : run.to; i < run.to; i++) {
        if (transcript.codePointAt(i) == ' ') {
          addChoice(i, run.inserter());
        }
      }
    }
  }

  private void addChoice(int mark, int chooser) {
    int marked = mark - 1;
    while (marked >= 0 && !history.saw(chooser, transcript.runAt(marked).inserter())) {
      marked = transcript.runAt(marked).from - 1;
    }
    if (marked < 0) { // Version 0.3 marked a text's first word at the very start.
      marked = mark;
      while (marked < transcript.size() && !isOlder(marked, chooser)) {
        marked = transcript.runAt(marked).to;
      }
    }
    choices.computeIfAbsent(marked, unused -> new ArrayList<>()).add(chooser);
  }

  private boolean isOlder(int index, int change) {
    int typist = transcript.runAt(index).inserter();
    return typist != change && history.saw(change, typist);
  }

  /** Whether someone who had it has marked one of its characters. That lasts. */
  public boolean isChosen(Dispute dispute) {
    return choices.subMap(dispute.from(), dispute.to()).entrySet().stream()
        .filter(choice -> choice.getValue().stream().anyMatch(dispute::isSeenBy))
        .anyMatch(choice -> dispute.merge().test(transcript.runAt(choice.getKey()).inserter()));
  }

  /** Whether one who had it has erased the last of what the merge said. That lasts too. */
  public boolean isErased(Dispute dispute) {
    Frontier merge = dispute.merge();
    List<Run> said = new ArrayList<>();
    for (Run run : transcript.overlapping(dispute.from(), dispute.to())) {
      if (run.showsIn(merge) && !isBlank(run.within(dispute.from(), dispute.to()))) {
        if (run.isShown()) {
          return false;
        }
        said.add(run);
      }
    }
    IntStream erasers = said.stream().flatMapToInt(run -> IntStream.of(run.erasers));
    return Frontier.of(erasers.filter(dispute::isSeenBy), history).branches().stream()
        .filter(eraser -> said.stream().noneMatch(run -> run.showsIn(eraser)))
        .filter(
            eraser ->
                shown.writtenOutBy(eraser.latest(), new Range(dispute.from(), dispute.to()))
                    == null)
        .anyMatch(eraser -> !retypedARemnant(eraser.latest(), dispute));
  }

  /** Whether a change replaced a lone word that was left of several. That is a correction. */
  private boolean retypedARemnant(int change, Dispute dispute) {
    // What replaces a character is typed beside it, and so may lie just outside the dispute.
    Range sentences = dispute.extent(transcript, dispute.merge());
    List<Run> disputed = transcript.runs(dispute.from(), dispute.to(), dispute.merge());
    return disputed.stream()
            .filter(run -> run.hasSplice(splice -> splice == change))
            .flatMapToInt(this::codePoints)
            .allMatch(Words::isLetterOrDigit)
        && transcript.overlapping(sentences.from(), sentences.to()).stream()
            .anyMatch(run -> run.inserter() == change)
        && disputed.stream().flatMapToInt(this::codePoints).anyMatch(Sentences::isBlank);
  }

  /** Whether someone has made it read as one author left it, even if they then typed on. */
  public boolean isRepaired(Dispute dispute, Frontier present) {
    return new Repairs(dispute, shown, present, transcript, history).any();
  }

  private boolean isBlank(Run run) {
    return codePoints(run).allMatch(Sentences::isBlank);
  }

  private IntStream codePoints(Run run) {
    return IntStream.range(run.from, run.to).map(transcript::codePointAt);
  }
}
