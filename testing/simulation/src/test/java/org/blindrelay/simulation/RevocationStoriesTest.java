package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Test;

/** How a revocation reaches each of seven nodes, of which four hold no partition. */
class RevocationStoriesTest {
  private final Quay quay = new Quay(HONEST, 7, 3, 10 * MILLI);

  @Test
  void everyNodeHasItByTheTimeItIsAcked() {
    revokeAnna();
    quay.upToDate(quay.admin);
    for (Server gateway : quay.world.servers) {
      assertThat(turnsAnnaAway(gateway, this::spreadsEntries))
          .as("node %d", gateway.node())
          .isTrue();
    }
  }

  @Test
  void aNodeThatWasCutOffLearnsItWithoutARestart() {
    Server replica = quay.world.servers.get(quay.world.map.partitions().get(0).members().get(0));
    Server spare = spare();
    revokeAnna();
    quay.loses = (from, frame) -> touches(from, replica) || touches(from, spare);
    quay.upToDate(quay.admin);
    quay.loses = (from, frame) -> false;
    quay.scheduler.sleep(10 * SECOND);

    assertThat(turnsAnnaAway(replica, this::spreadsEntries)).isTrue();
    // The spare has spoken to nobody. The replicas refuse what it forwards, and then tell it.
    assertThat(turnsAnnaAway(spare, (from, frame) -> false)).isTrue();
  }

  @Test
  void itIsNotAckedWhileMostNodesAreOutOfReach() {
    Set<Program> replicas = new HashSet<>();
    quay.world
        .map
        .partitions()
        .get(0)
        .members()
        .forEach(node -> replicas.add(quay.world.servers.get(node).program()));
    revokeAnna();
    quay.loses =
        (from, frame) ->
            (isGossip(from, frame)
                    && replicas.contains(from.program())
                        != replicas.contains(from.other().program()))
                || (Quay.sends(quay.admin, from) && !replicas.contains(from.other().program()));
    SyncResult result = quay.sync(quay.admin);
    assertThat(result.upToDate()).isFalse();
    assertThat(Quay.core(quay.admin).status().unackedItems()).isPositive();

    quay.loses = (from, frame) -> false;
    quay.upToDate(quay.admin);
    assertThat(turnsAnnaAway(spare(), this::spreadsEntries)).isTrue();
  }

  @Test
  void aLateEditIsHeldAlthoughOneReplicaOfTheQuorumLacksIt() {
    Hash space = quay.found(quay.anna, quay.ben);
    List.of(quay.admin, quay.anna, quay.ben).forEach(quay::upToDate);
    List<Server> replicas =
        quay.world.map.partitions().get(0).members().stream().map(quay.world.servers::get).toList();
    revokeAnna();
    quay.loses = (from, frame) -> frame.hasLocate();
    quay.sync(quay.admin);
    quay.edit(quay.anna, space, 1);
    quay.meet(quay.anna, quay.ben);
    quay.loses = (from, frame) -> touches(from, replicas.get(0));
    quay.upToDate(quay.ben);

    // The first replica is back, but has fetched nothing yet. The second has gone.
    boolean[] asked = {false};
    quay.loses =
        (from, frame) -> {
          asked[0] |= frame.hasCutoff() && from.program().equals(replicas.get(0).program());
          return touches(from, replicas.get(1))
              || (!asked[0] && frame.hasGet() && from.program().equals(replicas.get(0).program()));
        };
    quay.scheduler.sleep(30 * SECOND);
    quay.syncPatiently(quay.admin);

    assertThat(Quay.core(quay.admin).status().heldChanges()).isPositive();
    assertThat(Quay.core(quay.admin).status().notices())
        .noneMatch(each -> each.contains("revoked"));
  }

