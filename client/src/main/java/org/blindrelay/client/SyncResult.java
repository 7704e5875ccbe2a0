package org.blindrelay.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a sync with the cluster ended.
 *
 * @param asOf the moment of completion by the device's clock, or null if it is not up to date
 * @param completedNanos the same moment by {@link System#nanoTime}
 * @param changesSent changes that were acked
 * @param problems why it is not up to date
 * @param losses proof of each acked item that the host had lost
 */
public record SyncResult(
    @Nullable Instant asOf,
    long completedNanos,
    long changesSent,
    long changesReceived,
    long bytesSent,
    long bytesReceived,
    List<String> problems,
    List<String> warnings,
    List<Loss> losses) {

  /**
   * Whether every change that the device held at the start is acked, and every change in its spaces
   * that was acked before {@link #asOf} is verified and on its disk.
   */
  public boolean upToDate() {
    return asOf != null;
  }

  SyncResult withWarning(String warning) {
    List<String> more = new ArrayList<>(warnings);
    more.add(warning);
    return new SyncResult(
        asOf,
        completedNanos,
        changesSent,
        changesReceived,
        bytesSent,
        bytesReceived,
        problems,
        more,
        losses);
  }
}
