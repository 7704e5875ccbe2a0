package org.blindrelay.merge.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;

/**
 * Finds a sentence that two sides of a merge both added, although they have reworded it since. It
 * reads each sentence of the merge as it was after each of the sides' splices there.
 */
final class EarlierWordings {
  /** A sentence that has had more wordings than this is not compared, and may be any other. */
  private static final int MAX_WORDINGS = 256;

  /**
   * A sentence of the merge, by its number, as a splice left it.
   *
   * @param isUnfinished whether it has only been added to at its end since
   */
  private record Reading(int sentence, int splice, boolean isUnfinished) {}

  private final Transcript transcript;
  private final Frontier merge;
  private final List<Frontier> sides;
  private final IntPredicate common;
  private final History history;

  EarlierWordings(Transcript transcript, Frontier merge, List<Frontier> sides, History history) {
    this.merge = merge;
    this.transcript = transcript;
    this.sides = sides;
    this.common = Frontier.common(sides);
    this.history = history;
  }

  /** Given the runs of a passage that the merge has. */
  boolean mayRepeatASentence(List<Run> passage) {
    Map<String, List<Reading>> byWording = new HashMap<>();
    List<List<Run>> sentences = sentences(passage);
    for (int number = 0; number < sentences.size(); number++) {
      List<Run> runs = sentences.get(number);
      String last = transcript.text(runs, merge).trim();
      Set<Integer> splices = last.isEmpty() ? Set.of() : splicesToRead(runs);
      if (splices.size() > MAX_WORDINGS) {
        return true;
      }
      for (int splice : splices) {
        for (String wording : Sentences.in(transcript.text(runs, Frontier.of(splice, history)))) {
          Reading reading =
              new Reading(number, splice, last.startsWith(wording) && !last.equals(wording));
          List<Reading> alike = byWording.computeIfAbsent(wording, unused -> new ArrayList<>());
          if (alike.stream().anyMatch(other -> areCopies(reading, other))) {
            return true;
          }
          alike.add(reading);
        }
      }
    }
    return false;
  }

  /** Two sentences that only began alike are none. A side that had both has judged them before. */
  private boolean areCopies(Reading one, Reading other) {
    return one.sentence != other.sentence
        && !(one.isUnfinished && other.isUnfinished)
        && sides.stream().noneMatch(side -> side.test(one.splice) && side.test(other.splice));
  }

  /** A sentence's unshared splices, but for single keys after which someone typed straight on. */
  private Set<Integer> splicesToRead(List<Run> sentence) {
    Set<Integer> splices = new HashSet<>();
    for (int i = 0; i < sentence.size(); i++) {
      Run run = sentence.get(i);
      int next = sentence.get(Math.min(i + 1, sentence.size() - 1)).inserter();
      if (run.to - run.from > 1 || next == run.inserter() || !history.saw(next, run.inserter())) {
        splices.add(run.inserter());
      }
      Arrays.stream(run.erasers).forEach(splices::add);
    }
    splices.removeIf(splice -> common.test(splice) || !merge.test(splice));
    return splices;
  }

  /** The runs of each sentence of the merge, with the erased ones in it and on both sides of it. */
  private List<List<Run>> sentences(List<Run> passage) {
    BitSet ends = Sentences.ends(transcript.text(passage, merge).codePoints().toArray());
    List<List<Run>> sentences = new ArrayList<>();
    List<Run> sentence = new ArrayList<>();
    int shown = 0;
    int end = ends.nextSetBit(0);
    for (Run run : passage) {
      int length = run.showsIn(merge) ? run.to - run.from : 0;
      if (length == 0 && shown > 0 && ends.get(shown - 1)) {
        sentences.get(sentences.size() - 1).add(run);
      }
      int from = run.from;
      for (; end >= 0 && end < shown + length; end = ends.nextSetBit(end + 1)) {
        int to = run.from + end + 1 - shown;
        sentence.add(run.within(from, to));
        sentences.add(sentence);
        sentence = new ArrayList<>();
        from = to;
      }
      if (from < run.to) {
        sentence.add(run.within(from, run.to));
      }
      shown += length;
    }
    sentences.add(sentence);
    return sentences;
  }
}
