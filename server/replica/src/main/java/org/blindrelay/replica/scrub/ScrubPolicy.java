package org.blindrelay.replica.scrub;

/**
 * How a node scrubs. Times count only while the node runs.
 *
 * @param bytesPerSecond the pace of one idle node, where an object also costs 4 KiB of its own
 * @param periodMillis from the start of one pass over a partition to the start of the next
 * @param graceMillis how long a part must have been seen to be idle before it is deleted
 */
public record ScrubPolicy(long bytesPerSecond, long periodMillis, long graceMillis) {
  /** The share of one of so many loops. */
  public ScrubPolicy sharedBy(int loops) {
    return new ScrubPolicy(Math.max(1, bytesPerSecond / loops), periodMillis, graceMillis);
  }
}
