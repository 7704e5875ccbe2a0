package org.blindrelay.app.api;

import java.time.Duration;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncState;
import org.blindrelay.format.BlindrelayException;

/** The sync before or after an administrator's decision, which is made whether or not it works. */
final class BriefSync {
  private static final SyncOptions BRIEFLY =
      SyncOptions.defaults().withTimeout(Duration.ofSeconds(20));

  private BriefSync() {}

  static boolean succeeds(BackgroundSync sync) {
    try {
      return sync.state().phase() != SyncState.Phase.OFFLINE
          && sync.syncAndWait(BRIEFLY).currentAsOf() != null;
    } catch (BlindrelayException e) {
      return false; // The answer says that it is not saved, and the status says why.
    }
  }
}
