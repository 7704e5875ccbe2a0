package org.blindrelay.client.documents.history;

import static java.util.stream.Collectors.toList;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.client.HistoryPage;
import org.blindrelay.client.Revision;
import org.blindrelay.client.documents.snapshots.LoadedDocument;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.TopologicalOrder;

/** Cuts a page out of a document's history, counting from its end. */
public final class HistoryPages {
  public static final int REVISION_BYTES = 256;

  private HistoryPages() {}

  /** From a pass over all the revisions. */
  public static HistoryPage scan(Consumer<Consumer<Revision>> history, int skip, int limit) {
    Deque<Revision> latest = new ArrayDeque<>();
    Set<Hash> tips = new LinkedHashSet<>();
    int[] total = {0};
    history.accept(
        revision -> {
          revision.dependencies().forEach(tips::remove);
          tips.add(revision.id());
          latest.addFirst(revision);
          if (++total[0] > (long) skip + limit) {
            latest.removeLast();
          } else if (latest.size() > Footprint.LIMIT / REVISION_BYTES) {
            throw new TooLargeException("that much of the history", "skip fewer changes");
          }
        });
    return new HistoryPage(
        latest.stream().skip(skip).collect(toList()), total[0], new ArrayList<>(tips));
  }

  /**
   * The same from the document's change graph, decrypting little more than the page. Empty unless
   * that graph has the whole history, and it fits in memory. Needs the lock.
   */
  public static Optional<HistoryPage> seek(LoadedDocument loaded, int skip, int limit) {
    History graph = loaded.merged().history;
    long bytes =
        loaded.merged().footprint() + (long) TopologicalOrder.BYTES_PER_CHANGE * graph.size();
    if (!loaded.hasMergedAll() || bytes > Footprint.LIMIT) {
      return Optional.empty();
    }
    BitSet heads = new BitSet();
    graph.heads().values().forEach(head -> heads.set(head.node()));
    int[] order = TopologicalOrder.of(graph);
    List<Hash> tips = new ArrayList<>();
    for (int node : order) {
      if (heads.get(node)) {
        tips.add(graph.ids.id(node));
      }
    }
    List<Hash> page = new ArrayList<>();
    for (int place = order.length - 1 - skip; place >= 0 && page.size() < limit; place--) {
      page.add(graph.ids.id(order[place]));
    }
    return RevisionSearch.find(page, loaded.source)
        .map(revisions -> new HistoryPage(revisions, order.length, tips));
  }
}
