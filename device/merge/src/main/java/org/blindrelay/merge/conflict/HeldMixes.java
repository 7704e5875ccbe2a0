package org.blindrelay.merge.conflict;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.conflict.CoveredWork.Site;
import org.blindrelay.merge.crdt.HeldChanges;
import org.blindrelay.merge.crdt.Memo;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.State;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.graph.Frontier;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.past.Removed;
import org.blindrelay.merge.text.SentenceRule;
import org.jspecify.annotations.Nullable;

/**
 * Sentences that nobody wrote. An edit changed words that have been held since, so its characters
 * stand among those that the hold has brought back. Such a text is in dispute until it is
 * overwritten, or someone types so that it has none of those sentences.
 *
 * <p>What this finds stands until a change comes that is held, that takes one back, or whose author
 * saw a held one in effect.
 */
final class HeldMixes implements Memo {
  /** Of so many earlier versions, the latest, a sentence is known to be somebody's. */
  private static final int MAX_VERSIONS = 32;

  /**
   * One text.
   *
   * @param edits those in effect whose authors saw held work of it in effect
   * @param seen that work
   * @param editor the latest of the edits that left such a sentence
   * @param own the text as that left it
   */
  record Mix(
      Path place,
      Set<String> sentences,
      Set<Integer> edits,
      Set<Integer> seen,
      int editor,
      @Nullable JsonElement own) {
    /** The text now, had that work not been held, unless that is no better than what shows. */
    @Nullable JsonElement meant(JsonElement shown, List<Step> steps, History history) {
      List<Step> restored = new ArrayList<>(steps);
      restored.replaceAll(
          step ->
              seen.contains(step.node())
                  ? new Step(step.operation(), step.node(), false, step.write())
                  : step);
      JsonElement now = Removed.valueAfter(place, restored, history);
      return now == null || now.equals(shown) ? own : now;
    }

    /** The steps of the text, were the edits held too. */
    List<Step> without(List<Step> steps) {
      return Step.holding(steps, step -> edits.contains(step.node()));
    }
  }

  /** A mix that shows, and whether a sign-off has seen it. */
  record Dispute(Mix mix, Site site, List<Step> steps, boolean isSigned) {}

  private final History history;
  private final List<Mix> mixes = new ArrayList<>();

  /** The texts in which someone has typed since, who saw the mix. */
  private final Set<Path> typedIn = new HashSet<>();

  HeldMixes(State state, HeldChanges held, History history, Steps past) {
    this.history = history;
    Set<Path> places = new HashSet<>();
    past.forEach(
        operation -> operation.kind().editsText(),
        change -> {
          if (!change.get(0).held() && held.showedTo(change)) {
            change.stream()
                .filter(step -> step.operation().kind().editsText())
                .forEach(step -> places.add(step.target()));
          }
        });
    if (!places.isEmpty()) {
      PastHolds holds = new PastHolds(state.blind, history, past);
      places.removeIf(place -> !holds.wereAnyAt(place));
      PathHistory recall = new PathHistory(places, past);
      Path.inOrder(places, history).forEach(place -> judge(place, recall.at(place), holds));
    }
  }

  private void judge(Path place, List<Step> steps, PastHolds holds) {
    Set<Integer> held = nodes(steps, true);
    Set<Integer> inEffect = nodes(steps, false);
    Set<Integer> edits = new TreeSet<>();
    for (Step step : steps) {
      if (!step.held()
          && step.operation().kind().editsText()
          && held.stream().anyMatch(work -> holds.showed(step.node(), work))) {
        edits.add(step.node());
      }
    }
    Set<String> sentences = new HashSet<>();
    Set<Integer> seen = new TreeSet<>();
    int editor = -1;
    for (int edit : latestFirst(headsOf(edits, node -> true, history), history)) {
      List<Step> then = holds.asSeenBy(edit, steps);
      Set<String> made =
          new HashSet<>(sentences(place, Step.holding(then, step -> held.contains(step.node()))));
      made.addAll(sentences(place, sinceOverwrite(place, then, held)));
      made.removeAll(sentences(place, then));
      for (int earlier :
          made.isEmpty() ? List.<Integer>of() : lastBefore(held, inEffect, history)) {
        if (!made.isEmpty()) {
          made.removeAll(sentences(place, holds.asSeenBy(earlier, steps)));
        }
      }
      if (!made.isEmpty()) {
        sentences.addAll(made);
        held.stream().filter(work -> holds.showed(edit, work)).forEach(seen::add);
        editor = editor < 0 ? edit : editor;
      }
    }
    if (editor >= 0) {
      JsonElement own = Removed.valueAfter(place, holds.asSeenBy(editor, steps), history);
      mixes.add(new Mix(place, sentences, edits, seen, editor, own));
    }
  }

