package org.blindrelay.client.query;

import java.util.LinkedHashMap;
import java.util.Map;
import org.blindrelay.client.query.CatalogRows.Kind;
import org.blindrelay.format.Hash;
import org.blindrelay.format.SizedCache;
import org.blindrelay.store.Keys;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map whose keys are secret: a B+ tree with each page in one encrypted row. Pages are
 * dropped when they empty, and never merged.
 */
final class Tree {
  /** Names a page in the cache that all of a device's trees share. */
  record PageId(Hash space, int number) {}

  /** A page takes several times as much of the heap as its row does. */
  private static final int MAX_CHANGED_PAGES = 128;

  private final CatalogRows rows;
  private final SizedCache<PageId, Page> cache;
  private final Progress progress;
  private final Map<Integer, Page> changed = new LinkedHashMap<>();

  /** If a change is not followed by {@link #flush} and a commit, the cache must be cleared. */
  Tree(CatalogRows rows, SizedCache<PageId, Page> cache, Progress progress) {
    this.rows = rows;
    this.cache = cache;
    this.progress = progress;
  }

  byte @Nullable [] get(byte[] key) {
    Range range = new Range(key, Keys.successor(key), false);
    return range.next() ? range.value() : null;
  }

  /** A null value removes the key. */
  void put(byte[] key, byte @Nullable [] value) {
    Page root = progress.root == 0 ? newPage(true) : page(progress.root);
    put(root, key, value);
    if (root.size() == 0) {
      drop(root);
      progress.root = 0;
      return;
    }
    if (root.isOverfull()) {
      Page above = newPage(false);
      above.insertChild(0, new byte[0], root);
      split(above, 0, root);
      root = above;
    }
    progress.root = root.number;
    if (changed.size() > MAX_CHANGED_PAGES) {
      flush();
    }
  }

  private void put(Page page, byte[] key, byte @Nullable [] value) {
    if (page.isLeaf) {
      int place = page.ceiling(key);
      if (page.hasAt(place, key)) {
        page.remove(place);
      }
      if (value != null) {
        page.insert(place, key, value);
      }
      changed.put(page.number, page);
      return;
    }
    int place = page.childFor(key);
    Page child = page(page.child(place));
    put(child, key, value);
    if (child.size() == 0) {
      drop(child);
      page.remove(place);
      changed.put(page.number, page);
    } else if (child.isOverfull()) {
      split(page, place, child);
    }
  }

  private void split(Page parent, int place, Page child) {
    Page right = newPage(child.isLeaf);
    parent.insertChild(place + 1, child.splitInto(right), right);
    changed.put(child.number, child);
    changed.put(parent.number, parent);
  }

  /** Branches keep the starts of keys that are gone. This makes them anew, and reads every page. */
  void renewBranches() {
    if (progress.root != 0) {
      renew(page(progress.root));
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Extent(byte[] first, byte[] last) {}

  private Extent renew(Page page) {
    if (page.isLeaf) {
      return new Extent(page.keys.get(0), page.keys.get(page.size() - 1));
    }
    Extent all = renew(page(page.child(0)));
    boolean differs = page.replaceKey(0, new byte[0]);
    for (int place = 1; place < page.size(); place++) {
      Extent next = renew(page(page.child(place)));
      differs |= page.replaceKey(place, Page.between(all.last, next.first));
      all = new Extent(all.first, next.last);
    }
    if (differs) {
      changed.put(page.number, page);
    }
    return all;
  }

  /** Hands the changed pages to the rows. */
  void flush() {
    for (Page page : changed.values()) {
      rows.put(rows.key(Kind.PAGE, page.number), page.encode());
      cache.put(new PageId(rows.space, page.number), page, page.heapBytes());
    }
    changed.clear();
  }

  private Page newPage(boolean isLeaf) {
    Page page = new Page(++progress.lastPage, isLeaf);
    changed.put(page.number, page);
    return page;
  }

  private void drop(Page page) {
    changed.remove(page.number);
    cache.remove(new PageId(rows.space, page.number));
    rows.put(rows.key(Kind.PAGE, page.number), null);
  }

  private Page page(int number) {
    PageId id = new PageId(rows.space, number);
    Page page = changed.get(number);
    if (page == null) {
      page = cache.get(id);
    }
    if (page == null) {
      page = Page.decode(number, rows.require(rows.key(Kind.PAGE, number)));
      cache.put(id, page, page.heapBytes());
    }
    return page;
  }

  /** The keys from {@code from} up to but not including {@code to}. A put spoils it. */
  Range range(byte[] from, byte[] to, boolean descending) {
    return new Range(from, to, descending);
  }

  /** A walk over some keys, which stands before the first until {@link #next} is called. */
  final class Range {
    private final boolean descending;

    /** With {@link #to}, what lies beyond the present leaf. */
    private byte[] from;

    private byte[] to;
    private Page leaf = new Page(0, true);
    private int place;
    private int left;

    private Range(byte[] from, byte[] to, boolean descending) {
      this.from = from;
      this.to = to;
      this.descending = descending;
    }

    boolean next() {
      while (left == 0) {
        if (progress.root == 0 || Bytes.compare(from, to, 0) >= 0) {
          return false;
        }
        enterLeaf();
      }
      left--;
      place += descending ? -1 : 1;
      return true;
    }

    byte[] key() {
      return leaf.keys.get(place);
    }

    byte[] value() {
      return leaf.values.get(place);
    }

    private void enterLeaf() {
      byte[] edge = descending ? from : to;
      Page page = page(progress.root);
      while (!page.isLeaf) {
        int child = descending ? page.ceiling(to) - 1 : page.childFor(from);
        int fence = descending ? child : child + 1;
        if (fence > 0 && fence < page.size()) {
          edge = page.keys.get(fence);
        }
        page = page(page.child(child));
      }
      leaf = page;
      int first = leaf.ceiling(from);
      left = leaf.ceiling(to) - first;
      place = descending ? first + left : first - 1;
      if (descending) {
        to = edge;
      } else {
        from = edge;
      }
    }
  }
}
