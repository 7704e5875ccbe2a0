package org.blindrelay.client.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.client.DocumentChange;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.documents.SpaceReader.OnceSaved;
import org.blindrelay.client.documents.SpaceReader.Shown;
import org.blindrelay.client.documents.changes.LogView;
import org.blindrelay.client.query.CatalogRows.Kind;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.SizedCache;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Footprint;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Keys;
import org.jspecify.annotations.Nullable;

/**
 * What the documents of one space, or of all spaces, show: their entries, postings and feed.
 *
 * <p>Nothing tells a catalog of a change. Its {@link Indexer} compares the store with the view that
 * it last saw, so neither an edit nor a sync does any work for it. Each step is one batch in the
 * store's own engine, so after a crash the catalog is never ahead of the documents, and {@link
 * Progress} says how far behind it is. If a step throws, the object is spent.
 */
final class Catalog {
  /** A longer value is read from its document when a query returns it. */
  private static final int MAX_KEPT_JSON_CHARACTERS = 16 << 10;

  /** In place of a round: the document is news, whatever it shows. None is read in round 0. */
  private static final long UNLISTED = 0;

  private static final int MAX_ONCE_SAVED = 16_384;

  /** By number, for documents that were read while their space was joining. */
  private final Map<Integer, OnceSaved> onceSaved = new LruMap<>(MAX_ONCE_SAVED);

  final Postings postings;
  final Feed feed;
  final Progress progress;
  private final Engine engine;
  private final CatalogRows rows;
  private final Tree tree;
  private final Entries entries;
  private Schema schema;
  private byte[] savedProgress;
  private boolean durable;
  private boolean keepsFeed;

  /** The space that {@link Progress#space} is of. */
  private Hash space;

  private @Nullable BitSet existing;

  Catalog(Engine engine, Hash scope, SizedCache<Tree.PageId, Page> pages, Random random) {
    this.engine = engine;
    space = scope;
    rows = new CatalogRows(engine, scope);
    schema = Schema.load(engine, scope);
    byte[] saved = rows.get(rows.key(Kind.PROGRESS));
    progress = saved == null ? new Progress() : Progress.decode(saved);
    savedProgress = progress.encode();
    tree = new Tree(rows, pages, progress);
    entries = new Entries(rows, tree);
    postings = new Postings(tree, progress);
    feed = new Feed(tree, progress, random);
  }

  static boolean exists(Engine engine, Hash scope) {
    CatalogRows rows = new CatalogRows(engine, scope);
    return rows.get(rows.key(Kind.PROGRESS)) != null;
  }

  boolean isOfAllSpaces() {
    return rows.space.equals(Queries.ALL_SPACES);
  }

  Schema schema() {
    return schema;
  }

  void reloadSchema() {
    schema = Schema.load(engine, rows.space);
  }

  LogView view() {
    return progress.space.view;
  }

  Entry entry(int document) {
    return entries.get(document);
  }

  Hash spaceOf(Entry entry) {
    return isOfAllSpaces() ? Hash.fromBytes(entry.sortKey(Schema.SPACE_ID).array) : rows.space;
  }

  /** The documents that a query can judge. The caller may change the set. */
  BitSet existing() {
    if (existing == null) {
      existing = postings.find(Schema.STATUS, Values.NONE, Values.END);
    }
    return (BitSet) existing.clone();
  }

  /** All that the present space has ever had. */
  BitSet ofPresentSpace() {
    if (isOfAllSpaces()) {
      return postings.find(Schema.SPACE_ID, space.toBytes(), Keys.successor(space.toBytes()));
    }
    BitSet all = new BitSet();
    all.set(0, progress.documentCount);
    return all;
  }

  /** The documents that exist, but that no query can judge in this much memory. */
  BitSet tooLarge() {
    return postings.findRare(Schema.TOO_LARGE);
  }

  /** The deleted documents with edits that their deletion had not seen. */
  BitSet contestedDeletions() {
    return postings.findRare(Schema.CONTESTED_DELETIONS);
  }

  /**
   * The names of some documents, in order: the first that come after a name, or with null of all.
   */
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

