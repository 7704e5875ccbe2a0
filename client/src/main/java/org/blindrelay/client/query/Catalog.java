package org.blindrelay.client.query;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.documents.LogView;
import org.blindrelay.client.documents.SizedCache;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.documents.SpaceReader.Shown;
import org.blindrelay.client.query.CatalogRows.Kind;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Engine;

/**
 * What one space's documents show: their entries, postings and feed.
 *
 * <p>Nothing tells a catalog of a change. It compares the store with the view that it last saw, so
 * neither an edit nor a sync does any work for it, and none can be missed. Each step is one batch
 * in the store's own engine, so after a crash the catalog is never ahead of the documents, and
 * {@link Progress} says how far behind it is. If a step throws, the object is spent.
 */
final class Catalog {
  /** Bounds how long a step holds the lock. A bundle costs as much as a document. */
  private static final int STEP_DOCUMENTS = 512;

  /** Bounds a step's memory. */
  private static final int STEP_CHARACTERS = 1 << 20;

  /** A longer value is read from its document when a query returns it. */
  private static final int MAX_KEPT_JSON_CHARACTERS = 16 << 10;

  final Postings postings;
  final Feed feed;
  private final Engine engine;
  private final CatalogRows rows;
  private final Progress progress;
  private final Tree tree;
  private Schema schema = new Schema(List.of());
  private byte[] savedProgress;
  private boolean durable;

  Catalog(Engine engine, Hash space, SizedCache<Tree.PageId, Page> pages, Random random) {
    this.engine = engine;
    rows = new CatalogRows(engine, space);
    byte[] saved = rows.get(rows.key(Kind.PROGRESS));
    progress = saved == null ? new Progress() : Progress.decode(saved);
    savedProgress = progress.encode();
    tree = new Tree(rows, pages, progress);
    postings = new Postings(tree, progress);
    feed = new Feed(tree, progress, random);
  }

  Schema schema() {
    return schema;
  }

  LogView view() {
    return progress.view;
  }

  Entry entry(int document) {
    return Entry.decode(rows.require(rows.key(Kind.ENTRY, document)));
  }

  /** Does a bounded amount of work, and returns whether the catalog is then right. */
  boolean step(SpaceReader reader) {
    schema = Schema.load(engine, rows.space);
    observe(reader);
    // Without the first key no document can be named. Its arrival brings every item up again.
    if (progress.view.lackedKeys().contains(rows.space)) {
      progress.items.clear();
      progress.documents.clear();
    }
    if (!progress.isDone()) {
      work(reader);
      if (!reader.damaged().equals(progress.view.damaged())) {
        observe(reader);
      }
    }
    if (!progress.isDone() && !engine.hasRoom()) {
      throw new BlindrelayException(
          "the disk is too full to index the latest changes; free some space and ask again");
    }
    if (!Arrays.equals(savedProgress, progress.encode())) {
      commit(!progress.isDone());
    }
    return progress.isDone();
  }

  /** Call it before giving out a token, which must not outlive the places that it has passed. */
  void makeDurable() {
    if (!durable && progress.feedEnd > 0) {
      commit(true);
    }
  }

  private void commit(boolean durably) {
    postings.flush();
    tree.flush();
    savedProgress = progress.encode();
    rows.put(rows.key(Kind.PROGRESS), savedProgress);
    rows.commit(durably);
    durable = durably;
  }

  private void observe(SpaceReader reader) {
    LogView now = reader.view();
    LogView earlier = schema.digest().equals(progress.indexes) ? progress.view : LogView.empty();
    BitSet items = now.changedSince(earlier);
    Set<Topic> documents = reader.changedOutsideLog(earlier, now);
    if (!schema.digest().equals(progress.indexes)) {
      documents.addAll(listed());
    }
    if (!items.isEmpty() || !documents.isEmpty()) {
      progress.items.or(items);
      progress.documents.addAll(documents);
      progress.round++;
    }
    progress.view = now;
    progress.indexes = schema.digest();
  }

  /** The documents that the log may not lead to: previews, and all of them if it is damaged. */
  private Set<Topic> listed() {
    Set<Topic> documents = new HashSet<>(progress.view.previews().keySet());
    for (int i = 0; !progress.view.damaged().isEmpty() && i < progress.documentCount; i++) {
      documents.add(entry(i).topic());
    }
    return documents;
  }

  private void work(SpaceReader reader) {
    int characters = 0;
    for (int i = 0; i < STEP_DOCUMENTS && characters < STEP_CHARACTERS && !progress.isDone(); i++) {
      if (progress.documents.isEmpty()) {
        int position = progress.items.nextSetBit(0);
        progress.documents.addAll(reader.documentsAt(position));
        progress.items.clear(position);
      } else {
        Topic document = progress.documents.iterator().next();
        characters += examine(reader, document);
        progress.documents.remove(document);
      }
    }
  }

  /** Brings one document's entry up to date, and returns the length of its value. */
  private int examine(SpaceReader reader, Topic topic) {
    Encoder numberKey = rows.key(Kind.NUMBER).id(topic);
    byte[] known = rows.get(numberKey);
    int number = progress.documentCount;
    Entry old = null;
    if (known != null) {
      Decoder in = new Decoder(known);
      number = in.varint(Integer.MAX_VALUE);
      if (in.varint() == progress.round) {
        return 0;
      }
      old = entry(number);
    }
    Shown shown = reader.show(topic, progress.view);
    String name = old == null ? shown.name() : old.name();
    if (name == null) {
      return 0;
    }
    long place = old == null ? 0 : old.feedPlace();
    if (old == null || !old.digest().equals(shown.digest())) {
      place = feed.append(place, new DocumentChange(name, shown.value() != null, shown.status()));
    }
    Set<Term> terms = schema.terms(shown);
    relist(number, old == null ? Set.of() : new HashSet<>(old.terms()), terms);
    boolean keep =
        !schema.declared().isEmpty() && shown.json().length() <= MAX_KEPT_JSON_CHARACTERS;
    String json = keep ? shown.json() : "";
    Entry entry =
        new Entry(
            topic, name, shown.status(), shown.hasConflicts(), shown.digest(), place, json, terms);
    rows.put(rows.key(Kind.ENTRY, number), entry.encode());
    rows.put(numberKey, new Encoder().varint(number).varint(progress.round).toBytes());
    progress.documentCount += old == null ? 1 : 0;
    return shown.json().length();
  }

  private void relist(int document, Set<Term> before, Set<Term> after) {
    for (Term term : before) {
      if (!after.contains(term)) {
        postings.set(document, term, false);
      }
    }
    for (Term term : after) {
      if (!before.contains(term)) {
        postings.set(document, term, true);
      }
    }
  }
}
