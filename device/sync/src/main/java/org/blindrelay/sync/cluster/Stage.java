package org.blindrelay.sync.cluster;

/** How far a {@link ClusterSync} has got. A new link or map takes it back to the bulk. */
enum Stage {
  /** It has no link yet, or has lost one. */
  CONNECTING,
  /** It runs a {@link PartialPass}, and nothing after it. */
  PARTIAL,
  /** It uploads its outbox and prefetches, with no lease. */
  BULK,
  /** It runs one {@link Pass} after another, until one completes it. */
  PASSES,
  /** All is synced but what is {@link SetAside}, and its caller would wait for that too. */
  WAITING,
  /** It uploads snapshots and reminders, which nobody waits for. */
  CACHES,
  ENDED
}
