package org.blindrelay.client;

import java.time.Instant;
import java.util.List;
import org.blindrelay.sync.SyncProblem;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link BackgroundSync} stands.
 *
 * @param upToDateAsOf when a sync last ended up to date, or null if none has. A renewal moves only
 *     {@code currentAsOf}.
 * @param currentAsOf the latest {@link SyncResult#currentAsOf}, or null if no sync has had one
 * @param restSyncedAsOf the {@link SyncResult#restSyncedAsOf} of the latest sync
 * @param unackedChanges edits held here, this device's or a shipmate's, that are not yet saved
 * @param unackedAttachments the same for attachments
 * @param changesSent changes acked since it was started
 * @param changesReceived changes stored since it was started
 * @param nextAttempt when it tries again, while it is {@link Phase#WAITING}
 * @param problems why the latest sync failed, until one completes
 * @param causes the same, each with a kind that a program can act on
 * @param delays why the running sync has got nowhere for some seconds, though it goes on trying
 * @param leftOut what the syncs so far have not covered, or was evicted since; see {@link
 *     SyncResult#leftOut}
 * @param histories see {@link Device#historyProgress}
 */
public record SyncState(
    Phase phase,
    @Nullable Instant upToDateAsOf,
    @Nullable Instant currentAsOf,
    @Nullable Instant restSyncedAsOf,
    long unackedChanges,
    long unackedAttachments,
    long changesSent,
    long changesReceived,
    @Nullable Instant nextAttempt,
    List<String> problems,
    List<SyncProblem> causes,
    List<String> delays,
    List<String> leftOut,
    List<HistoryProgress> histories) {

  /** What it is doing. */
  public enum Phase {
    /** The application has switched it off. */
    OFFLINE,
    SYNCING,
    /**
     * Everything is saved, and the device had all acked work at {@link SyncState#upToDateAsOf}.
     * Later work is pushed, which promises nothing, so show that time with it.
     */
    UP_TO_DATE,
    /** The same, but the link is too slow to prove it. See {@link SyncState#currentAsOf}. */
    SLOW_LINK,
    /**
     * Not up to date: the spaces that {@link SyncState#causes} name cannot be synced just now. It
     * stays online, keeps the others in sync, and notices when they can.
     */
    INCOMPLETE,
    /** The latest sync failed. */
    WAITING,
    CLOSED
  }

  /** A sentence or two for the user. */
  public String summary() {
    String except = leftOut.isEmpty() ? "" : ", except for " + String.join(" and ", leftOut);
    String doing =
        switch (phase) {
          case OFFLINE -> "Offline.";
          case SYNCING -> "Syncing.";
          case UP_TO_DATE -> "Up to date as of " + upToDateAsOf + except + ".";
          case SLOW_LINK -> "Saved, and current as of " + currentAsOf + except + ".";
          case INCOMPLETE ->
              "Not up to date in "
                  + SyncProblem.spaceNames(causes)
                  + ". The rest is synced as of "
                  + restSyncedAsOf
                  + except
                  + ".";
          case WAITING -> "Could not sync, and will try again.";
          case CLOSED -> "Not syncing.";
        };
    if (unackedChanges == 0) {
      String files =
          unackedAttachments == 1 ? "1 attachment is" : unackedAttachments + " attachments are";
      return unackedAttachments == 0 ? doing : doing + " The text is saved, but " + files + " not.";
    }
    String count = unackedChanges == 1 ? "1 change is" : unackedChanges + " changes are";
    return doing + " " + count + " not saved yet.";
  }
}