  /**
   * Only what was typed into a text whose writing is held. The value that has come back may hide
   * that, until any edit of it arrives.
   */
  private List<Step> sinceOverwrite(Path place, List<Step> then, Set<Integer> held) {
    IntStream writes =
        then.stream()
            .filter(step -> step.clears(place))
            .mapToInt(Step::node)
            .filter(held::contains);
    Frontier hidden = Frontier.of(writes, history);
    return Step.holding(then, step -> held.contains(step.node()) || hidden.test(step.node()));
  }

  /** The edits that left the texts which the held changes then changed. */
  static List<Integer> lastBefore(Set<Integer> held, Set<Integer> inEffect, History history) {
    return latestFirst(
        held.stream()
            .flatMapToInt(work -> headsOf(inEffect, node -> history.saw(work, node), history)),
        history);
  }

  static IntStream headsOf(Set<Integer> nodes, IntPredicate isAmong, History history) {
    return Frontier.of(nodes.stream().mapToInt(node -> node).filter(isAmong), history).heads();
  }

  static List<Integer> latestFirst(IntStream nodes, History history) {
    return nodes
        .distinct()
        .boxed()
        .sorted((a, b) -> history.compare(b, a))
        .limit(MAX_VERSIONS)
        .collect(Collectors.toList());
  }

  static Set<Integer> nodes(List<Step> steps, boolean held) {
    return steps.stream()
        .filter(step -> step.held() == held)
        .map(Step::node)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Set<String> sentences(Path place, List<Step> steps) {
    return sentencesOf(Removed.valueAfter(place, steps, history));
  }

  static Set<String> sentencesOf(@Nullable JsonElement value) {
    return value != null && Json.isString(value)
        ? SentenceRule.count(value.getAsString()).keySet()
        : Set.of();
  }

  /** It reads the history only of texts that may be in dispute, and remembers what ended that. */
  List<Dispute> disputes(State state, Steps past, @Nullable SignedTexts signed) {
    List<Mix> open = new ArrayList<>(mixes);
    open.removeIf(mix -> !mayShow(mix, state));
    if (open.isEmpty()) {
      return List.of();
    }
    PathHistory recall =
        new PathHistory(open.stream().map(Mix::place).collect(Collectors.toList()), past);
    List<Dispute> disputes = new ArrayList<>();
    for (Mix mix : open) {
      List<Step> steps = recall.at(mix.place);
      List<Step> later = new ArrayList<>(steps);
      later.removeIf(step -> step.held() || !follows(step.node(), mix));
      if (later.stream().anyMatch(step -> step.operation().kind().editsText())) {
        typedIn.add(mix.place);
      }
      if (later.stream().anyMatch(step -> step.clears(mix.place))) {
        mixes.remove(mix);
      } else if (mayShow(mix, state)) {
        boolean isSigned =
            signed != null
                && signed.readersOf(mix.place).stream().anyMatch(node -> follows(node, mix));
        disputes.add(new Dispute(mix, Site.of(mix.place, state.value), steps, isSigned));
      }
    }
    return disputes;
  }

  private boolean follows(int change, Mix mix) {
    return change != mix.editor && history.saw(change, mix.editor);
  }

  /** An edit that was made meanwhile may have changed the sentence, and left it mixed. */
  private boolean mayShow(Mix mix, State state) {
    Site site = Site.of(mix.place, state.value);
    Set<String> shown =
        site.slot() != null && site.path().equals(mix.place)
            ? sentencesOf(site.slot().toJson())
            : Set.of();
    return typedIn.contains(mix.place)
        ? !Collections.disjoint(mix.sentences, shown)
        : !shown.isEmpty();
  }
}
