package org.blindrelay.server.restore;

import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.trust.Restoration.Candidate;
import org.blindrelay.wire.control.Keys;

/** A node that a confirmation has found, running or not. */
interface Founder {
  Candidate candidate();

  /** Whether its own store is not in place. */
  boolean lacksStore();

  /** Has it make keys, which never leave it. */
  Keys makeKeys();

  /** Gives it the charter that names those keys. */
  void join(ClusterConfig first);
}
