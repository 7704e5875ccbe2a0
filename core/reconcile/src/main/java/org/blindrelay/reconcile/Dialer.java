package org.blindrelay.reconcile;

import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/** Opens links. */
public interface Dialer {
  /**
   * Starts one attempt to connect, and returns at once. A failure goes to the listener.
   *
   * @param address host and port
   * @param tlsPin the hash of the only certificate to accept, or null to accept and report any
   */
  Link dial(String address, @Nullable Hash tlsPin, Link.Listener listener);
}
