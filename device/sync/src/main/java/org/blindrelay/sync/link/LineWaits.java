package org.blindrelay.sync.link;

import org.blindrelay.sync.Deadline;

/**
 * Lets a wait in a gateway's line count as progress for a {@link Deadline}, which looks once a
 * minute. So a device keeps its place, but still gives up on a line that never moves.
 */
public final class LineWaits {
  private static final int MAX_LOOKS_IN_A_ROW = 15;

  private final LinkMonitor monitor;
  private long progressSeen;
  private int looksInARow;
  private long looks;

  public LineWaits(LinkMonitor monitor) {
    this.monitor = monitor;
  }

  /** Adds the waits to a count of all other progress. */
  public long progress(long other) {
    if (other != progressSeen) {
      progressSeen = other;
      looksInARow = 0;
    } else if (monitor.isHeld() && looksInARow < MAX_LOOKS_IN_A_ROW) {
      looksInARow++;
      looks++;
    }
    return other + looks;
  }
}
