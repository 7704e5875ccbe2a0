package org.blindrelay.client.maintenance;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.Chunks;
import org.blindrelay.access.ErasureIndex;
import org.blindrelay.client.auth.AuthContext;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.client.documents.BacklogSalvage;
import org.blindrelay.client.documents.Documents;
import org.blindrelay.client.legacy.StrandedFiles;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verified;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.PartUses;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.state.Coverage;
import org.blindrelay.sync.state.Heads;
import org.blindrelay.sync.state.PrivateRow;
import org.blindrelay.sync.state.Saved;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a space's documents from a device that stays its member. Its access records and keys
 * remain. Nothing goes while any of the space's work awaits the cluster.
 *
 * <p>After a crash at any point the space is whole, or is unfollowed and lacks only what a sync
 * would fetch: its cursors go in the same write as its items.
 */
public final class SpaceEviction {
  private static final int PAGE_ENTRIES = 1024;

  /** Deleting overwrites, so a step needs as much room as it frees: about 8 MB. */
  private static final int PARTS_PER_STEP = 128;

  private final AuthContext auth;
  private final Documents documents;
  private final Engine engine;
  private final Coverage coverage;
  private final Hash space;
  private int partsDropped;

  public SpaceEviction(AuthContext auth, Documents documents, Hash space) {
    this.auth = auth;
    this.documents = documents;
    this.engine = auth.engine;
    this.coverage = auth.coverage;
    this.space = space;
  }

  public void run() {
    SpaceState state = auth.spaces.current(space);
    if (state == null || state.role() == null) {
      throw new BlindrelayException(
          "This device is no member of that space, and could not fetch it again. 'space erase'"
              + " deletes it for good.");
    } else if (documents.unsealedChanges(space) > 0
        || awaitsCluster()
        || auth.verifiedStore.isAccessDamaged(space)) {
      throw new BlindrelayException(
          state.label()
              + " holds work that no complete sync has covered, so nothing was deleted. Sync with"
              + " the cluster first. To download no more of it, unfollow it before that.");
    } else if (auth.outbox.saved().mayHoldLastCopies()) {
      throw new BlindrelayException(
          "The cluster was restored, so saved work in "
              + state.label()
              + " may exist only here, and nothing was deleted. Sync until you are up to date.");
    } else if (auth.outbox.saved().unsavedBesideLog(space).items() > 0
        || auth.outbox.saved().hasStaleDocuments(space)) {
      throw new BlindrelayException(
          state.label()
              + " holds work that the host has lost, or may have, so nothing was deleted. Sync first. If that does not help, follow it, and sync its whole history.");
    } else if (BacklogSalvage.keepsFiles(engine, space)
        || !StrandedFiles.in(documents.shared, space, auth.identity.id()).isEmpty()) {
      throw new BlindrelayException(
          state.label() + " holds files that a salvage has kept. Salvage again to attach them.");
    }
    auth.keyring.setFollowed(space, false);
    coverage.outdateRunningSyncs();
    Hash own = documents.lastOwnBundle(space);
    if (own != null && coverage.freedOwnBundle(stored()) == null) {
      coverage.putFreedOwnBundle(space, own);
    }
    rememberHeads(own);
    dropAttachments();
    documents.dropCachesInSteps(space);
    keepOnlyAccessRecords(state);
    auth.verifiedStore.store().sweep();
    engine.shrink();
  }

  /** No sync reads the bundles of a space that is not followed, so there a sync's acks will do. */
  private boolean awaitsCluster() {
    Saved saved = auth.outbox.saved();
    return coverage.isFollowed(space) ? saved.awaitsCluster(space) : saved.awaitsWholeSync(space);
  }

  /** The device's own last bundle is always among them, since it has that one's receipts. */
  private void rememberHeads(@Nullable Hash own) {
    Set<Hash> heads = Heads.ofAttachments(auth.verifiedStore, auth.outbox, space);
    heads.addAll(Heads.of(auth.verifiedStore, space, coverage.freedHeads(space)));
    heads.addAll(auth.following.ahead().heads(space));
    if (own != null) {
      heads.remove(own);
      heads.add(own);
    }
    coverage.putFreedHeads(space, new ArrayList<>(heads));
  }

  private SpaceStore stored() {
    return auth.verifiedStore.store().space(space);
  }

  /** They are most of the bytes, and go in small steps, which a nearly full disk has room for. */
  private void dropAttachments() {
    auth.outbox.cache().evictAll(space);
    for (long after = 0; after < stored().end().position(); after += PAGE_ENTRIES) {
      for (LogEntry entry : stored().log(after, PAGE_ENTRIES)) {
        if (entry.partCount() > 0
            && auth.verifiedStore.item(space, entry.position()) instanceof Bundle bundle) {
          Chunks.of(auth.verifiedStore.reachableParts(bundle), PARTS_PER_STEP)
              .forEach(parts -> drop(bundle, parts));
        }
      }
    }
    engine.sync();
  }

  private void drop(Bundle bundle, List<Hash> parts) {
    engine.write(coverage.putBare(new Batch(), new Coverage.Bare(space, bundle.id())));
    parts.forEach(new PartUses(auth.verifiedStore.store(), space)::drop);
    partsDropped += parts.size();
    if (partsDropped >= PARTS_PER_STEP) {
      engine.sync();
      partsDropped = 0;
    }
  }

  private void keepOnlyAccessRecords(SpaceState state) {
    int damageBefore = auth.verifiedStore.store().damageCount();
    List<Verified> records = new ArrayList<>();
    List<Part> sheets = new ArrayList<>();
    for (long position : stored().positions(Topic.ACCESS, 0, Integer.MAX_VALUE)) {
      Item record = auth.verifiedStore.item(space, position);
      if (record != null) {
        records.add(auth.verifiedStore.verifier().verify(record));
        for (Hash id : auth.verifiedStore.reachableParts(record)) {
          byte[] sheet = stored().part(id);
          if (sheet != null) {
            sheets.add(Part.decode(sheet));
          }
        }
      }
    }
    if (auth.verifiedStore.store().damageCount() > damageBefore) {
      throw new BlindrelayException(
          "An access record of " + state.label() + " could not be read. Sync, and free it again.");
    }
    ErasureIndex erasures = auth.verifiedStore.access(space).erasures();
    Set<Hash> inRows = new HashSet<>(erasures.records());
    inRows.removeIf(id -> !erasures.hasRows(id));
    auth.outbox.erase(space);
    Batch batch =
        new Batch().put(PRIVATE, PrivateRow.SPACE_STATE.key(space), state.unexamined().encode());
    documents.forget(space, PrivateRow.Event.SPACE_FREED, batch);
    auth.verifiedStore.store().forget(space, batch);
    sheets.forEach(stored()::addPart);
    for (Verified record : records) {
      Batch rows = new Batch();
      if (inRows.contains(record.item().id())) {
        auth.verifiedStore.eraser().withRows(record.item(), rows);
      }
      stored().add(record, rows);
    }
    auth.outbox.saved().vouchForAll(space);
    auth.reload();
  }
}
