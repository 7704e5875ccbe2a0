package org.blindrelay.client.documents;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.jspecify.annotations.Nullable;

/**
 * Gives out the changes whose past is complete, in a causal order that every device agrees on: of
 * those that may come next, the least id. A change comes once, and is held only if every copy is.
 *
 * <p>It keeps only the start of each run of changes that follow one another, so a long history need
 * not be in memory.
 */
final class CausalOrder {
  private static final int RUN_BYTES = 200;
  private static final int DEPENDENCY_BYTES = 120;

  /** What is left of one run of a batch. */
  private static final class Run {
    final Supplier<List<Change>> batch;
    int next;
    Hash nextId;
    int lacking;

    Run(Supplier<List<Change>> batch, int next, Change first) {
      this.batch = batch;
      this.next = next;
      this.nextId = first.id();
      this.lacking = first.dependencies().size();
    }
  }

  private final Map<Hash, List<Run>> followers = new HashMap<>();
  private final Queue<Run> ready = new PriorityQueue<>(Comparator.comparing(run -> run.nextId));
  private long bytes;

  /** Adds some changes, which the supplier gives again when their turn comes. */
  void add(List<Change> changes, Supplier<List<Change>> again) {
    for (int i = 0; i < changes.size(); i++) {
      if (!continuesRun(changes, i)) {
        Change first = changes.get(i);
        Run run = new Run(again, i, first);
        for (Hash dependency : first.dependencies()) {
          followers.computeIfAbsent(dependency, unused -> new ArrayList<>(1)).add(run);
        }
        if (run.lacking == 0) {
          ready.add(run);
        }
        bytes += RUN_BYTES + (long) DEPENDENCY_BYTES * run.lacking;
      }
    }
    History.checkSize(bytes);
  }

  /** Returns null at the end. Add nothing after the first call. */
  @Nullable Change next() {
    Change change = null;
    List<Run> continuing = new ArrayList<>(1);
    // Copies of a change have the same dependencies, so they are ready together.
    while (!ready.isEmpty() && (change == null || ready.element().nextId.equals(change.id()))) {
      Run run = ready.remove();
      List<Change> changes = run.batch.get();
      change = change == null || change.held() ? changes.get(run.next) : change;
      if (continuesRun(changes, ++run.next)) {
        run.nextId = changes.get(run.next).id();
        continuing.add(run);
      }
    }
    ready.addAll(continuing);
    List<Run> released = change == null ? null : followers.remove(change.id());
    if (released != null) {
      for (Run run : released) {
        if (--run.lacking == 0) {
          ready.add(run);
        }
      }
    }
    return change;
  }

  private static boolean continuesRun(List<Change> changes, int index) {
    return index > 0
        && index < changes.size()
        && changes.get(index).dependencies().equals(List.of(changes.get(index - 1).id()));
  }
}
