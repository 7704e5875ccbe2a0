package org.blindrelay.merge.graph;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.snapshot.Page;
import org.blindrelay.merge.snapshot.Sections;
import org.jspecify.annotations.Nullable;

/**
 * Maps nodes to ids and authors, and ids back to nodes. A snapshot's pages are read one at a time,
 * the likeliest first, and an id is reported absent only after all of them have been searched.
 */
public final class ChangeIds {
  public static final int ABSENT = -1;

  /** An id, its places in a page's lists, and its entries in the table. */
  private static final int ID_BYTES = 120;

  private final Graph graph;
  private final Sections sections;
  private final List<Hash> pageDigests;
  private final @Nullable Page[] pages;
  private final Page applied;

  /** Each bundle brings its own copy of its author's key, of which one is kept. */
  private final Map<PublicKey, PublicKey> authors = new HashMap<>();

  private int pagesRead;
  private int appliedIndexed;

  /** Open addressing. An entry is an id's hash code, then its node plus one; zero is free. */
  private long[] table = new long[16];

  private int entries;

  ChangeIds(Graph graph, Sections sections, List<Hash> pageDigests) {
    this.graph = graph;
    this.sections = sections;
    this.pageDigests = pageDigests;
    this.pages = new Page[pageDigests.size()];
    this.applied = Page.empty(graph.covered);
  }

  /** Four bits that tell where to look first. A change carries those of its deepest dependency. */
  public static int hint(int page) {
    return page == 0 ? 0 : 1 + (page - 1) % 15;
  }

  void add(Hash id, PublicKey author) {
    PublicKey known = authors.putIfAbsent(author, author);
    applied.add(id, known == null ? author : known);
  }

  public Hash id(int node) {
    Page page = pageOf(node);
    return page.ids().get(node - page.firstNode());
  }

  public PublicKey author(int node) {
    Page page = pageOf(node);
    return page.authors().get(node - page.firstNode());
  }

  long footprint() {
    long ids = (long) entries + applied.ids().size() - appliedIndexed;
    return ID_BYTES * (ids + pages.length + 2L * authors.size());
  }

  List<Hash> pageDigests() {
    return pageDigests;
  }

  /** Finds an id anywhere. A wrong hint costs time but never changes the answer. */
  public int find(Hash id, int hint) {
    int node = findInMemory(id);
    for (int pass = 0; pass < 2 && pagesRead < pages.length; pass++) {
      for (int number = pages.length - 1; number >= 0 && node == ABSENT; number--) {
        if (pages[number] == null && (pass == 1 || hint(number) == hint)) {
          page(number);
          node = findInMemory(id);
        }
      }
    }
    return node;
  }

  /** Whether a change whose depth is known has been applied. */
  boolean contains(Hash id, int depth) {
    if (depth / Page.DEPTHS < pages.length) {
      page(depth / Page.DEPTHS);
    }
    return findInMemory(id) != ABSENT;
  }

  private Page pageOf(int node) {
    return node >= graph.covered ? applied : page(graph.depth(node) / Page.DEPTHS);
  }

  private Page page(int number) {
    Page page = pages[number];
    if (page == null) {
      int first = graph.firstCoveredAt(number * Page.DEPTHS);
      int count = graph.firstCoveredAt((number + 1) * Page.DEPTHS) - first;
      if (footprint() > Footprint.LIMIT) {
        throw TooLargeException.ofDocument();
      }
      page =
          Sections.parse(
              sections.fetch(pageDigests.get(number)), in -> Page.read(in, first, count));
      pages[number] = page;
      pagesRead++;
      index(page, 0);
    }
    return page;
  }

  private int findInMemory(Hash id) {
    index(applied, appliedIndexed);
    appliedIndexed = applied.ids().size();
    int code = id.hashCode();
    int mask = table.length - 1;
    for (int at = code & mask; table[at] != 0; at = (at + 1) & mask) {
      int node = (int) table[at] - 1;
      if (table[at] >> 32 == code && id(node).equals(id)) {
        return node;
      }
    }
    return ABSENT;
  }

  private void index(Page page, int from) {
    entries += page.ids().size() - from;
    if (entries > table.length / 2) {
      long[] old = table;
      table = new long[Integer.highestOneBit(entries) * 4];
      for (long entry : old) {
        if (entry != 0) {
          place(entry);
        }
      }
    }
    for (int i = from; i < page.ids().size(); i++) {
      place((long) page.ids().get(i).hashCode() << 32 | (page.firstNode() + i + 1));
    }
  }

  private void place(long entry) {
    int mask = table.length - 1;
    int at = (int) (entry >> 32) & mask;
    while (table[at] != 0) {
      at = (at + 1) & mask;
    }
    table[at] = entry;
  }
}
