package org.blindrelay.simulation;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;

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
    if (world.scenario.moves()) {
      return !server.isDead() && areOthersSound(world, server);
    }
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

  /**
   * While the map changes, any node may have been a replica beside any other, and an old epoch's
   * replicas must not all forget its end. So one disk at a time is lost. A dead or lost node counts
   * as one until it has been replaced everywhere.
   */
  private static boolean areOthersSound(World world, Server server) {
    return world.servers.stream()
        .filter(other -> !other.equals(server))
        .noneMatch(other -> other.isMissed() || (other.hasLostDisk() && !other.isDead()));
  }

  /** Enough nodes must be left to serve. */
  static boolean mayLoseForGood(World world, Server server) {
    long left =
        world.servers.stream().filter(s -> !s.isDead() && !world.map.isGone(s.node())).count();
    return left > ClusterMap.REPLICAS && mayLoseDisk(world, server, false);
  }

  /** A body may rot, on a server or a device, while all three replicas have a sound copy. */
  static boolean mayRot(World world, ByteString body) {
    if (world.scenario.moves()) {
      return world.scenario.host().keepsAcks()
          && world.ledger.entries().stream()
              .filter(entry -> entry.bodies().contains(body))
              .findFirst()
              .filter(entry -> allHoldIntact(world, entry.item().space(), body))
              .isPresent();
    }
    return world.scenario.host().keepsAcks()
        && world.servers.stream().filter(server -> hasCopy(world, server, body)).count() == 3;
  }

  private static boolean allHoldIntact(World world, Hash space, ByteString body) {
    return world.map.partitionOf(space).members().stream()
        .allMatch(n -> !world.map.isGone(n) && hasCopy(world, world.servers.get(n), body));
  }

  /** A part is no copy on a node that lacks its item, since that node is free to reclaim it. */
  private static boolean hasCopy(World world, Server server, ByteString body) {
    return server.disk().holdsIntact(body)
        && world.ledger.entries().stream()
            .filter(entry -> entry.parts().contains(body))
            .allMatch(entry -> server.disk().bodies().contains(entry.body()));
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
