package org.blindrelay.merge.graph;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.snapshot.Page;
import org.blindrelay.merge.snapshot.Sections;

/**
 * Renumbers a history's nodes into the total order for a snapshot, which makes its bytes
 * independent of the order of arrival. Pages that lie above every change applied since the last
 * snapshot keep their numbers and are not read.
 */
public final class Numbering {
  private final History history;
  private final int keptPages;

  /** Nodes below this keep their numbers. */
  public final int kept;

  /** The other nodes in the total order, and the inverse of that. */
  private final List<Integer> ordered = new ArrayList<>();

  private final int[] numbers;

  public Numbering(History history) {
    this.history = history;
    Graph graph = history.graph;
    int pages = history.ids.pageDigests().size();
    for (int node = graph.covered; node < graph.size(); node++) {
      pages = Math.min(pages, graph.depth(node) / Page.DEPTHS);
    }
    keptPages = pages;
    kept = graph.firstCoveredAt(pages * Page.DEPTHS);
    for (int node = kept; node < graph.size(); node++) {
      history.ids.id(node); // Reads its page, so a false count fails before it fills the memory.
      ordered.add(node);
    }
    // Not History.compare, which trusts a snapshot's numbering and so may contradict itself.
    ordered.sort(Comparator.<Integer>comparingInt(graph::depth).thenComparing(history.ids::id));
    numbers = new int[ordered.size()];
    for (int i = 0; i < numbers.length; i++) {
      numbers[ordered.get(i) - kept] = kept + i;
    }
  }

  public int of(int node) {
    return node < kept ? node : numbers[node - kept];
  }

  public byte[] writeGraph() {
    Lines old = history.graph.allLines();
    Lines lines = new Lines(0);
    lines.addAll(old, kept);
    for (int node : ordered) {
      int[] parents = old.dependenciesOfNode(node);
      for (int i = 0; i < parents.length; i++) {
        parents[i] = of(parents[i]);
      }
      lines.add(parents, old.depth(node), 1);
    }
    return lines.write();
  }

  /** Adds the pages that changed to {@code written}, and returns the digests of all pages. */
  public List<Hash> writePages(Map<Hash, byte[]> written) {
    List<Hash> digests = new ArrayList<>(history.ids.pageDigests().subList(0, keptPages));
    for (int i = 0; i < ordered.size(); ) {
      Page page = Page.empty(kept + i);
      int end = (digests.size() + 1) * Page.DEPTHS;
      for (; i < ordered.size() && history.graph.depth(ordered.get(i)) < end; i++) {
        page.add(history.ids.id(ordered.get(i)), history.ids.author(ordered.get(i)));
      }
      digests.add(Sections.add(written, page.write()));
    }
    return digests;
  }
}
