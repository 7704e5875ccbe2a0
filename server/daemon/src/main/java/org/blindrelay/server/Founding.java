package org.blindrelay.server;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Whether a node's empty store is that of a new cluster. Its folder cannot say, since a copy of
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

  private Path mark() {
    return node.path().resolve("unexplained");
  }

  /** The same mark inside the store, since another store may be mounted over this one. */
  private Path markInStore() {
    return node.data().resolve("unexplained");
  }

  /** Whether this store never caught up, and the node has run on another since. */
  boolean isStandIn() {
    return Files.exists(markInStore()) && !isUnexplained();
  }

  /** Call it before an empty store is made. */
  void beginsEmpty() {
    Disk.write(
        mark(),
        "Store "
            + UUID.randomUUID()
            + " began empty, and nobody has said that its cluster is new.\n");
  }

  /** Call it once it is made. A store that is merely mounted meanwhile gets a mark with no text. */
  void storeMade() {
    if (isUnexplained()) {
      Disk.write(markInStore(), "This store began empty.\n");
    }
  }

  /** Whether there is no store, or this very one began empty and has yet to catch up. */
  boolean lacksStore() {
    return !node.store().exists() || !Disk.readIfThere(markInStore()).isEmpty();
  }

  /** A text that no other store has, or an empty one once it is explained. */
  String unexplainedAs() {
    return Disk.readIfThere(mark());
  }

  /** Takes the node's permit, if that is in reach. */
  void storeOpened(int number) {
    Path folder = node.path().toAbsolutePath().normalize();
    Path cluster = folder.resolve("..").normalize();
    Path permit =
        ClusterLayout.node(cluster, number).path().equals(folder) && !Files.exists(packedPermit())
            ? permit(cluster, number)
            : packedPermit();
    if (Files.exists(permit)) {
      explained();
      Disk.delete(permit);
    } else if (isUnexplained() && !Files.exists(markInStore())) {
      Disk.write(markInStore(), "");
    }
  }

  boolean isUnexplained() {
    return Files.exists(mark());
  }

  /** The cluster is new, or the node has caught up. */
  void explained() {
    Disk.delete(markInStore());
    Disk.delete(mark());
  }
}
