package org.blindrelay.sync;

import java.util.Collection;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/** What revocations leave for this device to do, once it is in port. */
public interface Removals {
  /**
   * A revoked device that a space's records have yet to remove, and whose items are to be dated.
   */
  record Due(Hash space, PublicKey device) {}

  /** Whether there is a device that only the directory says is revoked. */
  boolean hasUnlisted();

  /**
   * Lists any such device, and mends what else the list and the directory disagree on. Every space
   * must have just been read.
   */
  void matchDirectory();

  List<Due> due();

  /**
   * Holds the late items and, as an admin, records a removal that keeps all others. The space's
   * records must have just been read.
   *
   * @param heads of the bundles to keep, for a device that does not hold the space in full
   */
  void complete(Due due, Collection<Hash> late, Collection<Hash> heads);
}
