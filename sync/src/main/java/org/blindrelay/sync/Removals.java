package org.blindrelay.sync;

import java.util.Collection;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;

/** What revocations leave for this device to do as an administrator, once it is in port. */
public interface Removals {
  /** A revoked device that a space's records have yet to remove. */
  record Due(Hash space, PublicKey device) {}

  /**
   * Lists the devices that only the directory says are revoked. Every space must have just been
   * read.
   */
  void listRevokedInDirectory();

  List<Due> due();

  /**
   * Records a removal that keeps all but the late items. The space's records must have just been
   * read.
   *
   * @param heads of the bundles to keep, for a device that does not hold the space in full
   */
  void complete(Due due, Collection<Hash> late, Collection<Hash> heads);
}