  @Test
  void aNodeThatIsStillCutOffServesNobodyOnceItIsAcked() {
    Hash space = crewed();
    quay.edit(quay.admin, space, 1);
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(5 * SECOND);
    Server lone = replicas().get(0);
    revokeAnna();
    quay.loses = (from, frame) -> touches(from, lone);
    quay.upToDate(quay.admin);

    List<Frame> served = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          boolean hers = Quay.sends(quay.anna, from) || Quay.sends(quay.anna, from.other());
          if (hers && (frame.hasObjects() || frame.hasAnswer() || frame.hasReceipt())) {
            served.add(frame);
          }
          return hers != touches(from, lone);
        };
    quay.edit(quay.anna, space, 1);
    quay.sync(quay.anna);
    assertThat(served).isEmpty();
  }

  @Test
  void aNodeThatLostItsDiskDoesNotVouchForOneThatMissedIt() {
    crewed();
    Server missed = replicas().get(0);
    Server wiped = replicas().get(1);
    Disk old = wiped.disk().backUp();
    revokeAnna();
    quay.loses = (from, frame) -> touches(from, missed);
    quay.upToDate(quay.admin);

    boolean[] answered = {false};
    quay.loses =
        (from, frame) -> {
          answered[0] |= frame.hasAnswer() && Quay.sends(quay.anna, from.other());
          return quay.world.servers.stream()
              .anyMatch(each -> !each.equals(missed) && !each.equals(wiped) && touches(from, each));
        };
    wiped.replaceDisk(old, quay.scheduler.now());
    quay.scheduler.sleep(20 * SECOND);
    quay.sync(quay.anna);
    assertThat(answered[0]).isFalse();
  }

  @Test
  void itIsNotAckedWhileTwoReplicasOfAPartitionAreOutOfReach() {
    revokeAnna();
    quay.loses =
        (from, frame) -> touches(from, replicas().get(0)) || touches(from, replicas().get(1));
    quay.sync(quay.admin);
    assertThat(Quay.core(quay.admin).<Boolean>with(parts -> parts.standing().hasUnsent())).isTrue();
  }

  @Test
  void aLateEditIsHeldAndSavedWorkStaysAfterEveryReplicaWasRebuilt() {
    List<Disk> empty =
        replicas().stream()
            .map(each -> new Disk(quay.scheduler, MILLI, quay.world.ledger::originals))
            .toList();
    Hash space = crewed();
    quay.edit(quay.anna, space, 2);
    quay.upToDate(quay.anna);
    revokeAnnaWithoutRemovingHer();
    quay.edit(quay.anna, space, 1);
    quay.meet(quay.anna, quay.ben);
    quay.upToDate(quay.ben);

    for (int i = 0; i < empty.size(); i++) {
      replicas().get(i).replaceDisk(empty.get(i), quay.scheduler.now());
      quay.scheduler.sleep(SECOND);
      quay.awaitVoting();
    }
    quay.upToDate(quay.admin);
    assertThat(Quay.core(quay.admin).status().heldChanges()).isEqualTo(1);
  }

  @Test
  void aReplicaThatHasNotHeardOfItCopiesNoLateEditAsIfItWereEarly() {
    Hash space = crewed();
    Server deaf = replicas().get(0);
    revokeAnna();
    BiPredicate<Socket, Frame> unheard =
        (from, frame) ->
            touches(from, deaf)
                && (isGossip(from, frame) || quay.world.tabletOf(from.program()) != null);
    quay.loses = unheard.or((from, frame) -> frame.hasLocate());
    quay.sync(quay.admin);
    quay.edit(quay.anna, space, 1);
    quay.meet(quay.anna, quay.ben);
    quay.sync(quay.ben);
    quay.scheduler.sleep(10 * SECOND);

    quay.loses = (from, frame) -> touches(from, replicas().get(1));
    quay.scheduler.sleep(30 * SECOND);
    quay.syncPatiently(quay.admin);
    assertThat(Quay.core(quay.admin).status().heldChanges()).isEqualTo(1);
  }

  private Hash crewed() {
    Hash space = quay.found(quay.anna, quay.ben);
    List.of(quay.admin, quay.anna, quay.ben).forEach(quay::upToDate);
    return space;
  }

  private List<Server> replicas() {
    return quay.world.map.partitions().get(0).members().stream()
        .map(quay.world.servers::get)
        .toList();
  }

  private void revokeAnnaWithoutRemovingHer() {
    revokeAnna();
    quay.loses = (from, frame) -> frame.hasLocate();
    quay.sync(quay.admin);
    quay.loses = (from, frame) -> false;
  }

  private void revokeAnna() {
    Quay.core(quay.admin).with(parts -> parts.revoker().revoke(quay.anna.name, Erase.NO));
  }

  private Server spare() {
    return quay.world.servers.stream()
        .filter(server -> !quay.world.map.partitions().get(0).members().contains(server.node()))
        .findFirst()
        .orElseThrow();
  }

  private boolean isGossip(Socket from, Frame frame) {
    return frame.hasRevocations()
        && quay.world.tabletOf(from.program()) == null
        && quay.world.tabletOf(from.other().program()) == null;
  }

  /** Without these a node can learn nothing, but keeps its lease if it lacks nothing. */
  private boolean spreadsEntries(Socket from, Frame frame) {
    return isGossip(from, frame) && frame.getRevocations().getEntriesCount() > 0;
  }

  private static boolean touches(Socket socket, Server server) {
    return socket.program().equals(server.program())
        || socket.other().program().equals(server.program());
  }

  /** Whether that gateway, the only one to hear her, gives the proof and never an answer. */
  private boolean turnsAnnaAway(Server gateway, BiPredicate<Socket, Frame> alsoLost) {
    boolean[] proved = {false};
    boolean[] answered = {false};
    quay.loses =
        (from, frame) -> {
          if (Quay.sends(quay.anna, from.other())) {
            proved[0] |= !frame.getRefusal().getRevocation().isEmpty();
            answered[0] |= frame.hasAnswer();
          }
          return alsoLost.test(from, frame)
              || (Quay.sends(quay.anna, from) && !touches(from, gateway));
        };
    Uplink.sync(
        quay.anna.run(), SyncOptions.defaults().withTimeout(Duration.ofSeconds(200)), result -> {});
    quay.scheduler.sleep(201 * SECOND);
    return proved[0] && !answered[0];
  }
}
