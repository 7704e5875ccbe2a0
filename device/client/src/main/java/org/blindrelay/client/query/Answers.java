package org.blindrelay.client.query;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.AllSpaces.Update;
import org.blindrelay.client.AllSpaces.Updates;
import org.blindrelay.client.Changes;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Group;
import org.blindrelay.client.Index;
import org.blindrelay.client.Query;
import org.blindrelay.client.QueryResult;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.TooLargeException;
import org.jspecify.annotations.Nullable;

/** Reads pages, counts and warnings from a catalog that is right. It needs the lock. */
final class Answers {
  /** A page ends early once its values take this much. A watcher holds two, and their text. */
  private static final long MAX_PAGE_BYTES = Footprint.LIMIT / 2;

  private static final int MAX_WARNINGS_OF_SPACES = 20;
  private static final int GROUP_BYTES = 128;

  private final DocumentHost host;
  private final Hash scope;
  private final Indexer indexer;
  private final Catalog catalog;
  private final Map<Hash, String> spaceNames = new HashMap<>();

  Answers(DocumentHost host, Hash scope, Indexer indexer) {
    this.host = host;
    this.scope = scope;
    this.indexer = indexer;
    this.catalog = indexer.catalog;
  }

  List<String> namesAfter(@Nullable String after, int limit) {
    BitSet all = catalog.existing();
    all.or(catalog.tooLarge());
    return catalog.names(all, after, limit);
  }

  List<Group> countBy(String index, Filter filter) {
    int number = catalog.schema().number(index, Index.Kind.FIELD);
    BitSet documents = select(filter);
    BitSet disputed = select(Filter.hasConflicts());
    disputed.and(documents);
    Postings.Walk walk = catalog.postings.walk(Postings.Span.whole(number), documents);
    Postings.Walk marks = catalog.postings.walk(Postings.Span.whole(number), disputed);
    boolean hasMark = !disputed.isEmpty() && marks.next();
    List<Group> groups = new ArrayList<>();
    long bytes = 0;
    while (walk.next()) {
      bytes += GROUP_BYTES + (long) Character.BYTES * walk.value().length;
      if (bytes > MAX_PAGE_BYTES) {
        throw new TooLargeException(
            "a count with so many groups", "count fewer documents, or read a query by pages");
      }
      boolean isMarked = hasMark && Arrays.equals(marks.value(), walk.value());
      groups.add(
          new Group(Values.decode(walk.value()), walk.count(), isMarked ? marks.count() : 0));
      hasMark = isMarked ? marks.next() : hasMark;
    }
    return groups;
  }

  QueryResult query(Query query) {
    Sorter sorter = new Sorter(catalog, query);
    BitSet documents = select(query.filter());
    List<Entry> page = sorter.page(documents);
    List<String> tooLarge = new ArrayList<>();
    catalog.tooLarge().stream().forEach(document -> tooLarge.add(leftOut(catalog.entry(document))));
    tooLarge.sort(null);
    List<QueryResult.Row> rows = new ArrayList<>();
    int taken = 0;
    for (long bytes = 0; taken < sorter.pageSize() && bytes < MAX_PAGE_BYTES; ) {
      Entry entry = page.get(taken++);
      try {
        JsonObject value = valueOf(entry);
        rows.add(
            new QueryResult.Row(
                entry.name(),
                value,
                entry.status(),
                entry.hasConflicts(),
                spaceName(entry),
                entry.review()));
        bytes += Footprint.of(value);
      } catch (TooLargeException e) {
        tooLarge.add(leftOut(entry)); // It was indexed with a larger heap.
      }
    }
    String next = page.size() > taken ? sorter.cursor(page.get(taken - 1)) : null;
    List<String> warnings = missingEdits();
    warnings.addAll(hiddenEdits());
    warnings.addAll(tooLarge);
    return new QueryResult(rows, documents.cardinality(), next, warnings);
  }

