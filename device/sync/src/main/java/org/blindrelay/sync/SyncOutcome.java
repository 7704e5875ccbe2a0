package org.blindrelay.sync;

import java.time.Instant;
import java.util.List;
import org.blindrelay.sync.cluster.ClusterSync;
import org.jspecify.annotations.Nullable;

/**
 * How a sync with the cluster ended.
 *
 * @param completed the moment as of which the device is up to date, or null
 * @param currentAsOf if set, all is saved, and all that was acked before this moment is here
 * @param restSyncedAsOf see {@code SyncResult}
 * @param problems why it is not up to date
 */
public record SyncOutcome(
    ClusterSync.@Nullable Moment completed,
    @Nullable Instant currentAsOf,
    @Nullable Instant restSyncedAsOf,
    Moved moved,
    List<SyncProblem> problems,
    List<String> warnings,
    List<LostItem> losses) {
  /** For a sync that never began. */
  public static SyncOutcome failed(List<SyncProblem> problems) {
    return new SyncOutcome(null, null, null, new Moved(0, 0, 0, 0), problems, List.of(), List.of());
  }

  /** Whether it has done all that can be done for now. */
  public boolean isSettled() {
    return currentAsOf != null || restIsSynced();
  }

  public boolean restIsSynced() {
    return restSyncedAsOf != null;
  }

  public boolean upToDate() {
    return completed != null;
  }
}
