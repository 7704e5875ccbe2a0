package org.blindrelay.client.auth.quarantine;

import org.blindrelay.format.Hash;

/** Which of a device's bundles, and of its records that need an admin, came after a decision. */
interface Verdict {
  /** By the replicas' word. */
  boolean isLate(Hash item);

  /** Whether it is late, or is to be taken for that until they have been asked. */
  boolean mayBeLate(Hash item);
}
