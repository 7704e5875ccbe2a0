package org.blindrelay.replica.cold;

import org.jspecify.annotations.Nullable;

/**
 * What came of reading a pack.
 *
 * @param pack null unless it was sound
 * @param isBad whether it was missing or wrong, as opposed to out of reach
 */
record Copy(@Nullable Pack pack, boolean isBad) {
  static final Copy BAD = new Copy(null, true);
  static final Copy OUT_OF_REACH = new Copy(null, false);

  /** The same of two buckets together: sound if either is, and bad only if both are. */
  Copy or(Copy other) {
    return pack != null ? this : new Copy(other.pack, isBad && other.isBad);
  }
}