  /** Takes up the work in another space. All so far must have been committed. */
  void turnTo(Hash next) {
    if (!next.equals(space)) {
      space = next;
      byte[] saved = rows.get(rows.key(Kind.SPACE).id(space));
      progress.space = saved == null ? new SpaceProgress() : SpaceProgress.decode(saved, in -> {});
      savedProgress = progress.encode();
    }
  }

  /** A document's number, and the round in which it was last read. */
  record Numbered(int number, long round) {
    boolean isUnlisted() {
      return round == UNLISTED;
    }
  }

  private void note(Topic document, int number, long round) {
    rows.put(numberKey(document), new Encoder().varint(number).varint(round).toBytes());
  }

  @Nullable Numbered find(Topic document) {
    byte[] row = rows.get(numberKey(document));
    Decoder in = row == null ? null : new Decoder(row);
    return in == null ? null : new Numbered(in.varint(Integer.MAX_VALUE), in.varint());
  }

  /** A member of two spaces could give a document of each the same id. */
  private Encoder numberKey(Topic document) {
    Encoder key = rows.key(Kind.NUMBER);
    return (isOfAllSpaces() ? key.id(space) : key).id(document);
  }

  /**
   * What a document shows now, and its terms.
   *
   * @param old its entry under that number, if it has one
   * @param wasRead false if what it shows was taken from that entry
   */
  record Examined(
      Topic topic,
      int number,
      @Nullable Entry old,
      Shown shown,
      boolean wasRead,
      boolean isUnlisted,
      Set<Term> terms) {}

  /** Brings the entry of one of the present space's documents up to date. */
  void enter(Examined examined) {
    Topic topic = examined.topic;
    Entry old = examined.old;
    Shown shown = examined.shown;
    Set<Term> terms = examined.terms;
    if (shown.hasWaitingEdits()) {
      progress.space.waiting.add(topic);
    } else if (examined.wasRead) {
      progress.space.waiting.remove(topic);
    }
    String name = old == null ? shown.name() : old.name();
    if (name == null || (old != null && old.isErased())) {
      return;
    }
    int number = old == null ? progress.documentCount++ : examined.number;
    long place = old == null ? 0 : old.feedPlace();
    if (old == null || examined.isUnlisted || !old.digest().equals(shown.digest())) {
      place = feed.append(place, new DocumentChange(name, shown.exists(), shown.status()), number);
    }
    if (shown.isTooLarge()) {
      progress.space.passedLimit = Footprint.LIMIT;
    }
    relist(number, old == null ? Set.of() : new HashSet<>(old.terms()), terms);
    boolean keep =
        (isOfAllSpaces() || !schema.declared().isEmpty())
            && shown.json().length() <= MAX_KEPT_JSON_CHARACTERS;
    String json = keep ? shown.json() : "";
    Entry entry =
        new Entry(
            topic,
            name,
            shown.status(),
            shown.hasConflicts(),
            shown.signOff(),
            shown.review(),
            shown.digest(),
            place,
            json,
            terms);
    entries.put(number, entry, old == null);
    if (examined.wasRead) {
      note(topic, number, progress.round);
      onceSaved.compute(number, (same, earlier) -> shown.onceSaved());
    }
  }

  /** Leaves only the name of one of the present space's documents. Returns whether it had more. */
  boolean erase(Topic document) {
    Numbered known = find(document);
    Entry old = known == null ? null : entry(known.number);
    if (known == null || old == null || old.isErased()) {
      return false;
    }
    DocumentChange change = new DocumentChange(old.name(), false, DocumentStatus.SAVED, true);
    Entry erased = old.erased(feed.append(old.feedPlace(), change, known.number));
    relist(known.number, new HashSet<>(old.terms()), new HashSet<>(erased.terms()));
    entries.put(known.number, erased, false);
    return true;
  }

  /** See {@link Tree#renewBranches}. */
  void dropTracesOfKeys() {
    tree.renewBranches();
    commit(true);
  }

  /** From now on an erasure is an entry of the feed. Until then it drops the catalog. */
  void keepFeed() {
    Encoder key = SpaceReader.feedIsReadKey(rows.space);
    if (!keepsFeed && rows.get(key) == null && engine.hasRoom()) {
      rows.put(key, new byte[0]);
      commit(true);
    }
    keepsFeed |= engine.hasRoom();
  }

