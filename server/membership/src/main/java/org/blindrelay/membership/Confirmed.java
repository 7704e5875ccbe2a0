package org.blindrelay.membership;

import java.time.Duration;
import java.time.Instant;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * The operator's latest word that the cluster may go on from the stores that it had then. It says
 * nothing of a store that was restored or lost later.
 *
 * @param administrator the one device whose revocation list may stand in for the nodes' lost ones
 */
public record Confirmed(Instant at, @Nullable PublicKey administrator) {
  public static final Confirmed NEVER = new Confirmed(Instant.EPOCH, null);

  private static final Duration CLOCKS_AGREE_WITHIN = Duration.ofMinutes(5);

  /** One from the future does not count, or it would cover every restore until then. */
  public boolean covers(Instant restored, Instant now) {
    return at.isAfter(restored) && at.isBefore(now.plus(CLOCKS_AGREE_WITHIN));
  }
}
