package org.blindrelay.host;

import org.blindrelay.access.Organization;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;

/**
 * Who this node is.
 *
 * @param map where to start, unless the store has a newer one
 * @param bufferBytes how much of the heap may wait for devices' links. It sizes the other queues.
 */
public record NodeConfig(
    ClusterMap map,
    int self,
    Signer signer,
    Organization organization,
    QuotaPolicy quota,
    long bufferBytes,
    Popularity popularity) {
  public static final long DEFAULT_BUFFER_BYTES = 256L << 20;

  /** With the defaults, and a quota whose clock stands still. */
  public NodeConfig(ClusterMap map, int self, Signer signer, Organization organization) {
    this(
        map,
        self,
        signer,
        organization,
        QuotaPolicy.defaults(() -> 0),
        DEFAULT_BUFFER_BYTES,
        Popularity.DEFAULT);
  }
}
