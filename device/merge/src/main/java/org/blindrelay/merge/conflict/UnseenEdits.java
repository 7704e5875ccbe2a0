package org.blindrelay.merge.conflict;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.conflict.CoveredWork.Site;
import org.blindrelay.merge.crdt.Container;
import org.blindrelay.merge.crdt.LiftedVeils;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Sequence;
import org.blindrelay.merge.crdt.SharedText;
import org.blindrelay.merge.crdt.Slot;
import org.blindrelay.merge.crdt.Span;
import org.blindrelay.merge.crdt.State;
import org.blindrelay.merge.crdt.Value;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.past.Removed;
import org.blindrelay.merge.past.UnmixedValue;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that every write, insertion, increment and typed character shows, or is offered,
 * unless someone who had it replaced it.
 *
 * <p>A value that is rebuilt from the history shows only its winners. So for each edit that neither
 * the document nor an outcome has, this rebuilds the value as that edit's author had it, with the
 * others' work that fits and garbles no sentence.
 */
final class UnseenEdits {
  /**
   * One more outcome for a place.
   *
   * @param remover the first change to clear the place that the editor did not have, or -1
   */
  record Version(Site site, JsonElement value, int editor, int remover) {}

  /** A text, and the erasing changes that do not count there. */
  private record Unerased(Path text, List<Integer> blindErasers) {}

  private final History history;
  private final State state;
  private final Map<Path, List<Slot>> offered = new HashMap<>();

  /** The same for typing: a rebuilt value that mixes texts is offered without that mix. */
  private final Map<Path, List<Slot>> offeredTexts = new HashMap<>();

  private final Map<Unerased, Sequence> unerased = new HashMap<>();
  private final Map<Container, Set<Integer>> increments = new HashMap<>();

  UnseenEdits(State state, History history) {
    this.state = state;
    this.history = history;
  }

  /** Notes a rebuilt value that is among a place's outcomes. */
  void offered(Path place, Slot slot) {
    offered(place, slot, List.of(slot));
  }

  void offered(Path place, Removed removed) {
    offered(place, removed.slot(), removed.typed());
  }

  private void offered(Path place, Slot slot, List<Slot> typed) {
    offered.computeIfAbsent(place, unused -> new ArrayList<>()).add(slot);
    offeredTexts.computeIfAbsent(place, unused -> new ArrayList<>()).addAll(typed);
  }

  /** The outcomes that are lacking at or below a place, in the same order on every device. */
  List<Version> at(Path place, PathHistory pathHistory, LiftedVeils veils) {
    List<Step> steps = new ArrayList<>(pathHistory.at(place));
    steps.sort((a, b) -> history.compare(a.node(), b.node()));
    List<Edit> lacking =
        standing(steps, new Replacements(place, steps, veils, state.blind, history));
    lacking.removeIf(this::isOffered);
    List<Version> versions = new ArrayList<>();
    while (!lacking.isEmpty()) {
      Edit last = lacking.get(lacking.size() - 1);
      Path target = last.step.target();
      Site site = Site.of(last.standing.place(), state.value);
      Version version = rebuild(site, last, lacking, steps);
      if (version != null) {
        versions.add(version);
      }
      // Where not even its author's version has it, as in a false change, it had no effect.
      boolean isVoid = !isOffered(last);
      lacking.removeIf(
          edit ->
              edit.equals(last)
                  || isOffered(edit)
                  || (isVoid && edit.step.target().equals(target) && had(last.step, edit.step)));
    }
    return versions;
  }

  /**
   * An operation that adds something.
   *
   * @param characters of typing, the ranges that nobody has erased, as first and last ids
   */
  private record Edit(Step step, List<long[]> characters, Replacements.Standing standing) {}

  /** The edits that nobody who had them has replaced. */
  private List<Edit> standing(List<Step> steps, Replacements replacements) {
    Map<Path, List<Step>> texts = new HashMap<>();
    for (Step step : steps) {
      if (step.operation().kind().editsText()) {
        texts.computeIfAbsent(step.target(), unused -> new ArrayList<>()).add(step);
      }
    }

    List<Edit> edits = new ArrayList<>();
    for (int i = steps.size() - 1; i >= 0; i--) {
      Step step = steps.get(i);
      Kind kind = step.operation().kind();
      if (step.held()) {
        continue;
      }
      boolean adds =
          kind == Kind.TYPE || kind == Kind.SET || kind == Kind.INSERT || kind == Kind.INCREMENT;
      Replacements.Standing standing = adds ? replacements.unlessReplaced(step) : null;
      if (standing != null && kind == Kind.TYPE) {
        edits.add(
            new Edit(step, characters(step, requireNonNull(texts.get(step.target()))), standing));
      } else if (standing != null) {
        edits.add(new Edit(step, List.of(), standing));
      }
      replacements.add(step);
    }
    edits.removeIf(edit -> edit.step.operation().kind() == Kind.TYPE && edit.characters.isEmpty());
    Collections.reverse(edits);
    return edits;
  }

