package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.replica.BlindMirror;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All that the former host acked reaches the new one from the mirror. No tablet but the
 * administrator's ever reaches the new cluster, and that one has none of the work.
 */
@Tag("slow")
class MoveTailTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void workAndFaultsFallBetweenEachTwoSteps(long seed) {
    Move move = new Move(seed);
    Scheduler dice = move.quay.scheduler;
    move.relocation.mirror = dice.chance(0.7) ? move.mirror : null;
    List<Runnable> steps =
        List.of(move::found, move::sign, move::saveNotice, move.relocation::tellFormerCluster);
    long admittedAfter = dice.span(0, steps.size() + 2);

    for (int step = 0; step < steps.size(); step++) {
      move.workAndStrike();
      steps.get(step).run();
      if (step == admittedAfter) {
        move.mirror.follow(move.world.map);
      }
    }
    move.workAndStrike();
    move.close();

    move.assertFinishesWithAll();
  }

  @Test
  void itIsUnfinishedWhileAFormerReplicaMayStillAck() {
    Move move = new Move(1);
    move.found();
    move.sign();
    move.saveNotice();
    move.world.network.tap(
        (from, frame) ->
            List.of(
                frame.getFeed().getClosed() && !move.isAt(move.formerServers.get(0), from)
                    ? frame.toBuilder().setFeed(frame.getFeed().toBuilder().clearClosed()).build()
                    : frame));
    move.close();

    assertThat(move.quay.scheduler.await(90 * SECOND, move::isFinished)).isFalse();
    assertThat(move.status().waitsFor()).singleElement().asString().contains("close");
    assertThat(move.status().formerAsOf()).isPositive();
  }

  @Test
  void itIsUnfinishedWhileANewReplicaTakesNothingAndTheAuditAccusesNobody() {
    Move move = new Move(1);
    move.found();
    move.sign();
    move.saveNotice();
    move.close();
    move.dropsOffers = true;
    move.mirror.follow(move.world.map);

    assertThat(move.quay.scheduler.await(90 * SECOND, move::isFinished)).isFalse();
    assertThat(move.mirror.audit().losses()).isZero();

    move.dropsOffers = false;
    move.assertFinishesWithAll();
    assertThat(move.mirror.audit().unanswered()).isZero();
  }

  @Test
  void aRevocationThatOnlyTheFormerHostAckedIsHandedOverToo() {
    Move move = new Move(1);
    Tablet deputy = move.quay.anna;
    core(move.admin).run(() -> core(move.admin).workspace().administration().promote(deputy.name));
    List.of(move.admin, deputy).forEach(move.quay::upToDate);
    move.found();
    move.sign();
    move.saveNotice();
    core(deputy).with(parts -> parts.revoker().revoke(move.quay.ben.name, Erase.NO));
    move.quay.upToDate(deputy);
    move.close();

    move.assertFinishesWithAll();

    move.quay.upToDate(move.admin);
    assertThat(core(move.admin).revocations().list().isRevoked(move.quay.ben.id)).isTrue();
  }

  @Test
  void aSecondMoveWaitsForTheFirstHostAndHandsOverItsTail() {
    Move move = new Move(1);
    Relocation first = move.relocation;
    move.found();
    move.sign();
    move.saveNotice();
    move.mirror.follow(move.world.map);
    move.quay.scheduler.sleep(20 * SECOND);
    move.relocation = new Relocation(move.world);
    move.found();
    move.sign();
    move.saveNotice();
    move.close();

    assertThat(move.quay.scheduler.await(90 * SECOND, move::isFinished)).isFalse();
    assertThat(move.status().waitsFor())
        .singleElement()
        .asString()
        .contains("close", move.formerServers.get(0).toString());

    move.quay.edit(move.quay.anna, move.spaces.get(0), 1);
    move.quay.upToDate(move.quay.anna);
    move.relocation = first;
    move.close();
    move.assertFinishesWithAll();
  }

  @Test
  void aHostThatWasHandedOverIsNotWaitedForAgain() {
    Move move = new Move(1);
    move.found();
    move.sign();
    move.saveNotice();
    move.close();
    move.assertFinishesWithAll();
    move.formerServers.forEach(Server::die);
    move.mirror.follow(move.world.map);

    move.relocation = new Relocation(move.world);
    move.found();
    move.sign();
    move.saveNotice();
    move.close();

    move.assertFinishesWithAll();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFormerHostsDatesOfARevokedTabletsWorkAreHandedOver(boolean mirrorHasItFirst) {
    Move move = new Move(1);
    Quay quay = move.quay;
    Hash space = move.spaceWithoutAdministrator();
    move.found();
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    if (mirrorHasItFirst) {
      quay.scheduler.sleep(20 * SECOND);
    }
    Hash saved = requireNonNull(core(quay.ben).lastOwnBundle(space));
    core(move.admin).with(parts -> parts.revoker().revoke(quay.ben.name, Erase.NO));
    quay.upToDate(move.admin);
    quay.scheduler.sleep(20 * SECOND);
    move.sign();
    move.saveNotice();
    move.close();
    move.assertFinishesWithAll();

    assertThat(move.heldOnceSettled(space)).isEmpty();
    assertThat(Quay.inOrder(quay.anna, space)).extracting(Item::id).contains(saved);
  }

  @Test
  void butNotThoseOfAFormerHostThatMissedTheRevocation() {
    Move move = new Move(1);
    Quay quay = move.quay;
    Hash space = move.spaceWithoutAdministrator();
    move.found();
    core(move.admin).with(parts -> parts.revoker().revoke(quay.ben.name, Erase.NO));
    move.sign();
    move.saveNotice();
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(20 * SECOND);
    move.close();
    move.assertFinishesWithAll();

    assertThat(move.heldOnceSettled(space)).containsExactly(core(quay.ben).lastOwnBundle(space));
  }

  private static final class Move {
    final Quay quay;
    final World world;
    final Tablet admin;
    final MirrorHost mirror;
    final List<Server> formerServers;
    final List<Hash> spaces;
    Relocation relocation;
    boolean dropsOffers;

    Move(long seed) {
      quay = new Quay(seed, new Scenario(Scenario.Host.FORGETFUL, 4, 3, 2, 3, 0, 0, 0), 10 * MILLI);
      world = quay.world;
      admin = quay.admin;
      quay.stopScrubbing();
      spaces = List.of(quay.found(quay.anna, quay.ben), quay.found(quay.anna, quay.ben));
      world.tablets.forEach(quay::upToDate);
      mirror = new MirrorHost(world);
      relocation = new Relocation(world);
      formerServers = List.copyOf(world.servers);
      quay.loses = this::loses;
      quay.attach(quay.anna, spaces.get(0), 100_000);
      quay.upToDate(quay.anna);
      assertThat(quay.scheduler.await(60 * SECOND, mirror.isCurrentFromNow())).isTrue();
    }

    private boolean loses(Socket from, Frame frame) {
      boolean isToNew =
          world.servers.stream()
              .anyMatch(one -> !formerServers.contains(one) && isAt(one, from.other()));
      return (isToNew && (Quay.sends(quay.anna, from) || Quay.sends(quay.ben, from)))
          || (dropsOffers && frame.hasHandover());
    }

    boolean isAt(Server server, Socket socket) {
      return socket.program().host().equals(server.toString());
    }

    void found() {
      relocation.foundCluster();
      quay.awaitVoting();
    }

    void sign() {
      relocation.sign(core(admin), world.map);
    }

    void saveNotice() {
      assertThat(quay.syncPatiently(admin).problems()).isEmpty();
    }

    void close() {
      for (int tries = 0; tries < 5 && !relocation.isClosed(); tries++) {
        relocation.tellFormerCluster();
        quay.scheduler.await(25 * SECOND, relocation::isClosed);
      }
      assertThat(relocation.isClosed()).isTrue();
    }

    /** Syncs may still be under way when it returns. */
    void workAndStrike() {
      Scheduler dice = quay.scheduler;
      for (Tablet tablet : List.of(quay.anna, quay.ben)) {
        quay.edit(tablet, dice.pick(spaces), 1);
        if (dice.chance(0.5)) {
          quay.attach(tablet, dice.pick(spaces), 150_000);
        }
        Uplink.sync(tablet.run(), SyncOptions.defaults(), result -> {});
      }
      if (dice.chance(0.5)) {
        Server victim = dice.pick(dice.chance(0.5) ? formerServers : world.servers);
        dice.after(
            dice.span(0, SECOND), () -> victim.cutPower(dice.now() + dice.span(1, 15 * SECOND)));
      }
      if (dice.chance(0.3)) {
        dice.after(dice.span(0, 8 * SECOND), mirror::cutPower);
      }
      dice.sleep(dice.chance(0.5) ? dice.span(1, 100 * MILLI) : dice.span(1, 12 * SECOND));
    }

    Hash spaceWithoutAdministrator() {
      core(admin).run(() -> core(admin).workspace().administration().promote(quay.anna.name));
      List.of(admin, quay.anna).forEach(quay::upToDate);
      Hash space = core(quay.anna).createSpace("crew's own");
      world.spaces.add(space);
      core(quay.anna).grant(space, Map.of(quay.ben.name, Role.WRITER));
      core(quay.anna).remove(space, admin.name);
      List.of(quay.anna, quay.ben).forEach(quay::upToDate);
      return space;
    }

    /** The space's admin reaches the new cluster at last. */
    List<Hash> heldOnceSettled(Hash space) {
      quay.loses = (from, frame) -> false;
      List<RevocationEntry> notices = core(admin).revocations().list().relocations().entries();
      core(quay.anna).run(() -> core(quay.anna).revocations().queue(notices));
      List.of(quay.anna, quay.anna, quay.anna).forEach(quay::upToDate);
      return core(quay.anna).with(parts -> List.copyOf(parts.holds.held(space)));
    }

    BlindMirror.Move status() {
      BlindMirror.Move move = mirror.status().move();
      return move != null ? move : new BlindMirror.Move("", false, 0, 0, List.of());
    }

    boolean isFinished() {
      return status().finished() && status().to().equals(world.map.cluster().toString());
    }

    void assertFinishesWithAll() {
      assertThat(quay.scheduler.await(180 * SECOND, this::isFinished))
          .as(() -> status().toString())
          .isTrue();
      assertNewClusterHasAllThatIsAcked();
      quay.scheduler.sleep(20 * SECOND); // For any ack that was on its way.
      assertNewClusterHasAllThatIsAcked();
    }

    private void assertNewClusterHasAllThatIsAcked() {
      for (Ledger.Entry entry : world.ledger.acked()) {
        assertThat(world.map.partitionOf(entry.item().space()).replicas())
            .as(entry.name())
            .filteredOn(
                node -> entry.bodies().stream().allMatch(world.servers.get(node)::everFsynced))
            .hasSizeGreaterThanOrEqualTo(2);
      }
    }
  }
}
