package org.blindrelay.gateway;

import org.blindrelay.wire.Frame;

/**
 * The cluster's nodes, the gateway's own included, as the gateway sees them. What they reply comes
 * to {@link Gateway#received}. The gateway calls from its loop, unless a method says otherwise.
 */
public interface Nodes {
  /** Sends a request if it can, and returns whether the node seems to be there. */
  boolean send(int node, Frame request);

  /** Lets the node that gets a frame notice if either of the two is behind. */
  Frame.Builder stamp(Frame.Builder frame);

  /** About how long the oldest request has waited for this node's own replicas. */
  long backlogMillis();

  /** How long an fsync of this node's disk takes at present. */
  long usualFsyncMillis();

  /** Whether a node has stopped answering. */
  boolean isSuspect(int node);

  /** Whether other nodes cannot reach it either. It may ask them, for later calls. */
  boolean othersAgreeOn(int suspect);

  /** Someone still waits for this node, so find out if it has gone silent. */
  void watch(int node);

  /** A device has shown that there is a newer map. */
  void askForMap();

  /** Whether the gateway's own node has caught up. Any thread may call. */
  boolean isCaughtUp();

  /** Has this node's store fsynced. Any thread may call. */
  void syncSoon();
}
