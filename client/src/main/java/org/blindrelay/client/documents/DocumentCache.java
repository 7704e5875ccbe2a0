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

  void discardSnapshot(Address address, SnapshotException problem) {
    loaded.remove(address);
    if (problem.getCause() instanceof StoreException diskFailure) {
      throw diskFailure;
    }
    new SnapshotShelf(new DocumentSource(shared, address), SnapshotShelf.Use.LOADING).discard();
  }

  void clear() {
    loaded.clear();
  }

  private LoadedDocument current(Address address) {
    // Out of the cache while it changes, so that a failure leaves nothing half done behind.
    LoadedDocument document = loaded.remove(address);
    if (document == null) {
      document = new LoadedDocument(new DocumentSource(shared, address));
    }
    document.refresh();
    loaded.put(address, document, document.bytes());
    return document;
  }
}
