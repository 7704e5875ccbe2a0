package org.blindrelay.client;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;

/**
 * A filter, an order and a page. Immutable.
 *
 * <pre>{@code
 * space.declare(Index.field("due", "/due"));
 * space.declare(Index.text("words"));
 * Query query = Query.all().where(Filter.matches("words", typed)).orderBy("due").limit(20);
 * QueryResult first = space.query(query);
 * QueryResult second = first.next() == null ? null : space.query(query.after(first.next()));
 * }</pre>
 *
 * @param order the sort keys, the weightiest first; ties go by name
 * @param limit the most rows in a page. One whose values would not fit in the heap has fewer, and
 *     still has a {@code next}.
 * @param after where the page starts, or null for the first
 */
public record Query(Filter filter, List<Order> order, int limit, @Nullable String after) {
  public static final int DEFAULT_LIMIT = 100;
  public static final int MAX_LIMIT = 10_000;
  public static final int MAX_ORDERS = 8;

  /**
   * One sort key. Ascending, it runs: no value, null, false, true, numbers, strings. A document
   * with several values sorts by its least.
   */
  public record Order(String index, boolean descending) {}

  /** Refuses what is past the limits. */
  public Query {
    order = List.copyOf(order);
    if (limit < 0 || limit > MAX_LIMIT) {
      throw new BlindrelayException(
          "A page may have 0 to " + MAX_LIMIT + " rows. Ask for the rest page by page.");
    }
    if (order.size() > MAX_ORDERS) {
      throw new BlindrelayException("A query may sort by " + MAX_ORDERS + " indexes at most.");
    }
  }

  /** The first {@link #DEFAULT_LIMIT} documents, by name. */
  public static Query all() {
    return new Query(Filter.all(), List.of(), DEFAULT_LIMIT, null);
  }

  /** Narrows the query: documents must pass this and any earlier filter. */
  public Query where(Filter also) {
    return new Query(Filter.and(filter, also), order, limit, after);
  }

  /** Sorts by a field index, within the ties of any earlier order. */
  public Query orderBy(String index) {
    return then(new Order(index, false));
  }

  /** The same, greatest first. */
  public Query orderByDescending(String index) {
    return then(new Order(index, true));
  }

  /** Sets the size of a page. With 0 the query only counts. */
  public Query limit(int rows) {
    return new Query(filter, order, rows, after);
  }

  /**
   * Goes on from {@link QueryResult#next}. A document whose sort keys stay the same between pages
   * is never skipped or repeated, whatever happens to the others.
   */
  public Query after(@Nullable String next) {
    return new Query(filter, order, limit, next);
  }

  private Query then(Order next) {
    List<Order> longer = new ArrayList<>(order);
    longer.add(next);
    return new Query(filter, longer, limit, after);
  }
}
