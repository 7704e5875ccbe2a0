package org.blindrelay.client.documents.snapshots;

import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.format.SizedCache;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/** The documents that a device has in memory, bounded in bytes but for the one used last. */
public final class DocumentCache {
  private static final long MAX_BYTES = Math.min(64 << 20, Footprint.LIMIT / 2);

  private final DocumentSource.Shared shared;
  private final SizedCache<Address, LoadedDocument> loaded = new SizedCache<>(MAX_BYTES);

  /** The last document that was dropped for its size alone, until the heap has need of its room. */
  private final Map<Address, SoftReference<LoadedDocument>> spare = new HashMap<>();

  public DocumentCache(DocumentSource.Shared shared) {
    this.shared = shared;
  }

  /**
   * Runs an action on the current state of a document. If its local snapshot proves damaged, the
   * action runs again on a replay of the history, so it must have had no effect by then.
   */
  public <T> T with(Address address, Function<LoadedDocument, T> action) {
    try {
      return run(address, action);
    } catch (SnapshotException e) {
      discardSnapshot(address, e);
      return run(address, action);
    }
  }

  /** As {@link #with}, for an action that may spoil the document, which is then not kept. */
  public <T> T withCopy(Address address, Function<LoadedDocument, T> action) {
    return with(
        address,
        document -> {
          forget(address);
          return action.apply(document);
        });
  }

  /** Takes a document one step toward its current state, and returns whether it is there. */
  boolean advance(Address address) {
    try {
      LoadedDocument taken = take(address);
      LoadedDocument document = taken != null ? taken : LoadedDocument.saved(source(address));
      boolean done = document.advance(Upkeep.STEP_WORK);
      loaded.put(address, document, document.bytes());
      return done;
    } catch (SnapshotException e) {
      discardSnapshot(address, e);
      return with(address, replayed -> true);
    } catch (TooLargeException e) {
      return with(address, outline -> true);
    }
  }

  public void discardSnapshot(Address address, SnapshotException problem) {
    forget(address);
    if (problem.getCause() instanceof StoreException diskFailure) {
      throw diskFailure;
    }
    new SnapshotShelf(source(address), SnapshotShelf.Use.LOADING).discard();
    new SnapshotShelf(source(address), SnapshotShelf.Use.OUTLINE).discard();
  }

  public void forget(Address address) {
    loaded.remove(address);
    spare.remove(address);
  }

  public boolean has(Address address) {
    return loaded.get(address) != null;
  }

  public void clear() {
    loaded.clear();
    spare.clear();
  }

  /** An action may make the document grow, by an edit or by reading more of its snapshot. */
  private <T> T run(Address address, Function<LoadedDocument, T> action) {
    LoadedDocument document = current(address);
    loaded.put(address, document, document.bytes());
    T result = action.apply(document);
    if (document.equals(loaded.get(address))) {
      loaded.put(address, document, document.bytes());
    }
    return result;
  }

  private LoadedDocument current(Address address) {
    LoadedDocument refreshed = refreshed(address);
    return refreshed != null ? refreshed : LoadedDocument.current(source(address));
  }

  private @Nullable LoadedDocument refreshed(Address address) {
    LoadedDocument document = take(address);
    try {
      return document == null ? null : document.refresh();
    } catch (TooLargeException e) {
      return null; // It may fit once it is rid of the sections that earlier calls read.
    }
  }

  /** A document is out of the cache while it changes, so a failure leaves nothing half done. */
  private @Nullable LoadedDocument take(Address address) {
    LoadedDocument document = loaded.remove(address);
    SoftReference<LoadedDocument> kept = spare.remove(address);
    document = kept == null ? document : kept.get();
    loaded.trim(
        (other, large) -> {
          spare.clear();
          spare.put(other, new SoftReference<>(large));
        });
    return document == null || document.deservesAnotherTry() ? null : document;
  }

  private DocumentSource source(Address address) {
    return new DocumentSource(shared, address);
  }
}
