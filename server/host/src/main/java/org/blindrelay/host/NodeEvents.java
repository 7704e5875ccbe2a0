package org.blindrelay.host;

import java.util.Map;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.PublicKey;

/** What a node tells its owner, from any loop. */
public interface NodeEvents {
  void log(String line);

  /** Another process has taken over this node's identity, so this one must exit. */
  void superseded();

  /** The node must be stopped, and another made on the same store. */
  default void startAgain() {}

  /** Another node has noted an fsync that the store lacks. From now on it {@link #hasGoneBack}. */
  default void wentBack() {}

  /** The store is about to name notaries. Returns once 0.5.0 can no longer start on it. */
  default void shutOutEarlierRelease() {}

  /** The node has durably adopted a newer map, from its owner or from a peer. */
  default void adopted(ClusterMap map) {}

  /**
   * The oldest version of the map under which the node may start to vote. A node that was restored
   * from a backup has none until its map is vouched for.
   */
  default long votesFromVersion() {
    return 0;
  }

  /** Whether the store was restored from a backup, and has not voted everywhere since. */
  default boolean cameFromBackup() {
    return false;
  }

  /**
   * Whether the store is known to lack what it once fsynced, and has not voted everywhere since.
   */
  default boolean hasGoneBack() {
    return false;
  }

  /**
   * The version of the map with which this machine saw the node leave, or zero. Only a generation
   * that began after that can have taken it back.
   */
  default long leftAt() {
    return 0;
  }

  /**
   * Whether the owner has yet to note that a restored or old store is whole again, and needs no
   * administrator for that. It notes so now, if it can.
   */
  default boolean isRecovering() {
    return false;
  }

  /** The generation of the map from which the operator has confirmed this store, if any. */
  default long confirmedGeneration() {
    return Long.MAX_VALUE;
  }

  /**
   * Whether the store began empty, has not caught up, and nobody has said that its cluster is new.
   */
  default boolean isEmptinessUnexplained() {
    return false;
  }

  /** Whether the store may have lost acked items, and this generation does not show that yet. */
  default boolean isRestoringIn(long generation) {
    return isKnownOld() && generation < confirmedGeneration();
  }

  /** Whether the store is restored, old or empty, and has not voted everywhere since. */
  default boolean isKnownOld() {
    return cameFromBackup() || hasGoneBack() || isEmptinessUnexplained();
  }

  /** Whether others were seen to have all of a node's acked items when it was declared lost. */
  default boolean wasLostSafely(int node) {
    return false;
  }

  /** Whether the operator has ordered a node to be removed or replaced. */
  default boolean isDeparting(int node) {
    return false;
  }

  /** Whether the node would take the operator's word for its disk. */
  default boolean takesVouch() {
    return !hasGoneBack();
  }

  /** Whether the operator has just vouched that the store has all that it ever fsynced. */
  default boolean isDiskVouchedFor() {
    return false;
  }

  /** Whether the operator has named this device as the one to bring back lost revocations. */
  default boolean isNamedAdministrator(PublicKey device) {
    return false;
  }

  default RevocationCopy revocationCopy() {
    return RevocationCopy.NONE;
  }

  default ErasureCopies erasureCopies() {
    return ErasureCopies.NONE;
  }

  /** Called on the hot path. */
  default void measured(Measure what, long amount) {}

  /** Each measure's sum so far. One that is timed has its count, and its sum as {@code NAME_us}. */
  default Map<String, Long> totals() {
    return Map.of();
  }

  default void took(Measure what, long millis) {
    measured(what, 1000 * millis);
  }
}
