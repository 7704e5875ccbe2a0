package org.blindrelay.client.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.documents.LogView;
import org.blindrelay.client.documents.SharedWork;
import org.blindrelay.client.documents.SizedCache;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.documents.SpaceReader.Reading;
import org.blindrelay.client.documents.SpaceReader.Shown;
import org.blindrelay.client.query.CatalogRows.Kind;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.Snapshot;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.store.Engine;
import org.jspecify.annotations.Nullable;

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

  /** Bounds a step's memory, of which a byte of JSON usually takes 30, and at worst 400. */
  private static final long STEP_BYTES = Math.min(1 << 20, Footprint.LIMIT / 256);

  /** A step's rows lie all over the file, so an fsync for each would rewrite most of it. */
  private static final int STEPS_PER_SYNC = 16;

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

  /** How many steps the present catching up has taken, and the most work that it had left. */
  private int steps;

  private long mostLeft;
  private int stepsPerHold = 1;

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

  /** The documents that exist, but that no query can judge in this much memory. */
  BitSet tooLarge() {
    return progress.passedLimit == 0
        ? new BitSet()
        : postings.find(Schema.TOO_LARGE, Values.NONE, Values.END);
  }

  /** The deleted documents with edits that their deletion had not seen. */
  BitSet contestedDeletions() {
    return postings.find(Schema.CONTESTED_DELETIONS, Values.NONE, Values.END);
  }

  /** The names of some documents, in order. */
  List<String> names(BitSet documents) {
    return names(documents, null, Integer.MAX_VALUE);
  }

  /** The first of those that come after a name, or with null of all. */
  List<String> names(BitSet documents, @Nullable String after, int limit) {
    byte[] from = after == null ? Values.NONE : Values.encode(after + "\0");
    List<String> names = new ArrayList<>();
    Postings.Walk walk =
        postings.walk(new Postings.Span(Schema.NAME, from, Values.END, false, false), documents);
    while (names.size() < limit && walk.next()) {
      names.add(Values.decodeString(walk.value()));
    }
    return names;
  }

  /**
   * Works for one hold of the lock, and returns whether the catalog is then right. That is one
   * step, unless others add more between two holds than a step does. Holds then get longer until
   * each gains on them.
   */
  boolean advance(SpaceReader reader) {
    long before = steps == 0 ? Long.MAX_VALUE : workLeft();
    for (int taken = 1; !step(reader); taken++) {
      if (workLeft() < before) {
        return false;
      } else if (taken == stepsPerHold) {
        stepsPerHold = Math.min(2 * stepsPerHold, Integer.MAX_VALUE / 2);
        return false;
      }
    }
    stepsPerHold = 1;
    return true;
  }

  /** Does a bounded amount of work, and returns whether the catalog is then right. */
  private boolean step(SpaceReader reader) {
    schema = Schema.load(engine, rows.space);
    observe(reader);
    // Without the first key no document can be named. Its arrival brings every item up again.
    if (progress.view.lackedKeys().contains(rows.space)) {
      progress.items.clear();
      progress.documents.clear();
      progress.outdated = 0;
    }
    if (!progress.isDone()) {
      mostLeft = Math.max(steps == 0 ? 0 : mostLeft, workLeft());
      work(reader);
      if (!reader.damaged().equals(progress.view.damaged())) {
        observe(reader);
      }
    }
    if (!progress.isDone() && !engine.hasRoom()) {
      throw new BlindrelayException(
          "the disk is too full to index the latest changes; free some space and ask again");
    }
    steps = progress.isDone() ? 0 : steps + 1;
    if (!Arrays.equals(savedProgress, progress.encode())) {
      commit(!progress.isDone() && steps % STEPS_PER_SYNC == 0);
    }
    return progress.isDone();
  }

  /** How much of the present catching up is done. */
  int percentDone() {
    return (int) (100 * Math.max(mostLeft - workLeft(), 0) / Math.max(mostLeft, 1));
  }

  /** A bundle is taken to hold a step's worth of documents. */
  private long workLeft() {
    return (long) STEP_DOCUMENTS * progress.items.cardinality()
        + progress.documents.size()
        + progress.outdated;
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
    BitSet items = now.changedSince(progress.view);
    Set<Topic> documents = reader.changedOutsideLog(progress.view, now);
    if (progress.passedLimit != 0 && progress.passedLimit < Footprint.LIMIT) {
      tooLarge().stream().forEach(document -> documents.add(entry(document).topic()));
      progress.passedLimit = 0;
    }
    if (progress.mergeVersion != Snapshot.VERSION) {
      items.set(1, now.end() + 1);
      documents.addAll(reader.changedOutsideLog(LogView.empty(), now));
      progress.mergeVersion = Snapshot.VERSION;
    }
    if (!schema.digest().equals(progress.indexes)) {
      progress.outdated = progress.documentCount;
      progress.round++;
    }
    if (!items.isEmpty() || !documents.isEmpty()) {
      progress.items.or(items);
      progress.documents.addAll(documents);
      progress.round++;
    }
    progress.view = now;
    progress.indexes = schema.digest();
  }

  /**
   * What a document shows now, and its terms.
   *
   * @param old its entry under that number, if it has one
   * @param wasRead false if what it shows was taken from that entry
   */
  private record Examined(
      Topic topic,
      int number,
      @Nullable Entry old,
      Shown shown,
      boolean wasRead,
      Set<Term> terms) {}

  /** Only this thread touches the store. Other cores merge, and find the terms. */
  private void work(SpaceReader reader) {
    Set<Topic> seen = new HashSet<>();
    SharedWork<Examined> examined = new SharedWork<>();
    int size = 0;
    for (int i = 0; i < STEP_DOCUMENTS && size < STEP_BYTES && !progress.isDone(); i++) {
      if (!progress.documents.isEmpty()) {
        Topic document = progress.documents.iterator().next();
        size += seen.add(document) ? examine(reader, document, examined) : 0;
        progress.documents.remove(document);
      } else if (!progress.items.isEmpty()) {
        int position = progress.items.nextSetBit(0);
        progress.documents.addAll(reader.documentsAt(position));
        progress.items.clear(position);
      } else {
        int number = --progress.outdated;
        Entry old = entry(number);
        if (old.json().isEmpty()) {
          size += seen.add(old.topic()) ? examine(reader, old.topic(), examined) : 0;
        } else if (seen.add(old.topic())) {
          examined.add(() -> withTerms(old.topic(), number, old, old.shown(), false));
          size += old.json().length();
        }
      }
    }
    examined.results().forEach(this::enter);
  }

  /** Reads a document unless that was done in this round, and returns about how large it is. */
  private int examine(SpaceReader reader, Topic topic, SharedWork<Examined> examined) {
    byte[] known = rows.get(numberKey(topic));
    Decoder in = known == null ? null : new Decoder(known);
    int number = in == null ? -1 : in.varint(Integer.MAX_VALUE);
    if (in != null && in.varint() == progress.round) {
      return 0;
    }
    Entry old = in == null ? null : entry(number);
    Reading reading = reader.read(topic, progress.view);
    examined.add(() -> withTerms(topic, number, old, reading.shown().get(), true));
    return reading.size();
  }

  private Examined withTerms(
      Topic topic, int number, @Nullable Entry old, Shown shown, boolean wasRead) {
    try {
      return new Examined(topic, number, old, shown, wasRead, schema.terms(shown));
    } catch (TooLargeException e) {
      Shown bare = shown.tooLarge();
      return new Examined(topic, number, old, bare, wasRead, schema.terms(bare));
    }
  }

  /** Brings one document's entry up to date. */
  private void enter(Examined examined) {
    Topic topic = examined.topic;
    Entry old = examined.old;
    Shown shown = examined.shown;
    Set<Term> terms = examined.terms;
    String name = old == null ? shown.name() : old.name();
    if (name == null) {
      return;
    }
    int number = old == null ? progress.documentCount++ : examined.number;
    long place = old == null ? 0 : old.feedPlace();
    if (old == null || !old.digest().equals(shown.digest())) {
      place = feed.append(place, new DocumentChange(name, shown.exists(), shown.status()));
    }
    if (shown.isTooLarge()) {
      progress.passedLimit = Footprint.LIMIT;
    }
    relist(number, old == null ? Set.of() : new HashSet<>(old.terms()), terms);
    boolean keep =
        !schema.declared().isEmpty() && shown.json().length() <= MAX_KEPT_JSON_CHARACTERS;
    String json = keep ? shown.json() : "";
    Entry entry =
        new Entry(
            topic,
            name,
            shown.status(),
            shown.hasConflicts(),
            shown.signOff(),
            shown.digest(),
            place,
            json,
            terms);
    rows.put(rows.key(Kind.ENTRY, number), entry.encode());
    if (examined.wasRead) {
      rows.put(numberKey(topic), new Encoder().varint(number).varint(progress.round).toBytes());
    }
  }

  private Encoder numberKey(Topic document) {
    return rows.key(Kind.NUMBER).id(document);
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
