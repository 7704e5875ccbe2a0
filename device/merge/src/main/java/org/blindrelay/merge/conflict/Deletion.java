package org.blindrelay.merge.conflict;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.crdt.Location;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.ReopenedPlaces;
import org.blindrelay.merge.crdt.State;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.crdt.UndoMark;
import org.blindrelay.merge.graph.History;

/** Finds the edits that a document's deletion hides although its author had not seen them. */
public final class Deletion {
  private Deletion() {}

  /** In the total order. The past is read only if a deletion may have missed one. */
  static NavigableSet<Integer> unseenEdits(State state, History history, Steps past) {
    NavigableSet<Integer> unseen = new TreeSet<>(history::compare);
    List<Integer> deleters = state.deleters();
    if (state.reopened.places().contains(ReopenedPlaces.DELETION)) {
      state.reopened.markers().forEach(unseen::add);
    }
    if (deleters.isEmpty()
        || (state.blind.isEmpty()
            && history.heads().values().stream()
                .allMatch(head -> deleters.contains(head.node())))) {
      return unseen;
    }
    state.blind.covers(history, past);
    past.forEach(
        operation -> isEdit(operation) || UndoMark.is(operation),
        change -> {
          int node = change.get(0).node();
          if (isEdit(change)
              && deleters.stream()
                  .noneMatch(
                      deleter ->
                          history.saw(deleter, node)
                              && !state.blind.missed(deleter, node, history))) {
            unseen.add(node);
          }
        });
    return unseen;
  }

  /** A correction by an earlier release only repeats edits, which count for themselves. */
  private static boolean isEdit(List<Step> change) {
    UndoMark mark = UndoMark.read(List.of(change.get(change.size() - 1).operation()));
    boolean edits = change.stream().anyMatch(step -> !step.held() && isEdit(step.operation()));
    return mark == null
        ? edits
        : !mark.tags.isEmpty() && (edits || (mark.isPart && !change.get(0).held()));
  }

  /** The whole value, with one outcome of a conflict inside it. */
  public static JsonObject valueWith(
      State state, History history, Conflict inner, Conflict.Value outcome) {
    JsonObject whole = value(state, history);
    List<String> steps = Pointer.tokens(inner.pointer());
    JsonElement parent = whole;
    for (String step : steps.subList(0, steps.size() - 1)) {
      parent =
          parent instanceof JsonArray list
              ? list.get(Pointer.index(step))
              : parent.getAsJsonObject().get(step);
    }
    String last = steps.get(steps.size() - 1);
    if (inner.index() >= 0) {
      parent.getAsJsonArray().asList().add(inner.index(), outcome.value());
    } else if (parent instanceof JsonArray list) {
      list.set(Pointer.index(last), outcome.value());
    } else {
      parent.getAsJsonObject().add(last, outcome.value());
    }
    return whole;
  }

  /** A sign-off changes no value, but is work that a deletion hides too. */
  private static boolean isEdit(Operation operation) {
    return operation.kind().hasPath() && (!operation.isMark() || TextMark.SIGN_OFF.is(operation));
  }

  /** What restoring the document would show. */
  public static JsonObject value(State state, History history) {
    return new Location(state.wholeValue(), history).toJson().getAsJsonObject();
  }
}
