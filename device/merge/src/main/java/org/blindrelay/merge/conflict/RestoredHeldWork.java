package org.blindrelay.merge.conflict;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.HeldChanges;
import org.blindrelay.merge.crdt.HeldSince;
import org.blindrelay.merge.crdt.HeldSince.Target;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.crdt.TakeBackMark;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.legacy.UnmarkedUndos;
import org.blindrelay.merge.past.Removed;
import org.blindrelay.merge.past.Restoration;
import org.blindrelay.merge.past.RestoredFile;
import org.jspecify.annotations.Nullable;

/**
 * The places where an undo wrote, as its author's own, work that has been held since. Each is in
 * dispute until an edit that stands overwrites or removes it.
 */
final class RestoredHeldWork {
  /** What a place would have held without the undo and its edit. Null is no value. */
  record Dispute(Path place, int undo, @Nullable JsonElement rightful, List<Step> steps) {}

  private final History history;
  private final TakenBack undos;
  private final List<Restoration> unmarked;

  /** Those that are in dispute, which a later undo around them has repeated. */
  private final List<Restoration> open = new ArrayList<>();

  final List<Dispute> disputes = new ArrayList<>();
  final List<RestoredFile> files = new ArrayList<>();

  RestoredHeldWork(HeldChanges held, History history, Steps past) {
    this.history = history;
    this.undos = new TakenBack(history, past);
    this.unmarked = new UnmarkedUndos(held, history, past).found;
    unmarked.removeIf(each -> !undos.stands(each.undo()));
    List<Restoration> all = marked(past);
    all.addAll(unmarked);
    if (all.isEmpty()) {
      return;
    }
    Set<Path> places = all.stream().map(each -> each.target().path()).collect(Collectors.toSet());
    Map<Path, Integer> ranks = new HashMap<>();
    Path.inOrder(places, history).forEach(place -> ranks.put(place, ranks.size()));
    all.sort(
        Comparator.comparing(Restoration::undo, history::compare)
            .thenComparingInt(each -> ranks.getOrDefault(each.target().path(), 0)));
    PathHistory recall = new PathHistory(places, past);
    for (Restoration each : all) {
      Path place = each.target().path();
      if (each.target().isFile()) {
        RestoredFile.at(place, each.undo(), node -> stands(node, each.target()), history, past)
            .ifPresent(files::add);
      } else {
        judge(each, recall.at(place));
      }
    }
  }

  private List<Restoration> marked(Steps past) {
    Map<Integer, Set<Target>> replaced = new HashMap<>();
    HeldSince.beneath(past.only(node -> undos.undoOf(node) != null), history, past)
        .forEach(
            (edit, targets) ->
                replaced
                    .computeIfAbsent(undos.undoOf(edit), unused -> new HashSet<>())
                    .addAll(targets));
    Set<Restoration> marked = new HashSet<>();
    if (!replaced.isEmpty()) {
      past.only(replaced::containsKey)
          .forEach(
              TakeBackMark::is,
              steps -> {
                int undo = steps.get(0).node();
                Set<Integer> changes = undos.spanOf(undo);
                Set<Path> written =
                    steps.stream().map(step -> step.operation().path()).collect(Collectors.toSet());
                for (Target each : replaced.getOrDefault(undo, Set.of())) {
                  Target target = Restoration.disputed(each);
                  marked.add(
                      new Restoration(
                          written.contains(target.path()) ? target : aroundCopies(target),
                          undo,
                          changes));
                }
              });
    }
    return new ArrayList<>(marked);
  }

  /** An undo that wrote elsewhere did so in a copy of the row, which the outermost list has. */
  private static Target aroundCopies(Target target) {
    int length = 1;
    while (length < target.path().length && target.path().prefix(length + 1).key != null) {
      length++;
    }
    return new Target(target.path().prefix(length), target.isFile());
  }

  private void judge(Restoration restoration, List<Step> steps) {
    Path place = restoration.target().path();
    int undo = restoration.undo();
    if (steps.stream()
        .anyMatch(
            step ->
                step.clears(place)
                    && history.saw(step.node(), undo)
                    && stands(step.node(), restoration.target()))) {
      return;
    }
    Set<Integer> leftOut = new HashSet<>(restoration.changes());
    open.stream()
        .filter(
            earlier ->
                history.saw(undo, earlier.undo())
                    && encloses(restoration.target(), earlier.target()))
        .forEach(earlier -> leftOut.addAll(earlier.changes()));
    IntPredicate seen = node -> history.saw(undo, node);
    JsonElement made = Removed.valueIn(seen, place, steps, history);
    JsonElement rightful =
        Removed.valueIn(seen.and(node -> !leftOut.contains(node)), place, steps, history);
    if ((made == null || rightful == null)
        ? (made == null) != (rightful == null)
        : !Json.equal(made, rightful)) {
      disputes.add(new Dispute(place, undo, rightful, steps));
      open.add(restoration);
    }
  }

  private boolean stands(int edit, Target at) {
    return undos.stands(edit)
        && unmarked.stream()
            .noneMatch(each -> each.changes().contains(edit) && encloses(each.target(), at));
  }

  private static boolean encloses(Target outer, Target inner) {
    return outer.isFile() == inner.isFile()
        && inner.path().prefix(outer.path().length).equals(outer.path());
  }
}
