package org.blindrelay.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How to sync.
 *
 * @param timeout how long to keep trying, from the call; if null, until a minute passes without
 *     progress
 * @param accessOnly whether to download only grants and keys, and no documents
 * @param history how much to download of a new space with a long history
 * @param leases whether to take the read leases without which no sync is up to date
 */
public record SyncOptions(
    @Nullable Duration timeout,
    boolean accessOnly,
    History history,
    boolean leases,
    SyncListener listener) {

  /** A long history's newest documents always come first, with any that have been opened. */
  public enum History {
    /** Just those, even with {@code accessOnly}. The result says that the rest is left out. */
    NEWEST,
    /** Then the rest, unless the device {@linkplain Device#setMetered is metered}. The default. */
    UNLESS_METERED,
    /** Then the rest, on any link. */
    ALL
  }

  /**
   * A whole sync, which goes on until a minute passes without progress, or 15 in a gateway's line.
   */
  public static SyncOptions defaults() {
    return new SyncOptions(null, false, History.UNLESS_METERED, true, new SyncListener() {});
  }

  /** Gives up after this long, whatever the progress. The next sync resumes. */
  public SyncOptions withTimeout(Duration limit) {
    return new SyncOptions(limit, accessOnly, history, leases, listener);
  }

  /** Whether to download only grants and keys. */
  public SyncOptions withAccessOnly(boolean only) {
    return new SyncOptions(timeout, only, history, leases, listener);
  }

  /** How much to download of a new space with a long history. */
  public SyncOptions withHistory(History howMuch) {
    return new SyncOptions(timeout, accessOnly, howMuch, leases, listener);
  }

  /**
   * Holds up no writer, which suits a reader that syncs often. It is not the default, since it ends
   * with only a {@link SyncResult#currentAsOf}, and never up to date. See journal/many-spaces.md.
   */
  public SyncOptions withoutLeases() {
    return new SyncOptions(timeout, accessOnly, history, false, listener);
  }

  /** Hears of each item as it is acked or stored. */
  public SyncOptions withListener(SyncListener newListener) {
    return new SyncOptions(timeout, accessOnly, history, leases, newListener);
  }
}
