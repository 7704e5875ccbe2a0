package org.blindrelay.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Fences;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.simulation.machine.Violation;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.ReplicaHeader;

/**
 * What a start from one peer rests on. A breach needs several more faults to lose anything, so each
 * rule is checked for itself, in the frames between replicas.
 */
final class FenceChecks implements Network.Tap {
  private final World world;

  /** Only on one socket do frames leave in the order in which they were made. */
  private record Sender(Socket socket, long process) {}

  /** The latest fence that each has named. */
  private final Map<Sender, Long> named = new HashMap<>();

  /** A host has sent its feed of a partition to a process. */
  private record Answered(Program process, int partition, String host) {}

  private final Set<Answered> answered = new HashSet<>();

  /** By process, the epoch in which it has yet to be seen voting. */
  private final Map<Long, Long> startingIn = new HashMap<>();

  FenceChecks(World world) {
    this.world = world;
  }

  /** Counts what the newest map has changed. */
  void noteNewestMap() {
    Fences before = world.maps.get(world.maps.size() - 2).fences();
    Fences now = world.map.fences();
    for (int partition = 0; partition < world.map.partitions().size(); partition++) {
      if ((before.of(partition) == null) != (now.of(partition) == null)) {
        world.note(now.of(partition) == null ? "fence lifted" : "replica fenced", now);
      }
      if (!before.registeredIn(partition).containsAll(now.registeredIn(partition))) {
        boolean moving = world.map.partitions().get(partition).move() != null;
        world.note("start from one peer" + (moving ? " during a move" : ""), now);
      }
    }
  }

  @Override
  public List<Frame> pass(Socket from, Frame frame) {
    if (MirrorHost.sends(from) || MirrorHost.sends(from.other())) {
      return List.of(frame);
    }
    ReplicaHeader header = frame.getReplica();
    if (frame.hasFeed()) {
      answered.add(
          new Answered(from.other().program(), header.getPartition(), from.program().host()));
    }
    if (header.getVoting() && world.scenario.host() == Scenario.Host.HONEST) {
      checkInSync(from, header);
      checkRegistered(from, header);
      checkKnowsRegistered(from, header);
    }
    if (frame.hasReplica() && !header.getVoting() && !header.getResumed()) {
      startingIn.put(header.getProcess(), header.getEpoch());
    }
    return List.of(frame);
  }

  /** While the fence stands, a replica that says that it is in sync has all that is acked. */
  private void checkInSync(Socket from, ReplicaHeader header) {
    Fences.Fence fence = world.map.fences().of(header.getPartition());
    if (!header.getInSync() || fence == null || fence.since() != header.getFence()) {
      return;
    }
    for (Server server : world.servers) {
      if (server.program().equals(from.program())) {
        for (Ledger.Entry entry : world.ledger.acked()) {
          if (world.map.partitionNumber(entry.item().space()) == header.getPartition()
              && !server.everFsynced(entry.body())) {
            throw new Violation("fence: " + server + " is in sync without " + entry.name());
          }
        }
      }
    }
  }

  /** A process that votes without a peer's feed is vouched for, or registered. */
  private void checkRegistered(Socket from, ReplicaHeader header) {
    Long epoch = startingIn.remove(header.getProcess());
    if (epoch == null
        || world.servers.stream().anyMatch(one -> one.wasVouchedFor(from.program()))) {
      return;
    }
    int partition = header.getPartition();
    Quorums quorums = new Quorums(world.maps.get(Math.toIntExact(epoch) - 1), partition);
    List<String> hosts = quorums.members().stream().map(Server::host).toList();
    boolean heardAll =
        quorums.peersOf(hosts.indexOf(from.program().host())).stream()
            .allMatch(
                peer ->
                    answered.contains(new Answered(from.program(), partition, hosts.get(peer))));
    if (!heardAll
        && world.maps.stream()
            .flatMap(map -> map.fences().registeredIn(partition).stream())
            .noneMatch(one -> one.process() == header.getProcess())) {
      throw new Violation("fence: " + from.program().host() + " votes unregistered without a peer");
    }
  }

  /** A process that has seen a fence lifted knows of all that started beside it. */
  private void checkKnowsRegistered(Socket from, ReplicaHeader header) {
    long fence = named.merge(new Sender(from, header.getProcess()), header.getFence(), Math::max);
    int partition = header.getPartition();
    if (header.getFence() != 0 || fence == 0) {
      return;
    }
    for (ClusterMap map : world.maps) {
      Fences.Fence then = map.fences().of(partition);
      var placement = map.partitions().get(partition);
      if (then != null && then.since() == fence && placement.epoch() == header.getEpoch()) {
        for (Fences.Registration one : map.fences().registeredIn(partition)) {
          int slot = placement.replicas().indexOf(one.node());
          if (header.getIncarnations(slot).getNumber() < one.incarnation()) {
            throw new Violation(
                "fence: after a lift, slot " + header.getSlot() + " ignores " + one);
          }
        }
      }
    }
  }
}
