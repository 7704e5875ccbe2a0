package org.blindrelay.simulation;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.ClusterMap;

/**
 * The only limits on faults: those past which no protocol could keep P1. Everything that destroys
 * no durable data may happen at any time, to any number of nodes.
 */
final class FaultModel {
  private FaultModel() {}

  /**
   * A disk may be lost if, in each of its partitions, the other two replicas have caught up since
   * they last lost one; or if one has not, but the third holds all that either loser ever fsynced.
   * In that second case neither may have an old process still running, or leave one.
   */
  static boolean mayLoseDisk(World world, Server server, boolean leavingGhost) {
    for (ClusterMap.Partition partition : world.map.partitions()) {
      List<Server> others =
          partition.replicas().stream()
              .filter(node -> node != server.node())
              .map(world.servers::get)
              .toList();
      if (others.size() == 2 && others.stream().anyMatch(Server::isRecovering)) {
        Server loser = others.get(others.get(0).isRecovering() ? 0 : 1);
        Server third = others.get(others.get(0).isRecovering() ? 1 : 0);
        if (leavingGhost
            || server.hasGhost()
            || loser.hasGhost()
            || third.isRecovering()
            || !holdsAllOf(world, partition, third, server.everFsynced())
            || !holdsAllOf(world, partition, third, loser.everFsynced())) {
          return false;
        }
      }
    }
    return true;
  }

  /** A body may rot, on a server or a device, while all three replicas have a sound copy. */
  static boolean mayRot(World world, ByteString body) {
    return world.scenario.host().keepsAcks()
        && world.servers.stream().filter(server -> server.disk().holdsIntact(body)).count() == 3;
  }

  private static boolean holdsAllOf(
      World world, ClusterMap.Partition partition, Server holder, Set<ByteString> bodies) {
    return world.ledger.entries().stream()
        .filter(entry -> world.map.partitionOf(entry.item().space()).equals(partition))
        .flatMap(entry -> entry.bodies().stream())
        .filter(bodies::contains)
        .allMatch(holder.disk()::holdsIntact);
  }
}
