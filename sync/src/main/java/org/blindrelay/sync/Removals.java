package org.blindrelay.sync;

import java.util.Collection;
import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/** What revocations, suspensions and demotions leave for this device to do, once it is in port. */
public interface Removals {
  /**
   * A device whose items in a space are to be dated, since no removal has settled them yet.
   *
   * @param record the access record against which to date them, or null for its revocation
   */
  record Due(Hash space, PublicKey device, @Nullable Hash record) {}

  /** Whether there is a device that only the directory says is revoked. */
  boolean hasUnlisted();

  /**
   * Lists any such device, and mends what else the list and the directory disagree on. Every space
   * must have just been read.
   */
  void matchDirectory();

  List<Due> due();

  /** Whether a device's new items in a space have to be dated before they can be relied on. */
  boolean isInQuestion(Hash space, PublicKey device);

  /** Whether asking about it now would date something that the last answer could not. */
  boolean isRipe(Due due);

  /**
   * Holds the late items and, as an admin, records a removal that keeps all others. The space's
   * records must have just been read.
   *
   * @param heads of the bundles to keep, for a device that does not hold the space in full
   */
  void complete(Due due, Collection<Hash> late, Collection<Hash> heads);
}
