package org.blindrelay.client.documents.changes;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.jspecify.annotations.Nullable;

/**
 * Gives out the changes whose past is complete, in a causal order that every device agrees on: of
 * those that may come next, the least id. A change comes once, and is held only if every copy is.
 *
 * <p>It keeps only the start of each run of changes that follow one another, so a long history need
 * not be in memory. Those of bundles go to a file once they have had their share of the heap.
 */
public final class CausalOrder implements AutoCloseable {
  static final int RUN_BYTES = 200;
  private static final int DEPENDENCY_BYTES = 120;

  /** What is left of one run of a batch. */
  private static final class Run {
    final @Nullable Hash bundle;
    final Supplier<List<Change>> batch;
    int next;
    Hash nextId;
    int lacking;

    Run(@Nullable Hash bundle, Supplier<List<Change>> batch, int next, Hash nextId, int lacking) {
      this.bundle = bundle;
      this.batch = batch;
      this.next = next;
      this.nextId = nextId;
      this.lacking = lacking;
    }
  }

  private final Map<Hash, List<Run>> followers = new HashMap<>();
  private final Queue<Run> ready = new PriorityQueue<>(Comparator.comparing(run -> run.nextId));
  private final BiFunction<Hash, Boolean, List<Change>> bundles;
  private final long roomBytes;
  private @Nullable WaitingRuns overflow;
  private long bytes;
  private @Nullable Hash lastBundle;

  /** For changes that are in memory anyway. It need not be closed. */
  CausalOrder() {
    this((bundle, held) -> List.of(), Long.MAX_VALUE);
  }

  /** {@code bundles} gives a bundle's changes again, held or not, when their turn comes. */
  public CausalOrder(BiFunction<Hash, Boolean, List<Change>> bundles, long roomBytes) {
    this.bundles = bundles;
    this.roomBytes = roomBytes;
  }

  /** Adds some changes, and keeps them. */
  public void add(List<Change> changes) {
    for (int i = 0; i < changes.size(); i++) {
      if (!continuesRun(changes, i)) {
        addRun(null, () -> changes, i, changes.get(i));
      }
    }
  }

  public void addBundle(Hash bundle, boolean held, List<Change> changes) {
    Supplier<List<Change>> again = () -> bundles.apply(bundle, held);
    for (int i = 0; i < changes.size(); i++) {
      Change first = changes.get(i);
      if (continuesRun(changes, i)) {
        continue;
      }
      if (bytes < roomBytes || first.dependencies().isEmpty()) {
        addRun(bundle, again, i, first);
      } else {
        overflow = overflow == null ? new WaitingRuns() : overflow;
        overflow.add(new WaitingRuns.Start(bundle, held, i, first.id()), first.dependencies());
      }
    }
  }

  private void addRun(
      @Nullable Hash bundle, Supplier<List<Change>> batch, int index, Change first) {
    Run run = new Run(bundle, batch, index, first.id(), first.dependencies().size());
    for (Hash dependency : first.dependencies()) {
      followers.computeIfAbsent(dependency, unused -> new ArrayList<>(1)).add(run);
    }
    if (run.lacking == 0) {
      ready.add(run);
    }
    bytes += RUN_BYTES + (long) DEPENDENCY_BYTES * run.lacking;
    History.checkSize(bytes);
  }

  /** Returns null at the end. Add nothing after the first call. */
  public @Nullable Change next() {
    Change change = null;
    List<Run> continuing = new ArrayList<>(1);
    // Copies of a change have the same dependencies, so they are ready together.
    while (!ready.isEmpty() && (change == null || ready.element().nextId.equals(change.id()))) {
      Run run = ready.remove();
      List<Change> changes = run.batch.get();
      if (change == null || change.held()) {
        change = changes.get(run.next);
        lastBundle = run.bundle;
      }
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
    if (change != null && overflow != null) {
      for (WaitingRuns.Start start : overflow.release(change.id())) {
        Supplier<List<Change>> again = () -> bundles.apply(start.bundle(), start.held());
        ready.add(new Run(start.bundle(), again, start.index(), start.id(), 0));
      }
      History.checkSize((long) RUN_BYTES * ready.size());
    }
    return change;
  }

  /** The bundle of the change that came last, if it was added with one. */
  public @Nullable Hash lastBundle() {
    return lastBundle;
  }

  @Override
  public void close() {
    if (overflow != null) {
      overflow.close();
    }
  }

  private static boolean continuesRun(List<Change> changes, int index) {
    return index > 0
        && index < changes.size()
        && changes.get(index).dependencies().equals(List.of(changes.get(index - 1).id()));
  }
}
