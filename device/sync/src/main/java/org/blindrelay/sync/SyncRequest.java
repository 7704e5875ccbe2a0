package org.blindrelay.sync;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One wish for a sync.
 *
 * @param timeout how long to keep trying; if null, until a minute passes without progress
 * @param accessOnly whether to download only grants and keys
 * @param leases if false, it ends current as of its last round, and never up to date
 */
public record SyncRequest(
    @Nullable Duration timeout, boolean accessOnly, boolean leases, SyncObserver listener) {
  /** A whole sync that nobody listens to. */
  public static SyncRequest defaults() {
    return new SyncRequest(null, false, true, new SyncObserver() {});
  }

  public SyncRequest withoutLeases() {
    return new SyncRequest(timeout, accessOnly, false, listener);
  }

  public SyncRequest withTimeout(Duration limit) {
    return new SyncRequest(limit, accessOnly, leases, listener);
  }

  public SyncRequest withListener(SyncObserver other) {
    return new SyncRequest(timeout, accessOnly, leases, other);
  }
}
