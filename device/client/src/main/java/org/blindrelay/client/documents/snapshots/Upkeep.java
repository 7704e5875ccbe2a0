package org.blindrelay.client.documents.snapshots;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.documents.changes.SnapshotHeader;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.blindrelay.merge.SnapshotException;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.reconcile.SnapshotIndex;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * Decides which documents' snapshots need work, and does it in steps short enough to hold the lock
 * for. All of it happens after a sync, and none of it is needed for a right answer.
 */
public final class Upkeep {
  /** How much one step replays, in the units of {@code Replay.work}. */
  static final int STEP_WORK = 20_000;

  private final DocumentSource.Shared shared;
  private final DocumentCache cache;
  private final Signer signer;
  private final Engine engine;
  private final Growth growth;
  private final Set<Address> pending = new LinkedHashSet<>();
  private final Set<Hash> withNewRecords = new LinkedHashSet<>();
  private @Nullable Bookmark bookmark;
  private boolean published;

  public Upkeep(DocumentSource.Shared shared, DocumentCache cache, Signer signer) {
    this.shared = shared;
    this.cache = cache;
    this.signer = signer;
    this.engine = shared.verifiedStore().store().engine();
    this.growth = new Growth(engine);
  }

  public void arrived(Item item) {
    if (item instanceof Bundle bundle) {
      growth.arrived(bundle);
      if (growth.isFull()) {
        pending.addAll(growth.takeGrown(this::hasPublished));
      }
    } else if (item instanceof Statement statement && statement.isCache()) {
      Address document = SnapshotHeader.documentOf(statement);
      if (document != null && !statement.author().equals(signer.publicKey())) {
        pending.add(document);
      }
    } else if (item instanceof Statement
        && !shared.verifiedStore().access(item.space()).rights().removals().isEmpty()) {
      withNewRecords.add(item.space());
    }
  }

  /** Takes up the documents that waited for the device to be up to date, across restarts too. */
  public void takeUpDue() {
    pending.addAll(Address.scan(engine, PrivateRow.DUE));
  }

  public boolean hasWork() {
    return !pending.isEmpty() || growth.hasSamples() || !withNewRecords.isEmpty();
  }

  /** Does some of one document's work, and returns whether any work is left. */
  public boolean step(boolean mayPublish) {
    if (!engine.hasRoom()) {
      return false;
    }
    pending.addAll(growth.takeGrown(this::hasPublished));
    withNewRecords.forEach(this::noticeRemovals);
    withNewRecords.clear();
    if (!pending.isEmpty()) {
      Address document = pending.iterator().next();
      boolean again = false;
      try {
        again = !cache.advance(document) || !tend(document, mayPublish);
      } catch (TooLargeException e) {
        markDone(document); // A device with more memory audits and publishes its snapshots.
      } finally {
        if (!again) {
          pending.remove(document);
        }
      }
    }
    return !pending.isEmpty();
  }

  /** Whether a snapshot was queued for upload since the last call. */
  public boolean takePublished() {
    boolean was = published;
    published = false;
    return was;
  }

  public void forget(Hash space) {
    pending.removeIf(document -> document.space().equals(space));
    withNewRecords.remove(space);
    growth.forget(space);
    bookmark = null;
  }

  public void reload() {
    bookmark = null;
  }

  /** Notes that a document may need a new published snapshot. */
  public static void markDue(Engine engine, Address document) {
    engine.write(Batch.recomputable().put(PRIVATE, document.key(PrivateRow.DUE), new byte[0]));
  }

  private void markDone(Address document) {
    engine.write(Batch.recomputable().delete(PRIVATE, document.key(PrivateRow.DUE)));
  }

  /**
   * A removal or an admission outdates every published snapshot in its space, and some local ones.
   */
  private void noticeRemovals(Hash space) {
    byte[] key = PrivateRow.ACCESS_VERSION.key(space);
    byte[] version = shared.keyring().accessVersion(space);
    if (!Arrays.equals(version, engine.get(PRIVATE, key))) {
      growth.sampled(space).stream()
          .filter(document -> SnapshotShelf.exists(engine, document))
          .forEach(pending::add);
      engine.write(Batch.recomputable().put(PRIVATE, key, version));
    }
  }

  /** Audits and publishes, and returns false if that takes another step. */
  private boolean tend(Address document, boolean mayPublish) {
    if (shared.following().coverage().isJoining(document.space())
        || new DocumentSource(shared, document).listed() != null) {
      markDue(engine, document); // An audit and a snapshot go by the log.
      return true;
    }
    if (cache.with(document, loaded -> loaded.merged().isOutline())) {
      markDone(document);
      return true;
    }
    int changeCount = cache.with(document, loaded -> loaded.merged().changeCount());
    PublishedSnapshots snapshots =
        new PublishedSnapshots(new DocumentSource(shared, document), bookmark);
    bookmark = null;
    // Uploading a snapshot would take along unacked items that it needs, out of their order.
    boolean canPublish =
        mayPublish
            && shared.outbox().unsentItems() == 0
            && !cache.with(document, loaded -> loaded.replay().hasUnfinishedEdit());
    boolean wanted;
    try {
      wanted = !snapshots.audit() || snapshots.isBehind(changeCount);
      if (canPublish && snapshots.isBehind(changeCount)) {
        ChangeContext context = writeContext(document);
        published |= context != null && snapshots.publish(context, signer);
      }
    } catch (SnapshotException e) {
      snapshots.discardKept();
      wanted = true;
      canPublish = false;
    }
    if (snapshots.isPaused() || (wanted && !canPublish)) {
      markDue(engine, document);
    } else {
      markDone(document);
    }
    bookmark = snapshots.bookmark();
    return !snapshots.isPaused();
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
        .verifiedStore()
        .store()
        .space(document.space())
        .positions(SnapshotIndex.topicOf(document.topic()), 0, 1)
        .isEmpty();
  }
}
