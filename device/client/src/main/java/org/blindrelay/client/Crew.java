package org.blindrelay.client;

import java.time.Duration;

/**
 * A device's links to its shipmates. While it is open, syncs with the cluster that overlap share
 * the ship's link: one device carries each space, and the others check what it brings. Thread-safe.
 * See {@link Device#joinCrew}.
 */
public interface Crew extends PeerServer {
  /** How many shipmates it has links to. */
  int shipmates();

  /** Whether it has a link to the shipmate at that address. */
  boolean includes(String address);

  /** Whether a sync is sharing the ship's link just now, so that other meetings had better wait. */
  boolean isSyncing();

  /** Whether any node answers within that time. At sea, that tells sooner than a sync would. */
  boolean reachesCluster(Duration wait);

  /** Waits while shipmates are still fetching what this device has carried, a minute at most. */
  @Override
  void close();
}
