package org.blindrelay.client;

import com.google.gson.JsonObject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a query's answer, all as of one moment.
 *
 * @param total how many documents pass the filter, on all pages
 * @param next what to give {@link Query#after} for the next page, or null if this is the last. It
 *     holds the last row's name and sort values, unencrypted.
 * @param warnings why the answer may lack some edits: a missing key, a damaged bundle, held edits
 *     or a contested deletion. They also name each document that is left out as too large for the
 *     heap.
 */
public record QueryResult(List<Row> rows, int total, @Nullable String next, List<String> warnings) {
  /** One document, with a copy of its whole value, and its space's name. */
  public record Row(
      String name,
      JsonObject value,
      DocumentStatus status,
      boolean hasConflicts,
      String space,
      Review.State review) {}
}
