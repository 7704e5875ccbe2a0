package org.blindrelay.client.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.merge.Footprint;
import org.blindrelay.store.Keys;
import org.jspecify.annotations.Nullable;

/**
 * Finds one page of some documents in a query's order. It walks the first key's index, and each tie
 * in the next key's, and stops when the page is full. So it reads few entries beyond the page's.
 */
final class Sorter {
  private static final int FEW_DOCUMENTS = 64;

  private static final int CHECK_BYTES = 4;

  private final Catalog catalog;
  private final List<Query.Order> order;
  private final int[] indexes;

  /**
   * So few are cheaper to read and sort than to find in an index, where the walk passes more others
   * the rarer they are.
   */
  private final int few;

  private int wanted;
  private long foundBytes;
  private final List<Entry> found = new ArrayList<>();

  /** The sort keys of the previous page's last row. */
  private final List<Bytes> after;

  Sorter(Catalog catalog, Query query) {
    this.catalog = catalog;
    few = Math.max(FEW_DOCUMENTS, (int) Math.sqrt(catalog.progress.documentCount) / 2);
    order = new ArrayList<>(query.order());
    order.add(new Query.Order(Index.NAME, false));
    if (catalog.isOfAllSpaces()) {
      order.add(new Query.Order(Index.SPACE, false));
    }
    indexes =
        order.stream()
            .mapToInt(each -> catalog.schema().number(each.index(), Index.Kind.FIELD))
            .toArray();
    wanted = query.limit() == 0 ? 0 : query.limit() + 1;
    after = parse(query.after());
  }

  /** The page's entries, and one more if there is another page. Long ones make a page short. */
  List<Entry> page(BitSet documents) {
    if (wanted > 0) {
      collect(documents, 0, !after.isEmpty());
    }
    return found.subList(0, Math.min(found.size(), wanted));
  }

  /** How many of those are the page's. */
  int pageSize() {
    return Math.max(0, Math.min(found.size(), wanted - 1));
  }

  private void add(int document) {
    if (found.size() >= wanted) {
      return;
    }
    Entry entry = catalog.entry(document).forSorting();
    found.add(entry);
    foundBytes += entry.footprint();
    if (foundBytes > Footprint.LIMIT / 4 && found.size() > 1) {
      wanted = Math.min(wanted, found.size());
    }
  }

  /**
   * Adds documents that tie in all keys before one.
   *
   * @param bounded whether they also tie in those with the previous page's last row
   */
  private void collect(BitSet documents, int level, boolean bounded) {
    int count = documents.cardinality();
    if (count == 1 && !bounded) {
      add(documents.length() - 1);
      return;
    } else if (count <= few) {
      documents.stream()
          .mapToObj(document -> new Keyed(document, keysOf(catalog.entry(document))))
          .filter(keyed -> !bounded || compare(keyed.keys, after) > 0)
          .sorted((a, b) -> compare(a.keys, b.keys))
          .forEachOrdered(keyed -> add(keyed.document));
      return;
    }
    boolean descending = order.get(level).descending();
    byte[] from = bounded && !descending ? after.get(level).array : Values.NONE;
    byte[] to = bounded && descending ? Keys.successor(after.get(level).array) : Values.END;
    Postings.Walk walk =
        catalog.postings.walk(
            new Postings.Span(indexes[level], from, to, descending, true), documents);
    while (found.size() < wanted && walk.next()) {
      boolean ties = bounded && Arrays.equals(walk.value(), after.get(level).array);
      collect(walk.documents(), level + 1, ties);
    }
  }

  private record Keyed(int document, List<Bytes> keys) {}

  private List<Bytes> keysOf(Entry entry) {
    List<Bytes> keys = new ArrayList<>();
    Arrays.stream(indexes).forEach(index -> keys.add(entry.sortKey(index)));
    return keys;
  }

  private int compare(List<Bytes> a, List<Bytes> b) {
    for (int i = 0; i < a.size(); i++) {
      int difference = a.get(i).compareTo(b.get(i));
      if (difference != 0) {
        return order.get(i).descending() ? -difference : difference;
      }
    }
    return 0;
  }

  /** Where the page after this row starts. */
  String cursor(Entry last) {
    return cursor(keysOf(last));
  }

  /** The keys, and a checksum over them and the order that they belong to. */
  private String cursor(List<Bytes> keys) {
    Encoder out = new Encoder();
    keys.forEach(key -> out.bytes(key.array));
    Encoder checked = new Encoder().raw(out.toBytes());
    order.forEach(each -> checked.string(each.index()).u8(each.descending() ? 1 : 0));
    out.raw(checked.hash().toBytes(), 0, CHECK_BYTES);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  private List<Bytes> parse(@Nullable String cursor) {
    List<Bytes> keys = new ArrayList<>();
    try {
      if (cursor != null) {
        Decoder in = new Decoder(Base64.getUrlDecoder().decode(cursor));
        order.forEach(each -> keys.add(new Bytes(in.bytes())));
        FormatException.check(cursor.equals(cursor(keys)), "the checksum differs");
      }
      return keys;
    } catch (IllegalArgumentException | FormatException e) {
      throw new BlindrelayException(
          "That is no page of a query in this order. Start again from the first page.", e);
    }
  }
}
