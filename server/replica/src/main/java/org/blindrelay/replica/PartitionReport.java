package org.blindrelay.replica;

import java.util.List;
import org.blindrelay.format.ClusterMap;

/**
 * Where one node stands in one partition.
 *
 * @param epoch the epoch that it has durably adopted
 * @param waitsFor the nodes that it must still hear from, or copy from
 * @param lacking whether it knows of an object that it has no sound copy of
 */
public record PartitionReport(
    int partition, long epoch, Phase phase, List<Integer> waitsFor, boolean lacking) {
  public PartitionReport(int partition, long epoch, Phase phase, List<Integer> waitsFor) {
    this(partition, epoch, phase, waitsFor, false);
  }

  /** The steps of a replica that starts, or that joins a partition, in order. */
  public enum Phase {
    /** Its peers have yet to record its incarnation, or nobody has vouched for a restored map. */
    ANNOUNCING,
    /** It is reading what its peers hold. A newcomer also needs them to be voting. */
    COPYING,
    /** It has copied, and waits out the lease cap. */
    SETTLING,
    VOTING,
    /** It is no member any more, and keeps its copy until all the replicas have taken it in. */
    LEAVING,
    /** It votes only after the operator's confirmation, by the {@link RestoreRule}. */
    UNCONFIRMED
  }

  /** Whether this report, from that node, allows the partition's move in that map to finish. */
  public boolean allowsFinish(int node, ClusterMap map) {
    ClusterMap.Partition placement = map.partitions().get(partition);
    ClusterMap.Move move = placement.move();
    return move != null && move.to() == node && placement.epoch() == epoch && phase == Phase.VOTING;
  }
}
