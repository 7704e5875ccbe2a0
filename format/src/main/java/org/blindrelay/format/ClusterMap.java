package org.blindrelay.format;

import static org.blindrelay.format.FormatException.check;

import java.util.HashSet;
import java.util.List;

/**
 * Which nodes there are, and which three hold each partition. Nodes and partitions are numbered by
 * their place in the lists.
 *
 * @param cluster the operator's key, which names the cluster
 */
public record ClusterMap(PublicKey cluster, List<Node> nodes, List<Partition> partitions) {
  public static final int REPLICAS = 3;
  public static final int MAX_PARTITIONS = 1 << 16;

  /**
   * One server.
   *
   * @param address its host and port
   * @param key signs its receipts and answers
   * @param tlsPin the hash of its TLS certificate
   */
  public record Node(String address, String zone, PublicKey key, Hash tlsPin) {}

  /**
   * One partition's placement.
   *
   * @param epoch rises whenever the replicas change
   */
  public record Partition(long epoch, List<Integer> replicas) {}

  public ClusterMap {
    check(
        !partitions.isEmpty() && partitions.size() <= MAX_PARTITIONS,
        "a cluster map needs from 1 to 65,536 partitions");
    for (Partition partition : partitions) {
      check(
          partition.replicas.size() == REPLICAS
              && new HashSet<>(partition.replicas).size() == REPLICAS,
          "a partition needs three different replicas");
      for (int node : partition.replicas) {
        check(node >= 0 && node < nodes.size(), "a partition names a node that is not in the map");
      }
    }
  }

  public int partitionNumber(Hash space) {
    return (int) ((space.longAt(0) >>> 1) % partitions.size());
  }

  public Partition partitionOf(Hash space) {
    return partitions.get(partitionNumber(space));
  }
}
