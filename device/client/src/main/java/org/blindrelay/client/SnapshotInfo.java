package org.blindrelay.client;

import org.blindrelay.format.Hash;

/**
 * A snapshot that some device published, so that others can open a long document quickly.
 *
 * @param author the name of the device that signed it
 * @param changes how many changes it claims to cover
 */
public record SnapshotInfo(Hash id, String author, long changes, Verdict verdict) {
  /** What this device found when it computed the snapshot again from the history. */
  public enum Verdict {
    UNCHECKED,
    TRUE,
    FALSE,
    /** Made under other removals, by a device since removed, or in another format. Never used. */
    OUTDATED
  }
}
