package org.blindrelay.merge.conflict;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.blindrelay.merge.crdt.HeldSince;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.State;
import org.blindrelay.merge.crdt.Steps;
import org.blindrelay.merge.crdt.TextMark;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/**
 * The sign-offs that settle a text's merges. Nobody can sign beside a conflict, so one in a
 * sign-off's past was raised by a later release's rules, about words that the signer accepted.
 *
 * <p>The signer's right does not matter: any writer may choose what shows.
 */
final class SignedTexts {
  private final State state;
  private final History history;
  private final Steps past;
  private @Nullable Map<Integer, IntPredicate> signOffs;

  SignedTexts(State state, History history, Steps past) {
    this.state = state;
    this.history = history;
    this.past = past;
  }

  /** Those since which no edit of the text that they had has been held or admitted. */
  List<Integer> readersOf(Path text) {
    List<Step> edits =
        state.hasHeld || !state.blind.isEmpty()
            ? new PathHistory(List.of(text), past).at(text)
            : List.of();
    List<Integer> readers = new ArrayList<>();
    signOffs()
        .forEach(
            (reader, wasHeld) -> {
              if (edits.stream()
                  .filter(edit -> history.saw(reader, edit.node()))
                  .allMatch(edit -> edit.held() == wasHeld.test(edit.node()))) {
                readers.add(reader);
              }
            });
    return readers;
  }

  /** Each with what was held for its signer. */
  private Map<Integer, IntPredicate> signOffs() {
    if (signOffs == null) {
      Map<Integer, IntPredicate> found = new TreeMap<>();
      past.forEach(
          TextMark.SIGN_OFF::is,
          change ->
              change.stream()
                  .filter(step -> !step.held() && TextMark.SIGN_OFF.is(step.operation()))
                  .forEach(step -> found.put(step.node(), HeldSince.heldFor(change, history))));
      signOffs = found;
    }
    return signOffs;
  }
}
