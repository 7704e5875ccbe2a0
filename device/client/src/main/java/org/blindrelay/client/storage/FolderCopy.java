package org.blindrelay.client.storage;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a device runs from a copy of its folder, as after a restore. It may then have made
 * changes that it no longer holds, until it has read their space from every replica. The store
 * names the folder in which it began, so a copy shows with no write. Needs the lock.
 */
public final class FolderCopy {
  private final Engine engine;
  private final Set<Hash> readSinceOpening = new HashSet<>();
  private @Nullable Hash folder;
  private boolean isCopy;
  private volatile @Nullable Instant openedAt;

  public FolderCopy(Engine engine) {
    this.engine = engine;
  }

  /** Takes a name that no copy of the folder has. */
  public void runsIn(Hash present) {
    byte[] first = engine.getUnlessDamaged(PRIVATE, PrivateRow.FIRST_FOLDER.key());
    folder = present;
    isCopy = first != null && !Arrays.equals(first, present.toBytes());
  }

  /** For a copy that the store cannot tell. */
  public void runsInCopy() {
    isCopy = true;
  }

  /** Makes every folder of this store a copy, the first one too. */
  static void noteRollback(Engine engine) {
    engine.write(new Batch().put(PRIVATE, PrivateRow.FIRST_FOLDER.key(), Hash.ZERO.toBytes()));
  }

  /** Lets later copies show. */
  public void noteFirstFolder() {
    byte[] key = PrivateRow.FIRST_FOLDER.key();
    if (folder != null && engine.getUnlessDamaged(PRIVATE, key) == null) {
      engine.write(new Batch().put(PRIVATE, key, (isCopy ? Hash.ZERO : folder).toBytes()));
    }
  }

  public boolean isCopy() {
    return isCopy;
  }

  public @Nullable Hash name() {
    return folder;
  }

  /**
   * A name for this folder, if it is a copy that has not caught up in the space. Erasing the space
   * drops the device's own changes as a restore does, so each erasure makes it another copy there.
   */
  public @Nullable Hash ifBehindIn(Hash space) {
    byte[] erasure = engine.getUnlessDamaged(PRIVATE, PrivateRow.ERASED.key(space));
    if ((!isCopy && erasure == null) || folder == null) {
      return null;
    }
    Hash name = erasure == null ? folder : new Encoder().id(folder).raw(erasure).hash();
    byte[] last = engine.getUnlessDamaged(PRIVATE, PrivateRow.CAUGHT_UP_COPY.key(space));
    return Arrays.equals(last, name.toBytes()) ? null : name;
  }

  /** Whether it has all that another of the device's folders saved before this one was opened. */
  public boolean hasReadSinceOpening(Hash space) {
    return readSinceOpening.contains(space);
  }

  public void openedAt(Instant time) {
    openedAt = time;
  }

  /** Whether a rollback that left no trace may have taken a write that was made at that time. */
  public boolean mayLackWritesOf(Instant time, Hash space) {
    Instant opened = openedAt;
    return opened != null
        && time.isBefore(opened.truncatedTo(ChronoUnit.MILLIS))
        && !hasReadSinceOpening(space);
  }

  public void caughtUp(Hash space) {
    readSinceOpening.add(space);
    noteFirstFolder();
  }

  /** Whether its author has never had another grant, nor had this one without that key. */
  public static boolean isFirst(SpaceAccess access, ChangeContext context) {
    return access.rights().allGrants(context.author()).size() == 1
        && access.withPast(List.of(context.grant())).contains(context.epoch());
  }

  /** Notes the context that a change gets, now that the space is caught up. */
  public void caughtUpUnder(ChangeContext context) {
    if (!wasCaughtUpUnder(context)) {
      byte[] key = PrivateRow.SYNCED_CONTEXT.key(context.space());
      engine.write(new Batch().put(PRIVATE, key, context.digest().toBytes()));
    }
  }

  /** If so, either the context is from before any rollback, or a sync has followed that. */
  public boolean wasCaughtUpUnder(ChangeContext context) {
    byte[] last = engine.getUnlessDamaged(PRIVATE, PrivateRow.SYNCED_CONTEXT.key(context.space()));
    return Arrays.equals(last, context.digest().toBytes());
  }

  /** A quorum would not do: a change that was never acked may be on one replica alone. */
  public void readEveryReplica(Hash space) {
    Hash copy = ifBehindIn(space);
    if (copy != null) {
      engine.write(new Batch().put(PRIVATE, PrivateRow.CAUGHT_UP_COPY.key(space), copy.toBytes()));
    }
  }
}
