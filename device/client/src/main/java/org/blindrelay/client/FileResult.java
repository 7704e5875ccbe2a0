package org.blindrelay.client;

import java.util.List;

/**
 * What writing, reading or delivering a sync file did. It never means "up to date".
 *
 * @param changes for work, those written or newly stored; for receipts, those that they ack and, on
 *     a device, that were not saved before
 * @param problems what was left out, and why
 */
public record FileResult(Kind kind, long changes, long attachments, List<String> problems) {
  /** What a file holds. */
  public enum Kind {
    WORK,
    RECEIPTS
  }
}
