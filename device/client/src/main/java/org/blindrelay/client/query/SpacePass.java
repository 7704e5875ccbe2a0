package org.blindrelay.client.query;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.documents.SpaceReader.Reading;
import org.blindrelay.client.documents.SpaceReader.Shown;
import org.blindrelay.client.documents.changes.LogView;
import org.blindrelay.client.query.Catalog.Examined;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.snapshot.Snapshot;
import org.jspecify.annotations.Nullable;

/** Brings a catalog's entries of one space up to date, step by step. */
final class SpacePass {
  /** Bounds how long a step holds the lock. A bundle costs as much as a document. */
  static final int STEP_DOCUMENTS = 512;

  /** Bounds a step's memory, of which a byte of JSON usually takes 30, and at worst 400. */
  private static final long STEP_BYTES = Math.min(1 << 20, Footprint.LIMIT / 256);

  private static final int FILTER_BITS = 1 << 20;

  final Hash space;
  private final DocumentHost host;
  private final Catalog catalog;
  private final SpaceWrites writes;
  private final SpaceProgress progress;

  /** What every document of the space is listed under. */
  private List<Term> spaceTerms = List.of();

  private @Nullable BitSet entries;

  /**
   * In the first pass over a space: a filter of the documents met, which spares looking them up.
   */
  private @Nullable BitSet met;

  /** That of the present view. It remembers what holds for all documents under that. */
  private SpaceReader reader;

  private long observedAt;
  private long mostLeft;

  SpacePass(DocumentHost host, Catalog catalog, SpaceWrites writes, Hash space) {
    this.host = host;
    this.catalog = catalog;
    this.writes = writes;
    this.space = space;
    reader = new SpaceReader(host.documents(), space);
    catalog.turnTo(space);
    progress = catalog.progress.space;
    met = progress.indexes.equals(Hash.ZERO) ? new BitSet() : null;
  }

  boolean isDone() {
    return progress.isDone();
  }

  /** Does a bounded amount of work, and returns how many documents that was worth. */
  int step() {
    // A view costs as much as the space's outbox is long, so it is not taken for each step.
    if (writes.changedSince(space, observedAt) || !progress.indexes.equals(termsDigest())) {
      observe();
    }
    // Without the first key no document can be named. Its arrival brings every item up again.
    if (progress.view.lackedKeys().contains(space)) {
      progress.items.clear();
      progress.documents.clear();
      progress.outdated = 0;
    }
    if (progress.isDone()) {
      return 0;
    }
    mostLeft = Math.max(mostLeft, workLeft());
    int done = work();
    if (!reader.damaged().equals(progress.view.damaged())) {
      observe();
    }
    return done;
  }

  int percentDone() {
    return (int) (100 * Math.max(mostLeft - workLeft(), 0) / Math.max(mostLeft, 1));
  }

  /** A bundle is taken to hold a step's worth of documents. */
  long workLeft() {
    return (long) STEP_DOCUMENTS * progress.items.cardinality()
        + progress.documents.size()
        + progress.outdated;
  }

  private void observe() {
    reader = new SpaceReader(host.documents(), space);
    LogView now = reader.view();
    if (catalog.isOfAllSpaces()) {
      spaceTerms = Schema.termsOfSpace(space, host.describe(space));
    }
    observedAt = writes.watch(space);
    boolean isNew = progress.indexes.equals(Hash.ZERO);
    Set<Topic> documents = reader.changedOutsideLog(progress.view, now);
    if (catalog.foreseesSaving() && endsJoining(now)) {
      // A whole history has proved saved at once, and would otherwise be read a second time.
      documents.addAll(catalog.enterAsSaved());
      progress.lackingFiles.andNot(progress.view.unsaved());
      progress.view = progress.view.withUnsaved(new BitSet());
    }
    BitSet items = now.changedSince(progress.view);
    BitSet lackingFiles = reader.lackingFiles(now);
    LogView.addDifference(items, lackingFiles, progress.lackingFiles);
    if (progress.passedLimit != 0 && progress.passedLimit < Footprint.LIMIT) {
      BitSet large = catalog.tooLarge();
      large.and(catalog.ofPresentSpace());
      large.stream().forEach(document -> documents.add(catalog.entry(document).topic()));
      documents.addAll(progress.leftOut);
      progress.leftOut.clear();
      progress.passedLimit = 0;
    }
    if (catalog.isOfAllSpaces()) {
      findRenamed(now, documents);
    } else if (!progress.isDone()) {
      // Callers may have read under the last view what no entry has taken up.
      BitSet turned = now.held().get(0, progress.view.end() + 1);
      turned.xor(progress.view.held());
      progress.news.or(turned);
    }
    items.or(progress.news);
    if (progress.mergeVersion != Snapshot.VERSION || !progress.knowsWhatWaits) {
      items.set(1, now.end() + 1);
      documents.addAll(reader.changedOutsideLog(LogView.empty(), now));
      progress.mergeVersion = Snapshot.VERSION;
      progress.knowsWhatWaits = true;
    }
    if (!isNew && !termsDigest().equals(progress.indexes)) {
      progress.outdated = catalog.progress.documentCount;
      entries = null;
      catalog.progress.round++;
    }
    if (!items.isEmpty() || !documents.isEmpty()) {
      progress.items.or(items);
      progress.documents.addAll(documents);
      catalog.progress.round++;
    }
    progress.view = now;
    progress.lackingFiles = lackingFiles;
    progress.indexes = termsDigest();
  }

