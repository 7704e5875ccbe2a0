package org.blindrelay.sync.attachments;

import org.blindrelay.format.Hash;

/**
 * The items for which an earlier "saved" may still be believed. A download evicts no others, since
 * the cluster may have been restored between two connections.
 */
@FunctionalInterface
public interface Covered {
  /** On a new connection, until a quorum has been read. */
  Covered NOTHING = (space, position) -> false;

  /** Where no newer word can be had: after a complete sync, or away from the cluster. */
  Covered AS_LAST_KNOWN = (space, position) -> true;

  boolean includes(Hash space, long position);
}