  private List<long[]> characters(Step typing, List<Step> text) {
    List<Integer> blind = new ArrayList<>();
    if (state.blind.wasHeld(typing.node(), history)) {
      for (Step step : text) {
        if (step.operation().kind() != Kind.TYPE
            && state.blind.missed(step.node(), typing.node(), history)) {
          blind.add(step.node());
        }
      }
    }
    Sequence sequence =
        unerased.computeIfAbsent(
            new Unerased(typing.target(), blind),
            key -> {
              Set<Integer> erasers = new HashSet<>(blind);
              Predicate<Step> isBlind =
                  step -> step.operation().kind() != Kind.TYPE && erasers.contains(step.node());
              return Removed.replay(key.text, Step.holding(text, isBlind), history)
                  .text()
                  .sequence();
            });
    String typed = typing.operation().value().text();
    long first = typing.operation().id();
    return visible(sequence, first, first + typed.codePointCount(0, typed.length()) - 1);
  }

  private static List<long[]> visible(Sequence sequence, long first, long last) {
    List<long[]> ranges = new ArrayList<>();
    long next = first;
    for (Span span = sequence.find(next); span != null && next <= last; ) {
      long end = Math.min(span.lastId(), last);
      if (span.visible) {
        ranges.add(new long[] {next, end});
      }
      next = end + 1;
      span = sequence.find(next);
    }
    return ranges;
  }

  /** Whether a step's author had another's change, and not held. */
  private boolean had(Step later, Step earlier) {
    return had(later.node(), earlier.node());
  }

  private boolean had(int node, int other) {
    return state.blind.had(node, other, history);
  }

