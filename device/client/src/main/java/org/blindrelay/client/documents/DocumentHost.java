package org.blindrelay.client.documents;

import java.util.function.Consumer;
import org.blindrelay.client.auth.Keyring;
import org.blindrelay.client.auth.Spaces;
import org.blindrelay.store.Batch;
import org.blindrelay.sync.SyncHost;

/** What queries, imports and exports need from their device, beside what a sync needs. */
public interface DocumentHost extends SyncHost {
  Documents documents();

  Keyring keyring();

  /** Use the result only inside a transaction. */
  Spaces spaces();

  /** Runs one transaction that returns nothing. */
  void run(Runnable work);

  /** Runs the observer, under the lock, at every write to the store, durable or not. */
  void observeWrites(Consumer<Batch> observer);

  void observeReads(ReadObserver observer);
}
