package org.blindrelay.client.documents;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * Decides which documents' snapshots need work, and does it one document at a time. All of it
 * happens after a sync, and none of it is needed for a right answer.
 */
final class Upkeep {
  private final DocumentSource.Shared shared;
  private final DocumentCache cache;
  private final Signer signer;
  private final Engine engine;
  private final Growth growth;
  private final Set<Address> pending = new LinkedHashSet<>();

  Upkeep(DocumentSource.Shared shared, DocumentCache cache, Signer signer) {
    this.shared = shared;
    this.cache = cache;
    this.signer = signer;
    this.engine = shared.holdings().store().engine();
    this.growth = new Growth(engine);
  }

  void arrived(Item item) {
    if (item instanceof Bundle bundle) {
      growth.arrived(bundle);
    } else if (item instanceof Statement statement && statement.isCache()) {
      Address document = SnapshotHeader.documentOf(statement);
      if (document != null && !statement.author().equals(signer.publicKey())) {
        pending.add(document);
      }
    }
  }

  /** Brings one document's local snapshot up to date and audits its published ones. */
  boolean step() {
    if (!engine.hasRoom()) {
      return false;
    }
    pending.addAll(growth.takeGrown(this::hasPublished));
    Iterator<Address> documents = pending.iterator();
    if (documents.hasNext()) {
      Address document = documents.next();
      documents.remove();
      if (needsSnapshot(document)) {
        markDue(engine, document);
      }
    }
    return !pending.isEmpty();
  }

  /** The documents that were found to need a new published snapshot, now or before a restart. */
  List<Address> due() {
    return Rows.DUE.documents(engine);
  }

  boolean hasWork(boolean mayPublish) {
    return !pending.isEmpty() || growth.hasSamples() || (mayPublish && !due().isEmpty());
  }

  /** Notes that a document may need a new published snapshot. */
  static void markDue(Engine engine, Address document) {
    engine.write(Batch.recomputable().put(PRIVATE, dueKey(document), new byte[0]));
  }

  /** Publishes a snapshot if one is still needed and this device may. Returns whether it did. */
  boolean publish(Address document) {
    // Uploading a snapshot would take along unacked items that it needs, out of their order.
    if (!engine.hasRoom() || shared.outbox().unackedItems() > 0) {
      return false;
    }
    engine.write(Batch.recomputable().delete(PRIVATE, dueKey(document)));
    ChangeContext context = needsSnapshot(document) ? writeContext(document) : null;
    PublishedSnapshots published = published(document);
    return context != null && orAfresh(published, () -> published.publish(context, signer));
  }

  void forget(Hash space) {
    pending.removeIf(document -> document.space().equals(space));
    growth.forget(space);
  }

  private boolean needsSnapshot(Address document) {
    int changeCount = cache.with(document, loaded -> loaded.merged().changeCount());
    PublishedSnapshots published = published(document);
    return !orAfresh(published, published::audit) || published.isBehind(changeCount);
  }

  private static boolean orAfresh(PublishedSnapshots published, Supplier<Boolean> work) {
    try {
      return work.get();
    } catch (SnapshotException e) {
      published.discardKept();
      return work.get();
    }
  }

  private @Nullable ChangeContext writeContext(Address document) {
    try {
      return shared.keyring().writeContext(document.space());
    } catch (StoreException e) {
      throw e;
    } catch (BlindrelayException mayNotWrite) {
      return null;
    }
  }

  private boolean hasPublished(Address document) {
    return !shared
        .holdings()
        .store()
        .space(document.space())
        .positions(SnapshotIndex.topicOf(document.topic()), 0, 1)
        .isEmpty();
  }

  private PublishedSnapshots published(Address document) {
    return new PublishedSnapshots(new DocumentSource(shared, document));
  }

  private static byte[] dueKey(Address document) {
    return Rows.DUE.key(document).toBytes();
  }
}
