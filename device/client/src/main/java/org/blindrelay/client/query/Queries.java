package org.blindrelay.client.query;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.blindrelay.client.Changes;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Group;
import org.blindrelay.client.Index;
import org.blindrelay.client.IndexProgress;
import org.blindrelay.client.Listener;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.Watch;
import org.blindrelay.client.internal.Core;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.TooLargeException;
import org.jspecify.annotations.Nullable;

/** Answers the queries and feeds of all of a device's spaces. Thread-safe. */
public final class Queries implements AutoCloseable {
  private static final int LISTENER_PAGE = 1000;
  private static final int NAMES_PAGE = 4096;

  /** A page ends early once its values take this much. A watcher holds two, and their text. */
  private static final long MAX_PAGE_BYTES = Footprint.LIMIT / 2;

  private final Catalogs catalogs;
  private final Notifier notifier;

  /** Make only one for a core. It reads nothing, and starts no thread, until it is used. */
  public Queries(Core core) {
    catalogs = new Catalogs(core);
    notifier = new Notifier(core, catalogs);
  }

  public void declare(Hash space, Index index) {
    catalogs.changeSchema(space, schema -> schema.with(index));
  }

  /** Brings every declared index up to date in the background, now and after each sync. */
  public void indexSoon() {
    notifier.indexSoon();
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
    return catalogs.answer(
        space,
        catalog -> {
          BitSet all = select(space, catalog, Filter.all());
          all.or(catalog.tooLarge());
          return catalog.names(all, after, NAMES_PAGE);
        });
  }

  public List<Group> countBy(Hash space, String index, Filter filter) {
    return catalogs.answer(
        space,
        catalog -> {
          List<Group> groups = new ArrayList<>();
          for (Postings.Walk walk = walk(space, catalog, index, filter); walk.next(); ) {
            groups.add(new Group(Values.decode(walk.value()), walk.count()));
          }
          return groups;
        });
  }

  private BitSet select(Hash space, Catalog catalog, Filter filter) {
    return Selection.of(catalog, filter, entry -> valueOf(space, entry));
  }

  private JsonObject valueOf(Hash space, Entry entry) {
    return entry.json().isEmpty()
        ? catalogs.reader(space).valueOf(entry.topic())
        : Json.parsePrinted(entry.json());
  }

  private Postings.Walk walk(Hash space, Catalog catalog, String index, Filter filter) {
    int number = catalog.schema().number(index, Index.Kind.FIELD);
    return catalog.postings.walk(Postings.Span.whole(number), select(space, catalog, filter));
  }

  public QueryResult query(Hash space, Query query) {
    return catalogs.answer(space, catalog -> run(space, catalog, query));
  }

  private QueryResult run(Hash space, Catalog catalog, Query query) {
    Sorter sorter = new Sorter(catalog, query);
    BitSet documents = select(space, catalog, query.filter());
    List<Entry> page = sorter.page(documents);
    List<String> tooLarge = catalog.names(catalog.tooLarge());
    List<QueryResult.Row> rows = new ArrayList<>();
    int taken = 0;
    for (long bytes = 0; taken < sorter.pageSize() && bytes < MAX_PAGE_BYTES; ) {
      Entry entry = page.get(taken++);
      try {
        JsonObject value = valueOf(space, entry);
        rows.add(new QueryResult.Row(entry.name(), value, entry.status(), entry.hasConflicts()));
        bytes += Footprint.of(value);
      } catch (TooLargeException e) {
        tooLarge.add(entry.name()); // It was indexed with a larger heap.
      }
    }
    String next = page.size() > taken ? sorter.cursor(page.get(taken - 1)) : null;
    List<String> warnings = catalogs.reader(space).warnings(catalog.view());
    warnings.addAll(HiddenEdits.warnings(catalog, catalogs.reader(space)));
    for (String name : tooLarge) {
      warnings.add("document '" + name + "' is left out: it is too large for this device's memory");
    }
    return new QueryResult(rows, documents.cardinality(), next, warnings);
  }

  /** Why the space's documents may lack some edits. */
  public List<String> warnings(Hash space) {
    return catalogs.answer(space, catalog -> catalogs.reader(space).warnings(catalog.view()));
  }

  /** Warnings of held edits, and of those that a deletion hides. */
  public List<String> hiddenEdits(Hash space) {
    return catalogs.answer(space, catalog -> HiddenEdits.warnings(catalog, catalogs.reader(space)));
  }

  public List<String> withHeldEdits(Hash space) {
    return catalogs.answer(
        space, catalog -> catalogs.reader(space).withHeldEdits(catalog.view(), Integer.MAX_VALUE));
  }

  public Changes changes(Hash space, @Nullable String token, int limit) {
    if (limit < 1 || limit > Changes.MAX_LIMIT) {
      throw new BlindrelayException(
          "A page of the feed may have 1 to " + Changes.MAX_LIMIT + " documents.");
    }
    Feed.placeOf(token);
    return catalogs.answer(space, catalog -> read(catalog, token, limit));
  }

  private static Changes read(Catalog catalog, @Nullable String token, int limit) {
    Changes changes = catalog.feed.read(token, limit);
    if (!changes.documents().isEmpty()) {
      catalog.makeDurable();
    }
    return changes;
  }

  public Watch listen(Hash space, Listener<Changes> listener) {
    return listen(space, catalogs.answer(space, catalog -> catalog.feed.endToken()), listener);
  }

  public Watch listen(Hash space, @Nullable String start, Listener<Changes> listener) {
    Feed.placeOf(start);
    return notifier.add(
        new Notifier.Interest<Changes>(space, listener) {
          private @Nullable String token = start;

          @Override
          Changes ask(Catalog catalog) {
            return read(catalog, token, LISTENER_PAGE);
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

  public Watch watch(Hash space, Query query, Listener<QueryResult> listener) {
    return notifier.add(
        new Notifier.Interest<QueryResult>(space, listener) {
          private String told = "";

          @Override
          QueryResult ask(Catalog catalog) {
            return run(space, catalog, query);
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
