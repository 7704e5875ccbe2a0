package org.blindrelay.client.query;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.documents.changes.LogView;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.SizedCache;
import org.blindrelay.format.Topic;
import org.blindrelay.store.Engine;
import org.jspecify.annotations.Nullable;

/** Keeps one catalog right, by a {@link SpacePass} over each space that may have changed. */
final class Indexer {
  /** A step's rows lie all over the file, so an fsync for each would rewrite most of it. */
  private static final int DOCUMENTS_PER_SYNC = 8192;

  /** More than one space can have, so that starting on the next one always counts as a gain. */
  private static final long WORK_OF_A_SPACE = 1L << 41;

  final Catalog catalog;
  private final DocumentHost host;
  private final Hash scope;
  private final SpaceWrites writes;
  private final NavigableSet<Hash> due = new TreeSet<>();

  /** In a catalog of all spaces, the warnings of each that has any. */
  private final Map<Hash, List<String>> warnings = new HashMap<>();

  private @Nullable SpacePass pass;

  /** The bundles that were held or admitted between a view of the catalog and an access version. */
  private record Turned(LogView view, Bytes version, BitSet positions) {}

  private @Nullable Turned turned;
  private long listedAt;
  private int unsyncedDocuments;
  private int stepsPerHold = 1;

  /** How many spaces the present catching up has finished. */
  private int spacesDone;

  Indexer(DocumentHost host, Hash scope, SpaceWrites writes, SizedCache<Tree.PageId, Page> pages) {
    this.host = host;
    this.scope = scope;
    this.writes = writes;
    CatalogErasure.runIfDue(host.verifiedStore(), scope, host.random());
    catalog = new Catalog(engine(), scope, pages, host.random());
  }

  /**
   * Works for one hold of the lock, and returns whether the catalog is then right. That is one
   * step, unless others add more between two holds than a step does. Holds then get longer until
   * each gains on them.
   */
  boolean advance() {
    long before = isDone() ? Long.MAX_VALUE : workLeft();
    findDue();
    for (int taken = 1; !step(); taken++) {
      if (workLeft() < before) {
        return false;
      } else if (taken == stepsPerHold) {
        stepsPerHold = Math.min(2 * stepsPerHold, Integer.MAX_VALUE / 2);
        return false;
      }
    }
    stepsPerHold = 1;
    spacesDone = 0;
    unsyncedDocuments = 0;
    return true;
  }

  /** In a catalog of one space: whether other edits are held now than it knows. */
  boolean isHeldOtherwise(Topic document) {
    SpaceReader reader = new SpaceReader(host.documents(), scope);
    LogView view = catalog.view();
    Bytes version = new Bytes(reader.accessVersion());
    if (turned == null || !turned.version.equals(version) || !turned.view.equals(view)) {
      BitSet positions = reader.held().get(0, view.end() + 1);
      positions.xor(view.held());
      turned = new Turned(view, version, positions);
    }
    return reader.isAmong(document, turned.positions);
  }

  /** See {@link Catalog#listIf}. */
  void listIf(Topic document, Predicate<Entry> differs) {
    catalog.listIf(document, new SpaceReader(host.documents(), scope), differs);
  }

  private void findDue() {
    Schema earlier = catalog.schema();
    catalog.reloadSchema();
    if (!catalog.isOfAllSpaces()) {
      due.add(scope);
    } else if (writes.allChangedSince(listedAt) || !earlier.equals(catalog.schema())) {
      host.spaces().list().forEach(space -> due.add(space.id()));
      host.verifiedStore().store().spaces().forEach(writes::watch); // A key may list any other.
      listedAt = writes.now();
    } else {
      // Examining one space's new records can rename another.
      for (List<Hash> written = writes.writtenSince(listedAt);
          !written.isEmpty();
          written = writes.writtenSince(listedAt)) {
        listedAt = writes.now();
        written.stream().filter(host.spaces()::isListed).forEach(due::add);
      }
    }
    if (pass != null) {
      due.remove(pass.space);
    }
  }

  /** Does a bounded amount of work, and returns whether the catalog is then right. */
  private boolean step() {
    if (isDone()) {
      return true;
    }
    SpacePass present =
        pass != null ? pass : new SpacePass(host, catalog, writes, requireNonNull(due.pollFirst()));
    int documents = present.step();
    unsyncedDocuments += documents;
    pass = present.isDone() ? null : present;
    if (documents > 0
        && !isDone()
        && unsyncedDocuments >= SpacePass.STEP_DOCUMENTS
        && !engine().hasRoom()) {
      throw new BlindrelayException(
          "the disk is too full to index the latest changes; free some space and ask again");
    }
    if (catalog.hasUncommitted()) {
      boolean durably = !isDone() && unsyncedDocuments >= DOCUMENTS_PER_SYNC;
      catalog.commit(durably);
      unsyncedDocuments = durably ? 0 : unsyncedDocuments;
    }
    if (pass == null) {
      finish(present.space);
    }
    return isDone();
  }

  private void finish(Hash space) {
    spacesDone++;
    if (catalog.isOfAllSpaces()) {
      SpaceReader reader = new SpaceReader(host.documents(), space);
      List<String> own = HiddenEdits.missing(catalog, reader);
      own.addAll(HiddenEdits.held(catalog, reader));
      own.replaceAll(warning -> "in " + host.describe(space) + ": " + warning);
      warnings.compute(space, (same, earlier) -> own.isEmpty() ? null : own);
    }
  }

  private boolean isDone() {
    return pass == null && due.isEmpty();
  }

  private long workLeft() {
    return WORK_OF_A_SPACE * due.size() + (pass == null ? 0 : pass.workLeft());
  }

  /** How much of the present catching up is done. */
  int percentDone() {
    return pass == null
        ? 100 * spacesDone / Math.max(spacesDone + due.size(), 1)
        : (100 * spacesDone + pass.percentDone()) / (spacesDone + 1 + due.size());
  }

  /** The warnings of each of all the spaces, in order. */
  List<String> warnings() {
    return warnings.values().stream().flatMap(List::stream).sorted().collect(toList());
  }

  private Engine engine() {
    return host.verifiedStore().store().engine();
  }
}
