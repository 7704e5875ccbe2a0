package org.blindrelay.client.documents.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.blindrelay.client.legacy.UnrecordedHolds;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.crdt.HeldRun;
import org.blindrelay.merge.crdt.SeenMark;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/** Tells which changes were held when an edit was made, whatever is held or admitted now. */
final class HeldForAuthor {
  private static final int MAX_KEPT_MARKS = 16;

  private final Supplier<Iterable<Change>> read;
  private final Set<Hash> heldNow = new HashSet<>();
  private final Map<List<HeldRun>, Set<Hash>> byMark = new HashMap<>();
  private @Nullable History graph;

  /** {@code read} gives the whole history in order, and is called only for a marked edit. */
  HeldForAuthor(Supplier<Iterable<Change>> read) {
    this.read = read;
  }

  void noteHeldNow(Change change) {
    heldNow.add(change.id());
  }

  /**
   * One answer. If an earlier release has left that in doubt, the most that may have been held and
   * the least.
   */
  List<Set<Hash>> of(HistoryReader.Entry entry) {
    Change edit = entry.change();
    FormatVersion version = entry.version();
    List<HeldRun> runs = SeenMark.runsOf(edit);
    if (runs == null) {
      boolean wouldSay =
          version.compareTo(FormatVersion.V0_5) >= 0
              || (version != FormatVersion.V0_1 && SeenMark.couldCover(edit));
      return wouldSay ? List.of(Set.of()) : bounds(entry.holds());
    }
    if (byMark.size() > MAX_KEPT_MARKS) {
      byMark.clear();
    }
    return List.of(byMark.computeIfAbsent(runs, mark -> HeldRun.ids(mark, graph())));
  }

  private List<Set<Hash>> bounds(UnrecordedHolds.Then then) {
    Set<Hash> most = new HashSet<>(heldNow);
    most.removeAll(then.shown());
    most.addAll(then.doubtful());
    Set<Hash> least = new HashSet<>(most);
    return least.removeAll(then.doubtful()) ? List.of(most, least) : List.of(most);
  }

  private History graph() {
    if (graph == null) {
      History all = new History();
      read.get().forEach(change -> all.add(change, 0));
      graph = all;
    }
    return graph;
  }
}
