package org.blindrelay.client.documents.snapshots;

import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.Replay;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Cursor;
import org.blindrelay.store.SpaceStore;

/**
 * Which of a document's bundles a paused replay has yet to add, by their positions in the log.
 * Working that out lists all of them, so doing it at every step would be quadratic. It is kept only
 * in memory, and once it does not fit, it is worked out again.
 */
final class Bookmark {
  /** In order. It may include some that are left out. */
  final Deque<Long> rest;

  final Set<Long> leftOut;
  private final Address document;
  private final Hash purpose;
  private final Cursor end;
  private final long bundleCount;
  private final List<Hash> frontier;

  /** {@code purpose} is the audited snapshot, or {@link Hash#ZERO} if one is being made. */
  Bookmark(
      DocumentSource source, Hash purpose, Replay replay, Deque<Long> rest, Set<Long> leftOut) {
    this.rest = rest;
    this.leftOut = leftOut;
    this.document = source.address;
    this.purpose = purpose;
    this.end = source.store().end();
    this.bundleCount = replay.bundleCount();
    this.frontier = replay.frontier();
  }

  /** Whether the same replay can go on from here. */
  boolean fits(DocumentSource source, Hash wanted, Replay replay) {
    return document.equals(source.address)
        && purpose.equals(wanted)
        && bundleCount == replay.bundleCount()
        && frontier.equals(replay.frontier())
        && source.store().passes(end);
  }

  /** Takes in later arrivals. A stored snapshot covers none of them. Call it once. */
  void catchUp(SpaceStore store) {
    List<Long> later = store.positions(document.topic(), end.position(), Integer.MAX_VALUE);
    (purpose.equals(Hash.ZERO) ? rest : leftOut).addAll(later);
  }
}