  private boolean endsJoining(LogView now) {
    return progress.view.unsaved().cardinality() > 2 * now.unsaved().cardinality()
        && !host.following().coverage().isJoining(space);
  }

  /** Finds the documents whose space or authors have other names than the feed has given. */
  private void findRenamed(LogView now, Set<Topic> documents) {
    String name = host.describe(space);
    int records = host.verifiedStore().access(space).records().size();
    Hash grounds = new Encoder().string(name).varint(records).ids(now.lackedKeys()).hash();
    if (grounds.equals(progress.names)) {
      return;
    }
    progress.names = grounds;
    ShownNames names = ShownNames.of(name, reader.everGranted());
    ShownNames earlier = catalog.swap(names);
    if (progress.indexes.equals(Hash.ZERO)) {
      return;
    }
    Set<PublicKey> authors =
        earlier == null || !earlier.space().equals(name)
            ? names.devices().keySet()
            : earlier.renamedIn(names);
    if (!authors.isEmpty()) {
      progress.news.or(reader.bundlesBy(authors));
      Set<Topic> others = reader.outsideLogBy(authors, now);
      others.forEach(catalog::unlist);
      documents.addAll(others);
    }
  }

  private Hash termsDigest() {
    Hash digest = catalog.schema().digest();
    for (Term term : spaceTerms) {
      digest = new Encoder().id(digest).bytes(term.value().array).hash();
    }
    return digest;
  }

  /** Only this thread touches the store. Other cores merge, and find the terms. */
  private int work() {
    Set<Topic> seen = new HashSet<>();
    SharedWork<Examined> examined = new SharedWork<>();
    int size = 0;
    int done = 0;
    for (; done < STEP_DOCUMENTS && size < STEP_BYTES && !progress.isDone(); done++) {
      if (!progress.news.isEmpty()) {
        int position = progress.news.nextSetBit(0);
        List<Topic> documents = reader.documentsAt(position);
        documents.forEach(catalog::unlist);
        done += documents.size();
        progress.news.clear(position);
      } else if (!progress.documents.isEmpty()) {
        Topic document = progress.documents.iterator().next();
        size += seen.add(document) ? examine(document, examined) : 0;
        progress.documents.remove(document);
      } else if (!progress.items.isEmpty()) {
        int position = progress.items.nextSetBit(0);
        progress.documents.addAll(reader.documentsAt(position));
        progress.items.clear(position);
      } else {
        size += renewTerms(seen, examined);
      }
    }
    examined.results().forEach(catalog::enter);
    return size < STEP_BYTES ? done : STEP_DOCUMENTS;
  }

  /** Takes up the last of the outdated entries, and returns about how large it is. */
  private int renewTerms(Set<Topic> seen, SharedWork<Examined> examined) {
    if (entries == null) {
      entries = catalog.ofPresentSpace();
    }
    int number = entries.previousSetBit(progress.outdated - 1);
    progress.outdated = Math.max(number, 0);
    Entry old = number < 0 ? null : catalog.entry(number);
    if (old == null || !seen.add(old.topic())) {
      return 0;
    } else if (old.json().isEmpty()) {
      return examine(old.topic(), examined);
    }
    examined.add(() -> withTerms(old.topic(), number, old, old.shown(), false, false));
    return old.json().length();
  }

  /** Reads a document unless that was done in this round, and returns about how large it is. */
  private int examine(Topic topic, SharedWork<Examined> examined) {
    Catalog.Numbered known = isSurelyNew(topic) ? null : catalog.find(topic);
    if (known != null && known.round() == catalog.progress.round) {
      return 0;
    }
    int number = known == null ? -1 : known.number();
    Entry old = known == null ? null : catalog.entry(number);
    Reading reading = reader.read(topic, progress.view);
    boolean isUnlisted = known != null && known.isUnlisted();
    examined.add(() -> withTerms(topic, number, old, reading.shown().get(), true, isUnlisted));
    return reading.size();
  }

  private boolean isSurelyNew(Topic document) {
    int bit = document.hashCode() & (FILTER_BITS - 1);
    if (met == null || met.get(bit)) {
      return false;
    }
    met.set(bit);
    return true;
  }

  private Examined withTerms(
      Topic topic,
      int number,
      @Nullable Entry old,
      Shown whole,
      boolean wasRead,
      boolean isUnlisted) {
    Shown shown = whole;
    Set<Term> terms;
    try {
      terms = catalog.schema().terms(shown);
    } catch (TooLargeException e) {
      shown = whole.tooLarge();
      terms = catalog.schema().terms(shown);
    }
    terms.addAll(spaceTerms);
    return new Examined(topic, number, old, shown, wasRead, isUnlisted, terms);
  }
}
