package org.blindrelay.merge.text;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;

/**
 * Judges a passage in which concurrent edits meet. It is in conflict unless the merge reads as
 * every author who changed or chose it left it, and as at least one saw it. The exception is that
 * whole sentences merge quietly, if they are new and were always different.
 */
public final class SentenceRule {
  /** Of more authors than this, each is taken to have changed the passage. */
  private static final int MAX_COMPARED = 16;

  /** Stands for what comes before a passage on its first line. */
  private static final String EARLIER_SENTENCE = "\ufffc\u3002";

  private final Transcript transcript;
  private final List<Run> runs;
  private final boolean isLong;
  private final History history;
  private final Frontier merge;
  private final List<Frontier> sides;
  private final String merged;

  /**
   * The runs are those of the passage that the merge has; of a {@linkplain Passages#MAX_READ long}
   * one, only the unshared. Its versions read alike only if they have the very same characters.
   */
  SentenceRule(
      Transcript transcript,
      List<Run> runs,
      boolean isLong,
      Frontier merge,
      List<Frontier> sides,
      History history) {
    this.history = history;
    this.merge = merge;
    this.isLong = isLong;
    this.transcript = transcript;
    this.runs = runs;
    this.sides = sides;
    this.merged = text(merge);
  }

  boolean isBroken() {
    return (!readsAsAllLeftIt() && (isLong || !addsWholeSentences())) || anyPairBreaksIt();
  }

  /** So that a third author's arrival ends no conflict between two. */
  private boolean anyPairBreaksIt() {
    for (int a = 0; sides.size() > 2 && sides.size() <= MAX_COMPARED && a < sides.size(); a++) {
      for (Frontier other : sides.subList(0, a)) {
        List<Frontier> pair = List.of(sides.get(a), other);
        if (new SentenceRule(transcript, runs, isLong, Frontier.union(pair), pair, history)
            .isBroken()) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean readsAsAllLeftIt() {
    boolean wasSeen = false;
    for (Frontier side : sides) {
      String own = text(side);
      if (own.equals(merged)) {
        wasSeen = true;
      } else if (hasChanged(side, own) || hasChosen(side)) {
        return false;
      }
    }
    return wasSeen;
  }

  private boolean hasChanged(Frontier side, String own) {
    return sides.size() > MAX_COMPARED
        || sides.stream()
            .anyMatch(other -> !other.equals(side) && !own.equals(text(side.and(other))));
  }

  /** Whether it settled a conflict here, unknown to another side. It may have kept what showed. */
  private boolean hasChosen(Frontier side) {
    IntPredicate common = Frontier.common(sides);
    return runs.stream()
        .filter(transcript::marksChoice)
        .anyMatch(mark -> side.test(mark.inserter()) && !common.test(mark.inserter()));
  }

  private boolean keepsChosenSentences() {
    return sides.stream()
        .filter(this::hasChosen)
        .allMatch(side -> count(merged).keySet().containsAll(count(text(side)).keySet()));
  }

  private boolean addsWholeSentences() {
    IntPredicate common = Frontier.common(sides);
    if (runs.stream().anyMatch(run -> isErasedStop(run, common))) {
      return false; // Each side may be bringing that sentence back, in other words.
    }
    String previous = transcript.before(runs.get(0).from, 1, merge);
    String start = previous.isEmpty() || previous.equals("\n") ? "" : EARLIER_SENTENCE;
    return combinesWholeSentences(
            start + text(common), sides.stream().map(side -> start + text(side)), start + merged)
        && keepsChosenSentences()
        && !new EarlierWordings(transcript, merge, sides, history).mayRepeatASentence(runs);
  }

  private boolean hasStop(Run run) {
    for (int i = run.from; i < run.to; i++) {
      if (Sentences.isStop(transcript.codePointAt(i))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a merge has just each side's new sentences, each on its line, and no two sides replaced
   * the same.
   */
  public static boolean combinesWholeSentences(String base, Stream<String> sides, String merged) {
    Map<String, Integer> old = count(base);
    Map<String, Integer> expected = new HashMap<>(old);
    Set<String> added = new HashSet<>();
    LineRule lines = new LineRule(base, merged);
    for (Iterator<String> side = sides.iterator(); side.hasNext(); ) {
      String own = side.next();
      if (!lines.holdsFor(own)) {
        return false;
      }
      Map<String, Integer> difference = count(own);
      old.forEach((sentence, times) -> difference.merge(sentence, -times, Integer::sum));
      for (Map.Entry<String, Integer> each : difference.entrySet()) {
        if (each.getValue() > 0 && !added.add(each.getKey())) {
          return false;
        }
        expected.merge(each.getKey(), each.getValue(), Integer::sum);
      }
    }
    expected.values().removeIf(times -> times == 0);
    return expected.equals(count(merged));
  }

  /** An overwrite forgets those, so {@code Editor.markRestored} types and erases one anew. */
  private boolean isErasedStop(Run run, IntPredicate common) {
    return !run.isShown()
        && hasStop(run)
        && (common.test(run.inserter()) || run.isErasedByItsTypist())
        && !sides.stream().allMatch(run::showsIn);
  }

  private String text(IntPredicate version) {
    if (!isLong) {
      return transcript.text(runs, version);
    }
    StringBuilder shown = new StringBuilder(runs.size());
    runs.forEach(run -> shown.append(run.showsIn(version) ? '1' : '0'));
    return shown.toString();
  }

  /** How often each sentence occurs. */
  public static Map<String, Integer> count(String text) {
    Map<String, Integer> counts = new HashMap<>();
    for (String line : text.split("\n", -1)) {
      Sentences.certainIn(line).forEach(sentence -> counts.merge(sentence, 1, Integer::sum));
    }
    return counts;
  }
}