  private boolean isOffered(Edit edit) {
    Path target = edit.step.target();
    if (has(state.value.slot(String.valueOf(target.prefix(1).key)), 1, edit, true)) {
      return true;
    }
    Map<Path, List<Slot>> slots =
        edit.step.operation().kind() == Kind.TYPE ? offeredTexts : offered;
    for (Path path = target; path.length > 0; path = path.prefix(path.length - 1)) {
      for (Slot slot : slots.getOrDefault(path, List.of())) {
        if (has(slot, path.length, edit, false)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Whether the slot after so many steps of an edit's path shows it.
   *
   * @param listsRivals whether a conflict offers the writes that do not show
   */
  private boolean has(@Nullable Slot slot, int steps, Edit edit, boolean listsRivals) {
    if (slot == null) {
      return false;
    }
    List<Slot.Write> all = slot.writes();
    List<Slot.Write> writes = listsRivals || all.isEmpty() ? all : List.of(slot.winner());
    Predicate<ValueType> isOfType =
        type ->
            slot.type() == type || writes.stream().anyMatch(write -> write.value().type() == type);
    Path target = edit.step.target();
    if (steps < target.length) {
      Path next = target.prefix(steps + 1);
      ValueType type = requireNonNull(edit.step.containerAfter(steps));
      return isOfType.test(type)
          && has(
              next.key == null ? slot.list().slot(next.item) : slot.map().slot(next.key),
              steps + 1,
              edit,
              listsRivals && slot.type() == type);
    }
    Value value = edit.step.operation().value();
    int node = edit.step.node();
    return switch (edit.step.operation().kind()) {
      case TYPE -> isOfType.test(ValueType.TEXT) && showsAll(slot.text(), edit.characters);
      case INCREMENT -> isOfType.test(ValueType.NUMBER) && incrementers(slot).contains(node);
      default ->
          writes.stream().anyMatch(write -> write.value().equals(value))
              || (!value.isPlain() && isOfType.test(value.type()))
              || (isOfType.test(ValueType.TEXT)
                  && all.contains(new Slot.Write(node, Value.mark(ValueType.TEXT)))
                  && slot.text().sequence().contains(Ids.seed(node)));
    };
  }

  private static boolean showsAll(SharedText text, List<long[]> ranges) {
    return ranges.stream()
        .allMatch(
            range ->
                visible(text.sequence(), range[0], range[1]).stream()
                        .mapToLong(shown -> shown[1] - shown[0] + 1)
                        .sum()
                    == range[1] - range[0] + 1);
  }

  private Set<Integer> incrementers(Slot slot) {
    Container counter = slot.visible(ValueType.NUMBER);
    return counter == null
        ? Set.of()
        : increments.computeIfAbsent(
            counter,
            unused -> {
              Set<Integer> nodes = new HashSet<>();
              counter.forEachWriter(nodes::add);
              return nodes;
            });
  }

  /** Null if the edit shows in no version, or its version is what the remover had. */
  private @Nullable Version rebuild(Site site, Edit edit, List<Edit> lacking, List<Step> all) {
    Path place = site.path();
    List<Step> steps = new ArrayList<>(all);
    steps.removeIf(
        step -> step.target().shared(place) < Math.min(step.target().length, place.length));
    Step own = edit.step;
    Predicate<Step> isUnseen = step -> !had(own, step);
    List<Step> alone = Step.holding(steps, isUnseen);
    List<Step> fitting = Step.holding(steps, isUnseen.and(competes(own, lacking, steps)));
    Slot merged = Removed.replay(place, fitting, history);
    boolean isMixed =
        merged.isVisible()
            && !Json.equal(
                merged.toJson(), UnmixedValue.of(merged, place, fitting, own.node(), history));
    List<Step> version =
        (isMixed
                ? Stream.of(alone, opened(alone, own), fitting)
                : Stream.of(fitting, alone, opened(alone, own)))
            .filter(each -> has(Removed.replay(place, each, history), place.length, edit, false))
            .findFirst()
            .orElse(null);
    if (version == null) {
      return null;
    }
    Slot slot = Removed.replay(place, version, history);
    // As for a row whose edit was taken back: a copy of the row may lack what the remover had.
    boolean isListedRow = place.key == null && offered.containsKey(place);
    offered(place, slot);
    int remover =
        steps.stream()
            .filter(isUnseen.and(step -> step.clears(place)))
            .mapToInt(Step::node)
            .findFirst()
            .orElse(-1);
    if (remover >= 0 && !isListedRow && !edit.standing.isVeiled()) {
      List<Step> known = Step.holding(version, step -> !had(remover, step.node()));
      Slot seen = Removed.replay(place, known, history);
      if (seen.isVisible() && Json.equal(seen.toJson(), slot.toJson())) {
        return null;
      }
    }
    return new Version(site, slot.toJson(), own.node(), remover);
  }

  /**
   * The same steps, where the items and containers on an edit's way are there. The write that made
   * them for its author may be held now, or have been an undo.
   */
  private List<Step> opened(List<Step> steps, Step edit) {
    Path target = edit.target();
    Set<Long> adopted = new HashSet<>();
    for (Step step : steps) {
      if (step.operation().kind() == Kind.ADOPT
          && step.target().equals(target)
          && history.saw(edit.node(), step.node())) {
        adopted.add(step.operation().place().element());
      }
    }
    List<Step> changed = Step.holding(steps, step -> removesItemOf(target, step));
    changed.replaceAll(
        step -> {
          Operation write = step.operation();
          int length = step.target().length;
          ValueType needed = edit.containerAfter(length);
          if ((write.kind() != Kind.SET && write.kind() != Kind.INSERT && write.kind() != Kind.KEEP)
              || step.target().shared(target) < length
              || needed == null
              || write.value().type() == needed
              || (needed == ValueType.TEXT && adopted.contains(Ids.seed(step.node())))) {
            return step;
          }
          Value empty = needed == ValueType.NUMBER ? Value.number("0") : Value.mark(needed);
          return new Step(write.withValue(empty), step.node(), step.held(), step.write());
        });
    return changed;
  }

  private boolean removesItemOf(Path target, Step step) {
    Path cleared = step.target();
    if (!step.clears(cleared) || cleared.shared(target) < cleared.length) {
      return false;
    }
    int first = cleared.length + (step.operation().kind() == Kind.REMOVE ? 0 : 1);
    return IntStream.rangeClosed(first, target.length)
        .mapToObj(target::prefix)
        .filter(path -> path.key == null && Ids.node(path.item) != step.node())
        .anyMatch(item -> history.saw(step.node(), Ids.node(item.item)));
  }

  /**
   * The steps that belong to another value than an author's lacking edits do: at a place on the way
   * to those, one of the two had an overwrite that the other had not.
   */
  private Predicate<Step> competes(Step own, List<Edit> lacking, List<Step> steps) {
    Map<Path, List<Integer>> lastSeen = new HashMap<>();
    Map<Path, List<Integer>> firstUnseen = new HashMap<>();
    for (Edit edit : lacking) {
      Path path = had(own, edit.step) ? edit.step.target() : Path.ROOT;
      while (path.length > 0 && lastSeen.putIfAbsent(path, new ArrayList<>()) == null) {
        firstUnseen.put(path, new ArrayList<>());
        path = path.prefix(path.length - 1);
      }
    }
    for (Step step : steps) {
      List<Integer> clears = (had(own, step) ? lastSeen : firstUnseen).get(step.target());
      if (clears != null && step.clears(step.target())) {
        if (had(own, step)) {
          clears.removeIf(earlier -> had(step.node(), earlier));
        }
        if (clears.stream().noneMatch(earlier -> had(step.node(), earlier))) {
          clears.add(step.node());
        }
      }
    }
    return step -> {
      IntPredicate wasHad = clear -> had(step.node(), clear);
      for (Path path = step.target(); path.length > 0; path = path.prefix(path.length - 1)) {
        if (!lastSeen.getOrDefault(path, List.of()).stream().allMatch(wasHad::test)
            || firstUnseen.getOrDefault(path, List.of()).stream().anyMatch(wasHad::test)) {
          return true;
        }
      }
      return false;
    };
  }
}