  /** Why the documents may lack some edits. For all spaces, that includes held ones. */
  List<String> missingEdits() {
    if (!catalog.isOfAllSpaces()) {
      return HiddenEdits.missing(catalog, reader(scope));
    }
    List<String> all = indexer.warnings();
    List<String> first =
        new ArrayList<>(all.subList(0, Math.min(all.size(), MAX_WARNINGS_OF_SPACES)));
    if (all.size() > first.size()) {
      first.add("other spaces have " + (all.size() - first.size()) + " more such warnings");
    }
    return first;
  }

  /** Warnings of one space's held edits, and of those that a deletion hides. */
  List<String> hiddenEdits() {
    List<String> warnings = new ArrayList<>();
    if (!catalog.isOfAllSpaces()) {
      warnings.addAll(HiddenEdits.held(catalog, reader(scope)));
    }
    warnings.addAll(HiddenEdits.deleted(catalog, this::quoted));
    return warnings;
  }

  List<String> withHeldEdits() {
    return reader(scope).withHeldEdits(catalog.view(), Integer.MAX_VALUE);
  }

  String endToken() {
    return catalog.feed.endToken();
  }

  /** A listener that {@code isPassing} keeps no token, and so an erasure may restart its feed. */
  Changes changes(@Nullable String token, int limit, boolean isPassing) {
    if (!isPassing) {
      catalog.keepFeed();
    }
    Feed.Reader feed = catalog.feed.after(token);
    List<DocumentChange> changes = new ArrayList<>();
    while (changes.size() < limit && feed.next()) {
      changes.add(feed.change());
    }
    Changes page =
        new Changes(changes, feed.token(), feed.hasMore(), feed.restarted, missingEdits());
    if (!changes.isEmpty()) {
      catalog.makeDurable();
    }
    return page;
  }

  Updates updates(@Nullable String token, int limit) {
    catalog.keepFeed();
    Feed.Reader feed = catalog.feed.after(token);
    List<Update> updates = new ArrayList<>();
    List<Integer> withoutValue = new ArrayList<>();
    List<String> warnings = missingEdits();
    warnings.addAll(hiddenEdits());
    for (long bytes = 0; updates.size() < limit && bytes < MAX_PAGE_BYTES && feed.next(); ) {
      Entry entry = catalog.entry(feed.document());
      boolean exists = feed.change().exists();
      JsonObject value = exists ? valueIfItFits(entry) : null;
      if (value != null) {
        bytes += Footprint.of(value);
      } else if (exists) {
        warnings.add(leftOut(entry));
        withoutValue.add(feed.document());
      }
      Hash space = catalog.spaceOf(entry);
      updates.add(
          new Update(
              spaceName(entry),
              space,
              entry.name(),
              exists,
              entry.isErased(),
              entry.status(),
              entry.hasConflicts(),
              entry.signOff(),
              value,
              entry.isErased() ? List.of() : reader(space).authors(entry.topic())));
    }
    Updates page = new Updates(updates, feed.token(), feed.hasMore(), feed.restarted, warnings);
    withoutValue.forEach(document -> catalog.leftOut(catalog.entry(document)));
    if (!updates.isEmpty()) {
      catalog.makeDurable();
    }
    return page;
  }

  private BitSet select(Filter filter) {
    return Selection.of(catalog, filter, this::valueOf);
  }

  private JsonObject valueOf(Entry entry) {
    return entry.json().isEmpty()
        ? reader(catalog.spaceOf(entry)).valueOf(entry.topic())
        : Json.parsePrinted(entry.json());
  }

  private @Nullable JsonObject valueIfItFits(Entry entry) {
    try {
      return valueOf(entry);
    } catch (TooLargeException e) {
      return null;
    }
  }

  private String leftOut(Entry entry) {
    return "document " + quoted(entry) + " is left out: it is too large for this device's memory";
  }

  private String quoted(Entry entry) {
    return "'" + entry.name() + "'" + (catalog.isOfAllSpaces() ? " in " + spaceName(entry) : "");
  }

  private String spaceName(Entry entry) {
    return spaceNames.computeIfAbsent(catalog.spaceOf(entry), host::describe);
  }

  private SpaceReader reader(Hash space) {
    return new SpaceReader(host.documents(), space);
  }
}
