package org.blindrelay.client;

import static org.blindrelay.client.query.Queries.ALL_SPACES;

import com.google.gson.JsonObject;
import java.util.List;
import org.blindrelay.client.query.Queries;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * The documents of all of a device's spaces as one collection, with one set of indexes and one
 * feed. A space that arrives later joins it by itself. Thread-safe.
 *
 * <pre>{@code
 * AllSpaces fleet = device.allSpaces();
 * fleet.declare(Index.text("words"));
 * QueryResult page = fleet.query(Query.all().where(Filter.matches("words", "cracked weld")));
 * List<Group> byShip = fleet.countBy(Index.SPACE, Filter.hasConflicts());
 * }</pre>
 */
public final class AllSpaces implements Searchable {
  private final Queries queries;

  AllSpaces(Queries queries) {
    this.queries = queries;
  }

  /**
   * A device that has edited a document.
   *
   * @param person whose it is, or null if no roster has said
   */
  public record Author(String name, PublicKey device, @Nullable String person) {}

  /**
   * A document as it is after its latest change.
   *
   * @param spaceId unlike the space's name, it never changes
   * @param exists false if it is deleted or erased, or if all of its edits are held
   * @param erased as in {@link DocumentChange}
   * @param value null unless it exists, and fits in this device's memory
   * @param authors of all its edits that are not held, in order of name
   */
  public record Update(
      String space,
      Hash spaceId,
      String name,
      boolean exists,
      boolean erased,
      DocumentStatus status,
      boolean hasConflicts,
      SignOff.State signOff,
      @Nullable JsonObject value,
      List<Author> authors) {}

  /**
   * One page of the feed, as in {@link Changes}. Large values make it short.
   *
   * @param warnings as in {@link QueryResult}
   */
  public record Updates(
      List<Update> documents,
      String token,
      boolean more,
      boolean restarted,
      List<String> warnings) {}

  @Override
  public void declare(Index index) {
    queries.declare(ALL_SPACES, index);
    queries.indexSoon();
  }

  @Override
  public void dropIndex(String indexName) {
    queries.drop(ALL_SPACES, indexName);
  }

  @Override
  public List<Index> indexes() {
    return queries.indexes(ALL_SPACES);
  }

  @Override
  public QueryResult query(Query query) {
    return queries.query(ALL_SPACES, query);
  }

  @Override
  public List<Group> countBy(String indexName, Filter filter) {
    return queries.countBy(ALL_SPACES, indexName, filter);
  }

  @Override
  public boolean passes(Filter filter, String spaceName, String documentName, JsonObject value) {
    return queries.passes(ALL_SPACES, filter, spaceName, documentName, value);
  }

  @Override
  public Watch watch(Query query, Listener<QueryResult> listener) {
    return queries.watch(ALL_SPACES, query, listener);
  }

  @Override
  public List<String> warnings() {
    return query(Query.all().limit(0)).warnings();
  }

  /**
   * The documents that have changed in any space, as in {@link Space#changes}, with their values
   * and authors. The feed restarts when a space is erased or freed on this device.
   */
  public Updates changes(@Nullable String token, int limit) {
    return queries.updates(token, limit);
  }

  /**
   * Tells the listener of all {@link #changes} from a token on, or with null from the beginning.
   */
  public Watch listen(@Nullable String token, Listener<Updates> listener) {
    return queries.listenToAll(token, listener);
  }
}
