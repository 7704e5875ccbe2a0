package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.membership.trust.StoreTrust;

/**
 * Whether a node that has no store is one of a new cluster. Its folder cannot say, since a copy of
 * that may start at any later time. So the cluster's folder holds one permit for each founder,
 * which is used up when the node starts beside it, or by {@code cluster begin}.
 */
public record Founding(NodeDirectory node) {
  private static final String PERMITS = "permits";

  private static Path permit(Path cluster, int number) {
    return cluster.resolve(PERMITS).resolve("node-" + number);
  }

  static void issue(Path cluster, int number) {
    Disk.write(permit(cluster, number), "");
  }

  /** A folder from before 0.5.0 does not, and nor does a copy of its map and key. */
  static boolean hasRecord(Path cluster) {
    return Files.exists(cluster.resolve(PERMITS));
  }

  /** The founders that have yet to be told that they are. */
  static List<Integer> pending(Path cluster, int nodes) {
    return IntStream.range(0, nodes).filter(n -> Files.exists(permit(cluster, n))).boxed().toList();
  }

  static void useUp(Path cluster, int number) {
    Disk.delete(permit(cluster, number));
  }

  /** Moves the permits into the nodes' folders. Only for a cluster whose data is of no value. */
  public static void packPermits(Path cluster, int nodes) {
    for (int number : pending(cluster, nodes)) {
      Disk.write(new Founding(ClusterLayout.node(cluster, number)).packedPermit(), "");
      useUp(cluster, number);
    }
  }

  private Path packedPermit() {
    return node.path().resolve("permit");
  }

  /** The node's permit, where it would be if it were in reach. */
  private Path permitOf(int number) {
    Path folder = node.path().toAbsolutePath().normalize();
    Path cluster = folder.resolve("..").normalize();
    return ClusterLayout.node(cluster, number).path().equals(folder)
            && !Files.exists(packedPermit())
        ? permit(cluster, number)
        : packedPermit();
  }

  boolean hasPermit(int number) {
    return Files.exists(permitOf(number));
  }

  /** Lets the node begin, if its permit is in reach. */
  void usePermit(int number, StoreTrust trust) {
    if (hasPermit(number) && trust.begin()) {
      Disk.delete(permitOf(number));
    }
  }
}
