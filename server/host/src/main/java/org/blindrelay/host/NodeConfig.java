package org.blindrelay.host;

import org.blindrelay.access.Organization;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;

/**
 * Who this node is.
 *
 * @param map where to start, unless the store has a newer one
 * @param deviceQuotaBytes how much one device may upload to one partition
 * @param bufferBytes how much of the heap may wait for devices' links. It sizes the other queues.
 */
public record NodeConfig(
    ClusterMap map,
    int self,
    Signer signer,
    Organization organization,
    long deviceQuotaBytes,
    long bufferBytes) {
  public static final long DEFAULT_DEVICE_QUOTA_BYTES = 16L << 30;
  public static final long DEFAULT_BUFFER_BYTES = 256L << 20;

  public NodeConfig(ClusterMap map, int self, Signer signer, Organization organization) {
    this(map, self, signer, organization, DEFAULT_DEVICE_QUOTA_BYTES, DEFAULT_BUFFER_BYTES);
  }
}
