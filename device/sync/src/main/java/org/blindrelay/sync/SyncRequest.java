package org.blindrelay.sync;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One wish for a sync.
 *
 * @param timeout how long to keep trying; if null, until a minute passes without progress
 * @param accessOnly whether to download only grants and keys
 * @param history how much to download of a space that is being joined
 * @param leases if false, it ends current as of its last round, and never up to date
 */
public record SyncRequest(
    @Nullable Duration timeout,
    boolean accessOnly,
    History history,
    boolean leases,
    SyncObserver listener) {

  /** What a sync downloads of a long history. With {@code accessOnly}, only NEWEST gets any. */
  public enum History {
    /** The newest and the wanted documents. */
    NEWEST,
    /** Then all the rest, while the link is not metered. */
    UNLESS_METERED,
    ALL
  }

  /** A whole sync that nobody listens to. */
  public static SyncRequest defaults() {
    return new SyncRequest(null, false, History.UNLESS_METERED, true, new SyncObserver() {});
  }

  public SyncRequest withoutLeases() {
    return new SyncRequest(timeout, accessOnly, history, false, listener);
  }

  public SyncRequest withTimeout(Duration limit) {
    return new SyncRequest(limit, accessOnly, history, leases, listener);
  }

  public SyncRequest withListener(SyncObserver other) {
    return new SyncRequest(timeout, accessOnly, history, leases, other);
  }
}
