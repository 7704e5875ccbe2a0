package org.blindrelay.client;

import com.google.gson.JsonObject;
import java.util.List;

/**
 * Documents that can be indexed and queried: those of one {@link Space}, or of {@link AllSpaces}.
 * Each of the two has indexes of its own.
 */
public interface Searchable {
  /**
   * Adds an index on this device, or changes the one of that name. Declaring the same again costs
   * nothing, so an application can at every start. The index is built in the background, and a
   * query that comes sooner waits for it.
   */
  void declare(Index index);

  /** Drops a declared index, or throws if there is none. The documents stay. */
  void dropIndex(String indexName);

  /** The declared indexes, oldest first. */
  List<Index> indexes();

  /** Answers from all that the device holds now, after indexing whatever is new. */
  QueryResult query(Query query);

  /**
   * Counts the documents that pass a filter by their values in a field index, in ascending order. A
   * document with several values counts once under each.
   */
  List<Group> countBy(String indexName, Filter filter);

  /**
   * Whether a document with this value would pass a filter, as for a deleted one, which no query
   * finds. Throws if the filter asks for a status, conflicts or a sign-off.
   */
  boolean passes(Filter filter, String spaceName, String documentName, JsonObject value);

  /** Tells the listener a query's result at once, and again whenever it changes. */
  Watch watch(Query query, Listener<QueryResult> listener);

  /** Why the documents and their values may lack some edits. */
  List<String> warnings();
}
