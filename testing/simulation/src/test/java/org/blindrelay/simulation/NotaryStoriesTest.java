package org.blindrelay.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 to 2 hold the one partition, and any others hold nothing. No voter runs. */
class NotaryStoriesTest {
  private static final long NEVER = 100_000 * SECOND;

  private static final class Story {
    final Quay quay;
    final Hash space;
    final Server rebooted;
    final Server dead;
    final Server laggard;

    Story(int nodes) {
      quay = new Quay(HONEST, nodes, 3, 10 * MILLI);
      space = quay.found(quay.anna, quay.ben);
      rebooted = server(0);
      dead = server(1);
      laggard = server(2);
      quay.world.tablets.forEach(quay::upToDate);
      quay.scheduler.sleep(3 * SECOND);
    }

    Server server(int node) {
      return quay.world.servers.get(node);
    }

    void save() {
      quay.edit(quay.anna, space, 1);
      quay.upToDate(quay.anna);
    }

    /** It hears nothing at all, until the caller mends the network. */
    void saveWithoutTheLaggard() {
      quay.loses = (from, frame) -> joins(laggard.program(), from);
      save();
    }

    void mend() {
      quay.loses = (from, frame) -> false;
    }

    void assertServesTheEdit() {
      assertThat(within(15, () -> isIn(Phase.VOTING, rebooted))).isTrue();
      assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(1);
      save();
    }

    void assertWaits() {
      assertThat(within(60, () -> isIn(Phase.VOTING, rebooted))).isFalse();
      assertThat(quay.sync(quay.ben).upToDate()).isFalse();
    }

