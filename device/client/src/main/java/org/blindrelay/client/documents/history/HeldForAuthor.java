package org.blindrelay.client.documents.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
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

  /** For an edit of which an earlier release did not record that, those that are held now. */
  Set<Hash> of(Change edit, FormatVersion version) {
    List<HeldRun> runs = SeenMark.runsOf(edit);
    if (runs == null) {
      boolean wouldSay =
          version.compareTo(FormatVersion.V0_5) >= 0
              || (version != FormatVersion.V0_1 && SeenMark.couldCover(edit));
      return wouldSay ? Set.of() : heldNow;
    }
    if (byMark.size() > MAX_KEPT_MARKS) {
      byMark.clear();
    }
    return byMark.computeIfAbsent(runs, mark -> HeldRun.ids(mark, graph()));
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
