package org.blindrelay.client;

import java.time.Duration;
import java.util.function.Consumer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.sync.Waits;

/**
 * How to sync in the background.
 *
 * @param online whether to start online
 * @param firstWait about how long to wait after one failure
 * @param longestWait where the doubling stops
 * @param stateListener hears each new state, in order. The device is not locked, so it may use it.
 * @param listener hears of each item, with the device locked
 */
public record BackgroundOptions(
    boolean online,
    Duration firstWait,
    Duration longestWait,
    Consumer<SyncState> stateListener,
    SyncListener listener) {

  /** Refuses waits that are not positive, or out of order. */
  public BackgroundOptions {
    if (Waits.millis(firstWait) < 1 || longestWait.compareTo(firstWait) < 0) {
      throw new BlindrelayException(
          "The first wait must be at least 1 ms, and the longest no shorter than the first.");
    }
  }

  /** Online, and waits from 1 second to 5 minutes. */
  public static BackgroundOptions defaults() {
    return new BackgroundOptions(
        true, Duration.ofSeconds(1), Duration.ofMinutes(5), state -> {}, new SyncListener() {});
  }

  /** Whether to start online. See {@link BackgroundSync#setOnline}. */
  public BackgroundOptions withOnline(boolean now) {
    return new BackgroundOptions(now, firstWait, longestWait, stateListener, listener);
  }

  /** The wait after one failure, and the longest that it doubles to. */
  public BackgroundOptions withBackOff(Duration first, Duration longest) {
    return new BackgroundOptions(online, first, longest, stateListener, listener);
  }

  /** Hears each new state, without the device's lock. */
  public BackgroundOptions withStateListener(Consumer<SyncState> newListener) {
    return new BackgroundOptions(online, firstWait, longestWait, newListener, listener);
  }

  /** Hears of each item, with the device locked. */
  public BackgroundOptions withListener(SyncListener newListener) {
    return new BackgroundOptions(online, firstWait, longestWait, stateListener, newListener);
  }
}
