package org.blindrelay.client.query;

import com.google.gson.JsonObject;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.blindrelay.client.AllSpaces;
import org.blindrelay.client.Changes;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Group;
import org.blindrelay.client.Index;
import org.blindrelay.client.IndexProgress;
import org.blindrelay.client.Listener;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.Watch;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/** Answers a device's queries and feeds, of one space or of all. Thread-safe. */
public final class Queries implements AutoCloseable {
  /** In place of a space's id, for indexes and queries. */
  public static final Hash ALL_SPACES = SpaceReader.ALL_SPACES;

  private static final int LISTENER_PAGE = 1000;
  private static final int NAMES_PAGE = 4096;

  private final Catalogs catalogs;
  private final Notifier notifier;

  /** Make only one for a core. It reads nothing, and starts no thread, until it is used. */
  public Queries(DocumentHost host) {
    catalogs = new Catalogs(host);
    notifier = new Notifier(host, catalogs);
    host.observeReads(new Sightings(catalogs));
  }

  public void declare(Hash space, Index index) {
    catalogs.changeSchema(space, schema -> schema.with(index));
  }

  /** Brings every declared index up to date in the background, now and after each sync. */
  public void indexSoon() {
    notifier.indexSoon();
  }

  /** Indexes in the background the long histories that are coming, for as long as any is. */
  public void indexHistories() {
    notifier.historyBegins();
  }

  /** Indexes the last of the long histories that a sync has brought. Usually there are none. */
  public void finishHistories() {
    try {
      notifier.catchUpWithHistories(() -> false);
    } catch (BlindrelayException e) {
      // Only time is lost. Whatever stopped it will stop, and be reported by, the next query.
    }
  }

  public List<IndexProgress> progress() {
    return catalogs.progress();
  }

  public void drop(Hash space, String index) {
    catalogs.changeSchema(space, schema -> schema.without(index));
  }

  public List<Index> indexes(Hash space) {
    return catalogs.schema(space).declared();
  }

  public List<String> names(Hash space) {
    NameList all = new NameList();
    eachName(space).forEachRemaining(all::add);
    return all.names();
  }

  /** Reads a page at a time, so it has every document that exists throughout, once. */
  public Iterator<String> eachName(Hash space) {
    return new Iterator<>() {
      private List<String> page = namesAfter(space, null);
      private int taken;

      @Override
      public boolean hasNext() {
        if (taken == NAMES_PAGE) {
          page = namesAfter(space, page.get(taken - 1));
          taken = 0;
        }
        return taken < page.size();
      }

      @Override
      public String next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return page.get(taken++);
      }
    };
  }

  private List<String> namesAfter(Hash space, @Nullable String after) {
    return catalogs.answer(space, answers -> answers.namesAfter(after, NAMES_PAGE));
  }

  public List<Group> countBy(Hash space, String index, Filter filter) {
    return catalogs.answer(space, answers -> answers.countBy(index, filter));
  }

  public QueryResult query(Hash space, Query query) {
    return catalogs.answer(space, answers -> answers.query(query));
  }

  public boolean passes(Hash scope, Filter filter, String space, String name, JsonObject value) {
    return Selection.passes(catalogs.schema(scope), filter, space, name, value);
  }

  /** Why the space's documents may lack some edits. */
  public List<String> warnings(Hash space) {
    return catalogs.answer(space, Answers::missingEdits);
  }

  /** Warnings of held edits, and of those that a deletion hides. */
  public List<String> hiddenEdits(Hash space) {
    return catalogs.answer(space, Answers::hiddenEdits);
  }

  public List<String> withHeldEdits(Hash space) {
    return catalogs.answer(space, Answers::withHeldEdits);
  }

  public Changes changes(Hash space, @Nullable String token, int limit) {
    checkPage(token, limit);
    return catalogs.answer(space, answers -> answers.changes(token, limit, false));
  }

  public AllSpaces.Updates updates(@Nullable String token, int limit) {
    checkPage(token, limit);
    return catalogs.answer(ALL_SPACES, answers -> answers.updates(token, limit));
  }

  private static void checkPage(@Nullable String token, int limit) {
    if (limit < 1 || limit > Changes.MAX_LIMIT) {
      throw new BlindrelayException(
          "A page of the feed may have 1 to " + Changes.MAX_LIMIT + " documents.");
    }
    Feed.placeOf(token);
  }

  public Watch listen(Hash space, Listener<Changes> listener) {
    return listen(space, catalogs.answer(space, Answers::endToken), true, listener);
  }

  public Watch listen(Hash space, @Nullable String start, Listener<Changes> listener) {
    return listen(space, start, start == null, listener);
  }

  private Watch listen(
      Hash space, @Nullable String start, boolean isPassing, Listener<Changes> listener) {
    Feed.placeOf(start);
    return notifier.add(
        new Notifier.Interest<Changes>(space, listener) {
          private @Nullable String token = start;

          @Override
          Changes ask(Answers answers) {
            return answers.changes(token, LISTENER_PAGE, isPassing);
          }

          @Override
          boolean tell(Changes changes) {
            if (!changes.documents().isEmpty() || changes.restarted()) {
              listener.changed(changes);
            }
            token = changes.token();
            return changes.more();
          }
        });
  }

  public Watch listenToAll(@Nullable String start, Listener<AllSpaces.Updates> listener) {
    Feed.placeOf(start);
    return notifier.add(
        new Notifier.Interest<AllSpaces.Updates>(ALL_SPACES, listener) {
          private @Nullable String token = start;

          @Override
          AllSpaces.Updates ask(Answers answers) {
            return answers.updates(token, LISTENER_PAGE);
          }

          @Override
          boolean tell(AllSpaces.Updates updates) {
            if (!updates.documents().isEmpty() || updates.restarted()) {
              listener.changed(updates);
            }
            token = updates.token();
            return updates.more();
          }
        });
  }

  public Watch watch(Hash space, Query query, Listener<QueryResult> listener) {
    return notifier.add(
        new Notifier.Interest<QueryResult>(space, listener) {
          private String told = "";

          @Override
          QueryResult ask(Answers answers) {
            return answers.query(query);
          }

          @Override
          boolean tell(QueryResult result) {
            // As text, since Gson would compare numbers as doubles and the listener may edit it.
            String text = result.toString();
            if (!text.equals(told)) {
              listener.changed(result);
              told = text;
            }
            return false;
          }
        });
  }

  /** Ends all listeners and background work, without waiting for them. */
  @Override
  public void close() {
    notifier.close();
  }
}
