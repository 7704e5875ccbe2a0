package org.blindrelay.client;

import java.time.Instant;

/**
 * One invitation, as an administrator sees it. Its link is kept nowhere.
 *
 * @param person empty once the roster no longer has the device
 * @param furtherUses how many other devices have tried it, up to a few. If any did, the link has
 *     been in more than one pair of hands.
 */
public record Invitation(
    String device, String person, State state, Instant expires, int furtherUses) {
  /** Where it stands. */
  public enum State {
    OPEN,
    /** A device has asked with it, and is not enrolled yet. No other can use it. */
    CLAIMED,
    /** Two devices asked at once, through two administrators. Neither can use it now. */
    CONTESTED,
    USED,
    EXPIRED,
    /**
     * By an administrator, by a newer invitation, by a roster that dropped its device, or by a
     * restore or a move.
     */
    WITHDRAWN,
    MAKER_REVOKED
  }
}