  /** Whether {@link #enterAsSaved} can spare reading any document. */
  boolean foreseesSaving() {
    return !onceSaved.isEmpty();
  }

  /**
   * Gives the present space's entries the status that they have with all of the log saved. Returns
   * the documents that must be read for that.
   */
  Set<Topic> enterAsSaved() {
    Set<Topic> unknown = new LinkedHashSet<>();
    for (int number : ofPresentSpace().stream().toArray()) {
      Entry old = entry(number);
      OnceSaved now = onceSaved.remove(number);
      if (now == null && old.status() != DocumentStatus.SAVED) {
        unknown.add(old.topic());
      } else if (now != null && now.status() != old.status()) {
        enterWith(number, old, now);
      }
    }
    return unknown;
  }

  private void enterWith(int number, Entry old, OnceSaved now) {
    Set<Term> terms = new LinkedHashSet<>(old.terms());
    if (terms.remove(Schema.termOf(old.status()))) {
      terms.add(Schema.termOf(now.status()));
    }
    boolean exists = terms.stream().anyMatch(term -> term.index() == Schema.NAME);
    long place =
        feed.append(old.feedPlace(), new DocumentChange(old.name(), exists, now.status()), number);
    relist(number, new HashSet<>(old.terms()), terms);
    Entry entry =
        new Entry(
            old.topic(),
            old.name(),
            now.status(),
            old.hasConflicts(),
            old.signOff(),
            old.review(),
            now.digest(),
            place,
            old.json(),
            terms);
    entries.put(number, entry, false);
  }

  /** Has the feed list one of the present space's documents when it is next read. */
  void unlist(Topic document) {
    Numbered known = find(document);
    if (known != null) {
      note(document, known.number, UNLISTED);
    }
  }

  /**
   * Has the feed list a document if a reader saw it differ from its entry. It may be as it was
   * again before the catalog next looks.
   */
  void listIf(Topic document, SpaceReader reader, Predicate<Entry> differs) {
    Numbered known = find(document);
    if (known != null
        && !known.isUnlisted()
        && differs.test(entry(known.number))
        && engine.hasRoom()) {
      unlist(document);
      int position = reader.firstPosition(document); // Unlike ids, many of these take little room.
      if (position == 0) {
        progress.space.documents.add(document);
      } else {
        progress.space.items.set(position);
      }
      progress.round++;
      commit(false);
    }
  }

  /** For a document that the feed gave without its value: a larger heap then lists it again. */
  void leftOut(Entry entry) {
    turnTo(spaceOf(entry));
    unlist(entry.topic());
    progress.space.leftOut.add(entry.topic());
    progress.space.passedLimit = Footprint.LIMIT;
    commit(false);
  }

  /** Keeps the present space's names, and returns those that it had, if any. */
  @Nullable ShownNames swap(ShownNames names) {
    byte[] earlier = rows.get(rows.key(Kind.NAMES).id(space));
    rows.put(rows.key(Kind.NAMES).id(space), names.encode());
    return earlier == null ? null : ShownNames.decode(earlier);
  }

  private void relist(int document, Set<Term> before, Set<Term> after) {
    for (Term term : before) {
      if (!after.contains(term)) {
        list(document, term, false);
      }
    }
    for (Term term : after) {
      if (!before.contains(term)) {
        list(document, term, true);
      }
    }
  }

  private void list(int document, Term term, boolean listed) {
    postings.set(document, term, listed);
    if (existing != null && term.index() == Schema.STATUS) {
      existing.set(document, listed);
    }
  }

  /** Call it before giving out a token, which must not outlive the places that it has passed. */
  void makeDurable() {
    if (!durable && progress.feedEnd > 0) {
      commit(true);
    }
  }

  boolean hasUncommitted() {
    return !Arrays.equals(savedProgress, progress.encode());
  }

  void commit(boolean durably) {
    postings.flush();
    tree.flush();
    savedProgress = progress.encode();
    rows.put(rows.key(Kind.PROGRESS), savedProgress);
    if (!space.equals(rows.space)) {
      rows.put(rows.key(Kind.SPACE).id(space), progress.space.encode(out -> {}));
    }
    rows.commit(durably);
    durable = durably;
  }
}
