package org.blindrelay.client.documents;

import java.time.Instant;
import java.util.Collection;
import java.util.function.Consumer;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.WriteIds;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.client.storage.FolderCopy;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a write that is not found here may have been made before a rollback of the disk, as
 * another change than it would be now. A rollback restarts the process, so only a write whose id is
 * older than that can, and only until the space has been read. Needs the lock.
 */
final class LostTries {
  private LostTries() {}

  /** {@code seen} has the heads of the version that the write edits, if it names one. */
  static boolean mayExist(DocumentSource source, String id, @Nullable Collection<Hash> seen) {
    Instant time = WriteIds.timeOf(id).orElse(null);
    return time != null
        && source.shared.folder().mayLackWritesOf(time, source.address.space())
        && (seen == null || !showsPresentContext(source, seen));
  }

  /** Whether an earlier try, at that version, had the key and the grant that a change now gets. */
  private static boolean showsPresentContext(DocumentSource source, Collection<Hash> seen) {
    SpaceAccess access = source.shared.verifiedStore().access(source.address.space());
    ChangeContext now = source.shared.keyring().writeContext(source.address.space());
    if (source.shared.folder().wasCaughtUpUnder(now) || FolderCopy.isFirst(access, now)) {
      return true;
    }
    boolean hasOneGrant = access.rights().allGrants(now.author()).size() == 1;
    boolean[] shows = {false};
    Consumer<Change> look =
        change ->
            shows[0] |=
                seen.contains(change.id())
                    && change.context().epoch().equals(now.epoch())
                    && (hasOneGrant || change.context().equals(now));
    source.unsealed().forEach(look);
    if (!shows[0]) {
      source.forEachSlice(slice -> slice.changes().forEach(look));
    }
    return shows[0];
  }
}
