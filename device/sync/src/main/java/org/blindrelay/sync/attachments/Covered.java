package org.blindrelay.sync.attachments;

import java.util.Set;
import org.blindrelay.format.Hash;

/**
 * The items for which an earlier "saved" may still be believed. A download evicts no others, since
 * the cluster may have been restored between two connections.
 */
@FunctionalInterface
public interface Covered {
  /** On a new connection, until a quorum has been read. */
  Covered NOTHING = (space, position) -> false;

  boolean includes(Hash space, long position);

  default Covered without(Set<Hash> spaces) {
    return (space, position) -> !spaces.contains(space) && includes(space, position);
  }
}
