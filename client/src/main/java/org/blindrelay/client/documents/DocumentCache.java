package org.blindrelay.client.documents;

import java.util.function.Function;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.store.StoreException;

/** The documents that a device has in memory, bounded in bytes. */
final class DocumentCache {
  private static final long MAX_BYTES = 32 << 20;

  private final DocumentSource.Shared shared;
  private final SizedCache<Address, LoadedDocument> loaded = new SizedCache<>(MAX_BYTES);

  DocumentCache(DocumentSource.Shared shared) {
    this.shared = shared;
  }

  /**
   * Runs an action on the current state of a document. If its local snapshot proves damaged, the
   * action runs again on a replay of the history, so it must have had no effect by then.
   */
  <T> T with(Address address, Function<LoadedDocument, T> action) {
    try {
      return action.apply(current(address));
    } catch (SnapshotException e) {
      discardSnapshot(address, e);
      return action.apply(current(address));
    }
  }

  /** Takes a document one step toward its current state, and returns whether it is there. */
  boolean advance(Address address) {
    try {
      LoadedDocument document = take(address);
      boolean done = document.advance(Upkeep.STEP_WORK);
      loaded.put(address, document, document.bytes());
      return done;
    } catch (SnapshotException e) {
      discardSnapshot(address, e);
      return with(address, replayed -> true);
    }
  }

  void discardSnapshot(Address address, SnapshotException problem) {
    loaded.remove(address);
    if (problem.getCause() instanceof StoreException diskFailure) {
      throw diskFailure;
    }
    new SnapshotShelf(new DocumentSource(shared, address), SnapshotShelf.Use.LOADING).discard();
  }

  boolean has(Address address) {
    return loaded.get(address) != null;
  }

  void clear() {
    loaded.clear();
  }

  private LoadedDocument current(Address address) {
    LoadedDocument document = take(address);
    document.refresh();
    loaded.put(address, document, document.bytes());
    return document;
  }

  /** A document is out of the cache while it changes, so a failure leaves nothing half done. */
  private LoadedDocument take(Address address) {
    LoadedDocument document = loaded.remove(address);
    return document != null ? document : new LoadedDocument(new DocumentSource(shared, address));
  }
}
