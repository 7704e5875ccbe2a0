package org.blindrelay.host;

import org.blindrelay.access.Organization;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;

/**
 * Who this node is.
 *
 * @param map where to start, unless the store has a newer one
 * @param bufferBytes how much of the heap may wait for devices' links. It sizes the other queues.
 * @param popularSends how often a replica sends a part to devices before it has gateways keep it
 */
public record NodeConfig(
    ClusterMap map,
    int self,
    Signer signer,
    Organization organization,
    QuotaPolicy quota,
    long bufferBytes,
    int popularSends) {
  public static final long DEFAULT_BUFFER_BYTES = 256L << 20;

  /** More than a crew, whose photos would only churn the gateways' heaps. */
  public static final int POPULAR_SENDS = 32;

  /** With the defaults, and a quota whose clock stands still. */
  public NodeConfig(ClusterMap map, int self, Signer signer, Organization organization) {
    this(
        map,
        self,
        signer,
        organization,
        QuotaPolicy.defaults(() -> 0),
        DEFAULT_BUFFER_BYTES,
        POPULAR_SENDS);
  }
}
