package org.blindrelay.merge.conflict;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.merge.crdt.BlindEdits;
import org.blindrelay.merge.crdt.LiftedVeils;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.crdt.ShadowingWrite;
import org.blindrelay.merge.crdt.ValueType;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/** Tells which of the edits at and below one place were replaced by someone who had them. */
final class Replacements {
  /**
   * An edit that stands.
   *
   * @param place where a write would settle its fate: its target, or a {@link ShadowingWrite} in
   *     effect
   * @param isVeiled whether someone wrote over it who could not see it
   */
  record Standing(Path place, boolean isVeiled) {}

  private final LiftedVeils lifted;
  private final BlindEdits blind;
  private final History history;
  private final Map<Path, List<Step>> later = new HashMap<>();
  private final Map<Path, List<Integer>> overwrites = new HashMap<>();

  /** Those in effect, at and below the place. One further up is dealt with there. */
  private final Map<Path, List<ShadowingWrite>> veils = new HashMap<>();

  Replacements(
      Path place, List<Step> steps, LiftedVeils lifted, BlindEdits blind, History history) {
    this.lifted = lifted;
    this.blind = blind;
    this.history = history;
    for (Step step : steps) {
      Path target = step.target();
      if (!step.held() && step.operation().kind() == Kind.SET) {
        overwrites.computeIfAbsent(target, unused -> new ArrayList<>()).add(step.node());
      } else if (!step.held()
          && target.length >= place.length
          && ShadowingWrite.canBe(step, List.of())) {
        veils
            .computeIfAbsent(target, unused -> new ArrayList<>())
            .add(new ShadowingWrite(step, List.of()));
      }
    }
  }

  /** Takes the steps in effect, from the last back, each after it was asked about. */
  void add(Step step) {
    if (PathHistory.isClearing(step.operation()) || step.operation().kind() == Kind.KEEP) {
      later.computeIfAbsent(step.target(), unused -> new ArrayList<>()).add(step);
    }
  }

  @Nullable Standing unlessReplaced(Step edit) {
    Operation operation = edit.operation();
    Path target = edit.target();
    boolean endsAtKeep =
        (operation.kind() == Kind.SET || operation.kind() == Kind.INSERT)
            && operation.value().type() != ValueType.STRING;
    Path place = target;
    boolean isVeiled = false;
    for (Path path = target; path.length > 0; path = path.prefix(path.length - 1)) {
      for (Step other : later.getOrDefault(path, List.of())) {
        if ((other.operation().kind() != Kind.KEEP || (endsAtKeep && path.length == target.length))
            && blind.had(other.node(), edit.node(), history)) {
          Path veiled =
              lifted.over(other).stream()
                      .anyMatch(shadowingWrite -> hid(shadowingWrite, edit, other))
                  ? target
                  : veiledAt(edit, other);
          if (veiled == null) {
            return null;
          }
          place = place.prefix(veiled.length);
          isVeiled = true;
        }
      }
    }
    return new Standing(place, isVeiled);
  }

  private @Nullable Path veiledAt(Step edit, Step write) {
    for (int length = 1; length < write.target().length && !veils.isEmpty(); length++) {
      for (ShadowingWrite shadowingWrite :
          veils.getOrDefault(write.target().prefix(length), List.of())) {
        if (blind.had(write.node(), shadowingWrite.step().node(), history)
            && hid(shadowingWrite, edit, write)) {
          return shadowingWrite.step().target();
        }
      }
    }
    return null;
  }

  private boolean hid(ShadowingWrite shadowingWrite, Step edit, Step write) {
    List<Integer> there = overwrites.getOrDefault(shadowingWrite.step().target(), List.of());
    return shadowingWrite.hid(edit, write.node(), there, history);
  }
}
