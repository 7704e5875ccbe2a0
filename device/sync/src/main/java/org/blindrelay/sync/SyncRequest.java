package org.blindrelay.sync;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One wish for a sync.
 *
 * @param timeout how long to keep trying; if null, until a minute passes without progress
 * @param accessOnly whether to download only grants and keys
 */
public record SyncRequest(@Nullable Duration timeout, boolean accessOnly, SyncObserver listener) {
  /** A whole sync that nobody listens to. */
  public static SyncRequest defaults() {
    return new SyncRequest(null, false, new SyncObserver() {});
  }

  SyncRequest withTimeout(Duration limit) {
    return new SyncRequest(limit, accessOnly, listener);
  }

  public SyncRequest withListener(SyncObserver other) {
    return new SyncRequest(timeout, accessOnly, other);
  }
}
