package org.blindrelay.merge.crdt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.graph.History;

/**
 * The {@link ShadowingWrite}s that are held or undone, and the writes that were made beneath them
 * while they stood. Their conflicts are gone, and nothing in the state tells of the work that they
 * hid.
 */
public final class LiftedVeils {
  private static final int ENTRY_BYTES = 384;

  private record Write(int node, Path place) {}

  private final Map<Path, List<ShadowingWrite>> lifted = new HashMap<>();
  private final Map<Write, List<ShadowingWrite>> beneath = new HashMap<>();
  private long bytes;

  /** Finds the held ones. */
  static LiftedVeils read(History history, Steps past) {
    LiftedVeils veils = new LiftedVeils();
    past.forEach(
        PathHistory::isClearing,
        change -> {
          if (change.get(0).held()) {
            List<HeldRun> missed = missedBy(change);
            change.forEach(step -> veils.lift(step, missed));
          }
        });
    if (!veils.lifted.isEmpty()) {
      past.forEach(PathHistory::isClearing, change -> veils.follow(change, history));
    }
    return veils;
  }

  private static List<HeldRun> missedBy(List<Step> change) {
    Set<String> mark = SeenMark.read(List.of(change.get(0).operation()));
    return mark == null ? List.of() : HeldRun.parse(mark);
  }

  private void follow(List<Step> change, History history) {
    int node = change.get(0).node();
    List<HeldRun> missed = missedBy(change);
    for (Step step : change) {
      follow(
          step,
          shadowingWrite ->
              history.saw(node, shadowingWrite)
                  && !HeldRun.anyHas(missed, shadowingWrite, history));
    }
  }

  /** Takes a step that is held or undone. */
  void lift(Step step, List<HeldRun> missed) {
    if (ShadowingWrite.canBe(step, missed)) {
      add(lifted, step.target(), new ShadowingWrite(step, missed));
    }
  }

  /**
   * Takes a step that is neither, after the lifted ones in its past.
   *
   * @param stood whether a change was in effect for its author
   */
  void follow(Step step, IntPredicate stood) {
    if (lifted.isEmpty() || !step.clears(step.target())) {
      return;
    }
    for (int length = 1; length < step.target().length; length++) {
      for (ShadowingWrite shadowingWrite :
          lifted.getOrDefault(step.target().prefix(length), List.of())) {
        if (shadowingWrite.step().node() != step.node()
            && stood.test(shadowingWrite.step().node())) {
          add(beneath, new Write(step.node(), step.target()), shadowingWrite);
        }
      }
    }
  }

  private <K> void add(Map<K, List<ShadowingWrite>> map, K key, ShadowingWrite shadowingWrite) {
    map.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(shadowingWrite);
    bytes += ENTRY_BYTES;
    PathHistory.checkSize(bytes);
  }

  /** Whether a new operation could change what was {@link #read}. */
  boolean concerns(Operation operation, Context context) {
    boolean concerns = context.held;
    for (int length = 1; !concerns && length < operation.path().length; length++) {
      concerns = lifted.containsKey(operation.path().prefix(length));
    }
    return concerns && PathHistory.isClearing(operation);
  }

  /** Those that stood over a write. */
  public List<ShadowingWrite> over(Step write) {
    return beneath.getOrDefault(new Write(write.node(), write.target()), List.of());
  }

  /** Where such writes were made. */
  public Set<Path> places() {
    Set<Path> places = new HashSet<>();
    beneath.keySet().forEach(write -> places.add(write.place));
    return places;
  }

  boolean isEmpty() {
    return beneath.isEmpty();
  }

  long footprint() {
    return bytes;
  }
}
