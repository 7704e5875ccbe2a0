package org.blindrelay.merge.conflict;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.crdt.HeldSince;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/**
 * The places where an undo wrote, as its author's own, work that has been held since. Each is in
 * dispute until an edit that stands overwrites or removes it.
 */
final class RestoredHeldWork {
  /** What a place would have held without the undo and its edit. Null is no value. */
  record Dispute(Path place, int undo, @Nullable JsonElement rightful) {}

  private final History history;
  private final TakenBack undos;
  final List<Dispute> disputes = new ArrayList<>();
  final List<RestoredFile> files = new ArrayList<>();

  RestoredHeldWork(History history, Steps past) {
    this.history = history;
    this.undos = new TakenBack(history, past);
    find(past);
  }

  private void find(Steps past) {
    Steps undoneEdits =
        (concerns, action) ->
            past.forEach(
                concerns,
                change -> {
                  if (undos.undoOf(change.get(0).node()) != null) {
                    action.accept(change);
                  }
                });
    Map<Integer, Set<Path>> places = new TreeMap<>(history::compare);
    Map<Integer, Set<Path>> names = new TreeMap<>(history::compare);
    Set<Path> all = new HashSet<>();
    HeldSince.beneath(undoneEdits, history, past)
        .forEach(
            (edit, targets) -> {
              Integer undo = undos.undoOf(edit);
              for (HeldSince.Target target : targets) {
                if (undo != null && target.isFile()) {
                  names.computeIfAbsent(undo, unused -> new HashSet<>()).add(target.path());
                } else if (undo != null) {
                  // A row comes back as a new one, so its list is what is in dispute.
                  Path path = target.path();
                  Path place = path.key == null ? path.prefix(path.length - 1) : path;
                  places.computeIfAbsent(undo, unused -> new HashSet<>()).add(place);
                  all.add(place);
                }
              }
            });
    names.forEach(
        (undo, own) ->
            Path.inOrder(own, history)
                .forEach(
                    name ->
                        RestoredFile.at(name, undo, undos, history, past).ifPresent(files::add)));
    if (!all.isEmpty()) {
      PathHistory recall = new PathHistory(all, past);
      places.forEach(
          (undo, own) ->
              Path.inOrder(own, history).forEach(place -> judge(undo, place, recall.at(place))));
    }
  }

  private void judge(int undo, Path place, List<Step> steps) {
    if (steps.stream().anyMatch(step -> step.clears(place) && settles(step.node(), undo))) {
      return;
    }
    IntPredicate seen = node -> history.saw(undo, node);
    JsonElement made = Removed.valueIn(seen, place, steps, history);
    JsonElement rightful =
        Removed.valueIn(
            seen.and(node -> !Integer.valueOf(undo).equals(undos.undoOf(node)) && node != undo),
            place,
            steps,
            history);
    if ((made == null || rightful == null)
        ? (made == null) != (rightful == null)
        : !Json.equal(made, rightful)) {
      disputes.add(new Dispute(place, undo, rightful));
    }
  }

  private boolean settles(int edit, int undo) {
    return history.saw(edit, undo) && undos.stands(edit);
  }
}