    boolean within(int seconds, BooleanSupplier condition) {
      return quay.scheduler.await(seconds * SECOND, condition);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 19, 20, 21, 60})
  void aNodeThatRebootsAnyTimeAfterADeathServes(int seconds) {
    Story story = new Story(4);
    story.saveWithoutTheLaggard();
    story.dead.kill(NEVER);
    story.mend();
    story.quay.scheduler.sleep(seconds * SECOND);
    reboot(story.rebooted);

    story.assertServesTheEdit();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void afterAPowerCutAllButOneServeHoweverFarApartTheyReturn(int seconds) {
    Story story = new Story(4);
    story.saveWithoutTheLaggard();
    story.dead.kill(NEVER);
    long last = story.quay.scheduler.now() + seconds * SECOND;
    reboot(story.rebooted);
    reboot(story.laggard);
    story.server(3).cutPower(last);
    story.server(3).loseMark();
    story.mend();
    story.quay.scheduler.sleep(seconds * SECOND + MILLI);

    story.assertServesTheEdit();
  }

  @Test
  void aCopyFromJustBeforeTheEditIsRefutedAndTakesNoVouch() {
    Story story = new Story(4);
    Disk old = story.rebooted.disk().backUp();
    story.saveWithoutTheLaggard();
    story.dead.kill(NEVER);
    putBack(story.rebooted, old);
    story.mend();
    story.quay.scheduler.sleep(SECOND);
    story.rebooted.vouch();
    story.assertWaits();

    assertThat(story.rebooted.knowsThatItWentBack()).isTrue();
    story.dead.kill(0);
    story.assertServesTheEdit();
  }

  @Test
  void norIsItProvedByTheNotariesThatMissedTheEdit() {
    Story story = new Story(4);
    Disk old = story.rebooted.disk().backUp();
    story.saveWithoutTheLaggard();
    story.dead.kill(NEVER);
    story.server(3).kill(NEVER);
    putBack(story.rebooted, old);
    story.mend();

    story.assertWaits();
  }

  @Test
  void norByANotaryWhoseOwnStoreWasLost() {
    Story story = new Story(4);
    Disk old = story.rebooted.disk().backUp();
    story.saveWithoutTheLaggard();
    story.dead.kill(NEVER);
    story.server(3).replaceDisk(story.quay.world.newDisk(), 0);
    putBack(story.rebooted, old);
    story.mend();

    story.assertWaits();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void twoOldCopiesThatArePutBackTogetherWaitForTheOperator(int nodes) {
    Story story = new Story(nodes);
    Disk first = story.rebooted.disk().backUp();
    Disk second = story.dead.disk().backUp();
    story.quay.loses =
        (from, frame) ->
            joins(story.laggard.program(), from)
                && (frame.hasPut() || NetworkFaults.carriesItems(frame));
    story.save();
    story.quay.scheduler.sleep(2 * SECOND);
    story.laggard.kill(story.quay.scheduler.now() + 30 * SECOND);
    putBack(story.rebooted, first);
    putBack(story.dead, second);
    story.mend();

    story.assertWaits();
    assertThat(List.of(story.rebooted, story.dead)).allMatch(one -> isIn(Phase.UNCONFIRMED, one));
  }

  @Test
  void soDoTwoCopiesFromBeforeTheReleaseThatSendsNotes() {
    Story story = new Story(3);
    Disk first = withoutWatermark(story.rebooted.disk().backUp());
    Disk second = withoutWatermark(story.dead.disk().backUp());
    story.laggard.kill(NEVER);
    story.save();
    putBack(story.rebooted, first);
    putBack(story.dead, second);
    story.laggard.kill(0);

    story.assertWaits();
    assertThat(List.of(story.rebooted, story.dead)).allMatch(one -> isIn(Phase.UNCONFIRMED, one));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void theEarlierReleaseCannotReadAStoreThatHasHadNotaries(int nodes) {
    Story story = new Story(nodes);
    story.quay.world.servers.stream().skip(1).forEach(other -> other.kill(NEVER));
    story.quay.scheduler.sleep(SECOND);
    reboot(story.rebooted);
    story.quay.scheduler.sleep(SECOND);
    story.rebooted.vouch();
    story.quay.scheduler.sleep(10 * SECOND);
    assertThat(story.rebooted.notaries()).isEmpty();

    Engine engine =
        story.rebooted.disk().backUp().open(new Program(new Scheduler(1, null), "0.5.0", 1));
    Decoder row = new Decoder(engine.get(Engine.Table.PRIVATE, "fsync".getBytes(UTF_8)));
    assertThat(catchThrowable(row::varint) instanceof FormatException).isEqualTo(nodes == 4);
  }

  private static Disk withoutWatermark(Disk disk) {
    Engine engine = disk.open(new Program(new Scheduler(1, null), "0.5.0", 1));
    engine.write(new Batch().delete(Engine.Table.PRIVATE, "trust".getBytes(UTF_8)));
    engine.sync();
    return disk;
  }

  @Test
  void threeNodesBesideADeathAskForAVouch() {
    Story story = new Story(3);
    story.saveWithoutTheLaggard();
    story.dead.kill(NEVER);
    List<Server> both = List.of(story.rebooted, story.laggard);
    both.forEach(NotaryStoriesTest::reboot);
    story.mend();
    story.assertWaits();
    assertThat(both).allMatch(one -> isIn(Phase.UNVOUCHED, one));

    both.forEach(Server::vouch);
    story.assertServesTheEdit();
  }

  @Test
  void onThreeNodesAPeerThatKnowsBetterOverrulesAVouch() {
    Story story = new Story(3);
    Disk old = story.rebooted.disk().backUp();
    story.save();
    story.quay.scheduler.sleep(2 * SECOND);
    story.saveWithoutTheLaggard();
    story.dead.kill(NEVER);
    putBack(story.rebooted, old);
    story.mend();
    story.quay.scheduler.sleep(MILLI);
    story.rebooted.vouch();

    story.assertWaits();
  }

  @Test
  void anOldCopyThatLosesPowerJustAsItHasCaughtUpTakesAVouch() {
    Story story = withARefutedCopy();
    assertThat(story.within(30, () -> !story.rebooted.knowsThatItWentBack())).isTrue();
    story.dead.kill(NEVER);
    List<Server> both = List.of(story.rebooted, story.laggard);
    both.forEach(NotaryStoriesTest::reboot);
    story.assertWaits();

    both.forEach(Server::vouch);
    story.assertServesTheEdit();
  }

  @Test
  void butNoneIfItLosesPowerBefore() {
    Story story = withARefutedCopy();
    story.quay.scheduler.sleep(500 * MILLI);
    assertThat(isIn(Phase.VOTING, story.rebooted)).isFalse();
    story.dead.kill(NEVER);
    reboot(story.rebooted);
    story.quay.scheduler.sleep(SECOND);
    story.rebooted.vouch();

    story.assertWaits();
  }

  private static Story withARefutedCopy() {
    Story story = new Story(3);
    Disk old = story.rebooted.disk().backUp();
    story.save();
    story.quay.scheduler.sleep(2 * SECOND);
    putBack(story.rebooted, old);
    assertThat(story.within(5, () -> story.quay.world.counts.containsKey("store is refuted")))
        .isTrue();
    return story;
  }

  @Test
  void aTwinSignsNothingOnceACopyOfItsDiskIsProved() {
    Story story = new Story(4);
    Program twin = story.rebooted.program();
    Program peer = story.dead.program();
    story.quay.scheduler.sleep(60 * SECOND);
    story.quay.loses = (from, frame) -> joins(twin, from) && !joins(peer, from);
    story.rebooted.replaceLeavingGhost(story.rebooted.disk().backUp(), NEVER);
    assertThat(story.within(15, () -> story.quay.world.counts.containsKey("store is proved")))
        .isTrue();

    story.quay.world.network.tap(
        (from, frame) -> {
          assertThat(from.program().equals(twin) && (frame.hasReplica() || frame.hasNews()))
              .isFalse();
          return List.of(frame);
        });
    story.save();
    story.quay.scheduler.sleep(10 * SECOND);
    story.mend();
    assertThat(story.within(15, () -> !story.rebooted.hasGhost())).isTrue();
    story.assertServesTheEdit();
  }

  @Test
  void aSilentNotaryIsReplacedAndTakenBack() {
    Story story = new Story(7);
    List<Integer> first = List.of(1, 2, 3, 4, 5);
    assertThat(story.rebooted.notaries()).isEqualTo(first);
    story.server(3).kill(NEVER);
    assertThat(story.within(25, () -> story.rebooted.notaries().equals(List.of(1, 2, 4, 5, 6))))
        .isTrue();
    story.server(3).kill(0);
    assertThat(story.within(5, () -> story.rebooted.notaries().equals(first))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7})
  void twoDeathsAtOnceHoldUpNoPartitionThatKeepsAQuorum(int nodes) {
    Story story = new Story(nodes);
    story.dead.kill(NEVER);
    story.server(3).kill(NEVER);
    story.quay.edit(story.quay.anna, story.space, 1);

    assertThat(
            story.within(60, () -> story.rebooted.lacksNotaries() || story.laggard.lacksNotaries()))
        .isFalse();
    story.quay.upToDate(story.quay.anna);
    reboot(story.rebooted);
    story.assertServesTheEdit();
  }

  @Test
  void aNodeWhoseNotariesNearlyAllDieTogetherKeepsItsProofUntilOneIsBack() {
    Story story = new Story(10);
    List.of(4, 5, 6, 7).forEach(node -> story.server(node).kill(NEVER));
    story.save();
    story.quay.scheduler.sleep(90 * SECOND);
    assertThat(story.laggard.notaries()).containsExactly(3, 4, 5, 6, 7);
    story.dead.kill(NEVER);
    story.server(4).kill(0);
    story.assertServesTheEdit();
    assertThat(story.quay.world.counts).doesNotContainKey("server leaves its notaries");
  }

  @Test
  void orItCatchesUpAndChoosesOthersOnceItIsVouchedFor() {
    Story story = new Story(10);
    assertThat(story.laggard.notaries()).containsExactly(3, 4, 5, 6, 7);
    List.of(4, 5, 6, 7).forEach(node -> story.server(node).kill(NEVER));
    story.save();

    story.laggard.vouch();
    assertThat(story.within(60, () -> story.laggard.notaries().equals(List.of(3, 8, 9, 0, 1))))
        .isTrue();
    story.dead.kill(NEVER);
    story.assertServesTheEdit();
  }

  @Test
  void ofFiveNodesOneMayLosePowerEarlyAndAnotherStayDown() {
    Story story = new Story(5);
    story.server(3).kill(NEVER);
    story.quay.scheduler.sleep(40 * SECOND);
    story.saveWithoutTheLaggard();
    story.dead.kill(NEVER);
    List.of(0, 2, 3, 4).forEach(node -> reboot(story.server(node)));
    story.mend();

    story.assertServesTheEdit();
  }

  @Test
  void aNodeThatTwoMissingNotariesCannotProveStillVotesWhereItsPeersAnswer() {
    Quay quay = new Quay(1, new Scenario(HONEST, 7, 4, 1, 3, 0, 0, 0), 20 * MILLI);
    quay.scheduler.sleep(5 * SECOND);
    List<Integer> whole = quay.world.map.partitions().get(0).replicas();
    List<Server> servers = quay.world.servers;
    List<Server> dead =
        servers.stream().filter(one -> !whole.contains(one.node())).limit(3).toList();
    servers.forEach(NotaryStoriesTest::reboot);
    quay.scheduler.sleep(MILLI);
    dead.forEach(one -> one.kill(NEVER));

    assertThat(
            quay.scheduler.await(
                30 * SECOND, () -> whole.stream().allMatch(node -> servers.get(node).votesIn(0))))
        .isTrue();
    assertThat(whole).anyMatch(node -> servers.get(node).notaries().isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 4", "2, 5", "3, 0", "4, 6", "6, 2"})
  void afterAPowerCutAllServeThoughOneStaysDownAndAnotherBootsLate(int dead, int slow) {
    Quay quay = new Quay(1, new Scenario(HONEST, 7, 12, 1, 3, 0, 0, 0), 20 * MILLI);
    Hash space = quay.found(quay.anna, quay.ben);
    quay.world.tablets.forEach(quay::upToDate);
    quay.scheduler.sleep(5 * SECOND);
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    List<Server> servers = new ArrayList<>(quay.world.servers);
    servers.get(slow).cutPower(quay.scheduler.now() + 60 * SECOND);
    servers.get(slow).loseMark();
    servers.remove(dead).kill(NEVER);
    servers.stream().filter(one -> one.node() != slow).forEach(NotaryStoriesTest::reboot);
    quay.scheduler.sleep(60 * SECOND);
    assertThat(servers).anyMatch(one -> isIn(Phase.VOTING, one) && one.notaries().size() < 5);

    assertThat(quay.scheduler.await(15 * SECOND, () -> servers.stream().allMatch(Server::isVoting)))
        .isTrue();
    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(1);
  }

  /** A node that was vouched for while its notaries were down has none. */
  @Test
  void aProvedNodeBesideAnUnprovedOneSaysThatAVouchWouldDo() {
    Story story = new Story(4);
    story.laggard.kill(NEVER);
    story.server(3).kill(NEVER);
    story.quay.scheduler.sleep(5 * SECOND);
    List.of(story.rebooted, story.dead).forEach(Server::vouch);
    story.quay.scheduler.sleep(3 * SECOND);
    List.of(story.rebooted, story.dead).forEach(Server::vouch);
    story.quay.scheduler.sleep(20 * SECOND);
    story.save();
    story.dead.kill(NEVER);
    List.of(0, 2, 3).forEach(node -> reboot(story.server(node)));
    story.assertWaits();
    assertThat(List.of(story.rebooted, story.laggard)).allMatch(one -> isIn(Phase.UNVOUCHED, one));

    story.rebooted.vouch();
    story.assertServesTheEdit();
  }

  private static void reboot(Server server) {
    server.cutPower(0);
    server.loseMark();
  }

  private static void putBack(Server server, Disk copy) {
    server.replaceDisk(copy, 0);
    server.loseMark();
  }

  private static boolean joins(Program program, Socket socket) {
    return socket.program().equals(program) || socket.other().program().equals(program);
  }

  private static boolean isIn(Phase phase, Server server) {
    List<PartitionReport> reports = server.report();
    return reports != null && reports.stream().anyMatch(report -> report.phase() == phase);
  }
}
