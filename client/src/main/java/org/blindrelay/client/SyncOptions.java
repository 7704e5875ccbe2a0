package org.blindrelay.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How to sync.
 *
 * @param timeout how long to keep trying; if null, until a minute passes without progress
 * @param accessOnly whether to download only grants and keys, and no documents
 */
public record SyncOptions(@Nullable Duration timeout, boolean accessOnly, SyncListener listener) {
  public static SyncOptions defaults() {
    return new SyncOptions(null, false, new SyncListener() {});
  }

  public SyncOptions withTimeout(Duration limit) {
    return new SyncOptions(limit, accessOnly, listener);
  }

  public SyncOptions withAccessOnly(boolean only) {
    return new SyncOptions(timeout, only, listener);
  }

  public SyncOptions withListener(SyncListener newListener) {
    return new SyncOptions(timeout, accessOnly, newListener);
  }
}
