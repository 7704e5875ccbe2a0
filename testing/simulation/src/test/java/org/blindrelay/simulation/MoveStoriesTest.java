package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.blindrelay.client.Loss;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.MapCodec;
import org.blindrelay.format.MapEdit;
import org.blindrelay.format.Notice;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Topic;
import org.blindrelay.format.Verifier;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Endangered;
import org.blindrelay.membership.FailureDetector;
import org.blindrelay.membership.Generation;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.PartitionReport.Phase;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.ObjectStore;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.simulation.machine.Weather;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Store;
import org.blindrelay.sync.files.FileReceipts;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Read;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One partition on nodes 0, 1 and 2, moved step by step. Anna is at sea throughout. */
@Tag("slow")
class MoveStoriesTest {
  private Quay quay;
  private World world;
  private Hash space = Hash.ZERO;
  private Set<Server> uninformed = Set.of();

  @BeforeEach
  void sail() {
    sail(Scenario.Host.HONEST);
  }

  private void sail(Scenario.Host host) {
    quay = new Quay(host);
    world = quay.world;
    space = quay.found(quay.anna, quay.ben);
    quay.edit(quay.admin, space, 150);
    List.of(quay.admin, quay.anna, quay.ben).forEach(quay::upToDate);
    quay.scheduler.sleep(3 * SECOND);
    quay.upToDate(quay.anna);
  }

  @Test
  void afterEveryReplicaIsReplacedASyncMovesOnlyWhatIsNew() {
    List.of(0, 1, 2).forEach(this::replace);
    quay.edit(quay.ben, space, 2);
    quay.upToDate(quay.ben);
    quay.edit(quay.anna, space, 1);

    SyncResult result = quay.upToDate(quay.anna);

    assertThat(result.changesReceived()).isEqualTo(2);
    assertThat(result.warnings()).isEmpty();
    assertThat(result.bytesReceived() + result.bytesSent()).isLessThan(12_000);
    assertThat(Quay.core(quay.anna).map()).isEqualTo(world.map);
    await(() -> world.servers.get(0).disk().bodies().isEmpty());
  }

  @Test
  void aTabletWhoseNodesAreAllGoneFindsAnEndorsedNodeAtAnOldAddress() {
    List.of(0, 1, 2).forEach(this::replaceAndSwitchOff);
    assertThat(quay.sync(quay.anna).problems()).anyMatch(p -> p.contains("'org connect'"));

    world.network.alias(Server.host(1), () -> Server.host(5));

    quay.upToDate(quay.anna);
    assertThat(Quay.core(quay.anna).map()).isEqualTo(world.map);
  }

  @Test
  void aNodeThatHasLeftPointsTheWayToThoseThatHaveNot() {
    List.of(0, 1, 2).forEach(this::replaceAndSwitchOff);
    replace(3);
    decide(edit -> edit.setState(3, ClusterMap.State.RETIRED));
    world.network.alias(Server.host(1), () -> Server.host(3));

    quay.upToDate(quay.anna);
    assertThat(Quay.core(quay.anna).map()).isEqualTo(world.map);
  }

  @Test
  void aNodeThatHasLeftPointsTheWayThoughTheTabletsMapClaimsToBeNewer() {
    ClusterMap old = world.map;
    ClusterMap forged =
        new ClusterMap(old.cluster(), 1000, old.nodes(), old.partitions(), List.of());
    Quay.core(quay.anna).adopt(forged);
    List.of(0, 2).forEach(this::replaceAndSwitchOff);
    replace(1);
    decide(edit -> edit.setState(1, ClusterMap.State.RETIRED));
    quay.scheduler.sleep(10 * SECOND);

    quay.upToDate(quay.anna);
    assertThat(Quay.core(quay.anna).map()).isEqualTo(world.map);
  }

  @Test
  void aNodeThatWasCutOffAndReplacedDoesNotKeepATabletFromSearching() {
    String cutOff = Server.host(1);
    quay.loses =
        (from, frame) ->
            !Quay.sends(quay.anna, from)
                && !Quay.sends(quay.anna, from.other())
                && (from.program().host().equals(cutOff)
                    || from.other().program().host().equals(cutOff));
    Server unaware = world.servers.get(1);
    uninformed = Set.of(unaware);
    decide(edit -> edit.setState(1, ClusterMap.State.LOST));
    replace(1);
    List.of(0, 2).forEach(this::replaceAndSwitchOff);
    world.network.alias(Server.host(0), () -> Server.host(5));
    quay.scheduler.sleep(10 * SECOND);
    assertThat(unaware.map()).isEqualTo(Quay.core(quay.anna).map());

    quay.upToDate(quay.anna);
    assertThat(Quay.core(quay.anna).map()).isEqualTo(world.map);
  }

  @Test
  void aTabletThatSyncsOnlyInTheBackgroundFindsThatNodeToo() {
    List.of(0, 1, 2).forEach(this::replaceAndSwitchOff);
    world.network.alias(Server.host(1), () -> Server.host(5));

    Duration wait = Duration.ofSeconds(1);
    BackgroundRun anna = BackgroundRun.start(quay.anna.run(), wait, wait);

    await(() -> anna.status().asOf() != null);
    assertThat(Quay.core(quay.anna).map()).isEqualTo(world.map);
  }

  @Test
  void aStrangerAtAnOldAddressCannotPassOffEvenTheTrueMap() {
    List.of(0, 1, 2).forEach(this::replaceAndSwitchOff);
    Program stranger = new Program(quay.scheduler, Server.host(1), 1);
    world.network.listen(new Network.Service(stranger, Hash.ZERO, world.servers.get(5)::accept));

    assertThat(quay.sync(quay.anna).upToDate()).isFalse();
    assertThat(Quay.core(quay.anna).map().version()).isEqualTo(1);

    Quay.core(quay.anna).connect(ClusterMapJson.print(world.map));
    quay.upToDate(quay.anna);
  }

  @Test
  void aWipedLeaverLearnsTheEpochFromItsOldPeersWithNoAuthority() {
    replace(2);
    Server leaver = world.servers.get(2);
    leaver.replaceDisk(world.newDisk(), quay.scheduler.now());
    quay.scheduler.sleep(SECOND / 10);

    await(leaver::isSettled);
    assertThat(leaver.report()).isEmpty();
  }

  @Test
  void aRestoreBesideADeadOutsiderNamesItAndWaitsOnlyUntilItIsDeclaredLost() {
    List<Server> replicas = List.copyOf(world.servers);
    int outsider = addNode();
    quay.scheduler.sleep(5 * SECOND);
    quay.beginGeneration();
    world.servers.forEach(Server::configure);
    world.servers.get(outsider).die();
    replicas.forEach(one -> one.replaceDisk(one.disk().backUp(), quay.scheduler.now()));
    replicas.forEach(Server::confirm);
    quay.scheduler.sleep(60 * SECOND);
    assertThat(replicas)
        .flatMap(Server::report)
        .extracting(PartitionReport::waitsFor)
        .containsOnly(List.of(outsider));

    decide(edit -> edit.setState(outsider, ClusterMap.State.LOST));

    await(() -> replicas.stream().allMatch(Server::isVoting));
    assertThat(quay.upToDate(quay.admin).losses()).isEmpty();
  }

  @Test
  void aRebootBesideADeadNodeWaitsUntilItIsDeclaredLost() {
    world.servers.get(2).die();
    world.servers.get(0).kill(quay.scheduler.now());
    world.servers.get(0).loseMark();
    assertThat(quay.sync(quay.anna).upToDate()).isFalse();
    assertThat(world.servers.get(0).report())
        .containsExactly(new PartitionReport(0, 1, Phase.UNVOUCHED, List.of(2)));

    decide(edit -> edit.setState(2, ClusterMap.State.LOST));

    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    replace(2);
  }

  @Test
  void aNodeThatIsDeclaredLostAndRunsOnKeepsNoSubscriber() {
    int spare = addNode();
    quay.scheduler.sleep(5 * SECOND);
    quay.upToDate(quay.anna);
    Program gateway = world.servers.get(spare).program();
    quay.loses =
        (from, frame) -> Quay.sends(quay.anna, from.other()) && !from.program().equals(gateway);
    Quay.core(quay.anna).following().coverage().setMetered(true); // So that she has one link.
    Uplink.subscribe(quay.anna.run());
    quay.upToDate(quay.anna);

    quay.scheduler.sleep(SECOND);
    // A forged map of a later version would make her ignore the true one.
    quay.loses = (from, frame) -> frame.hasMapUpdate() && from.program().equals(gateway);
    decide(edit -> edit.setState(spare, ClusterMap.State.LOST));
    quay.scheduler.sleep(5 * SECOND);

    quay.edit(quay.anna, space, 1);
    assertThat(quay.upToDate(quay.anna).changesSent()).isEqualTo(1);
  }

  @Test
  void whatOnlyTheLeaverAndALostStayerHadSurvivesTheMove() {
    quay.loses =
        (from, frame) ->
            from.other().program().host().equals(Server.host(1))
                && (frame.hasPut() || NetworkFaults.carriesItems(frame));
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    world.servers.get(0).die();
    decide(edit -> edit.setState(0, ClusterMap.State.LOST));

    replace(2);
    quay.loses = (from, frame) -> false;

    assertThat(quay.upToDate(quay.anna).changesReceived()).isEqualTo(1);
  }

  /** If the move could end at once, the deaf stayer and the newcomer would ack behind her back. */
  @Test
  void aMoveOutlastsTheLeaseOfAReadThatOneStayerMissed() {
    int newcomer = addNode();
    world.network.place(quay.ben.toString(), MILLI);
    quay.scheduler.sleep(SECOND);
    List<SyncResult> annas = new ArrayList<>();
    int deaf = startSlowLeasedRead(annas::add);

    move((deaf + 1) % 3, newcomer);
    Quay.core(quay.ben).connect(ClusterMapJson.print(world.map));
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);

    await(() -> !annas.isEmpty());
    assertThat(annas.get(0).upToDate()).isTrue();
    assertThat(annas.get(0).changesReceived()).isZero();
    assertThat(quay.upToDate(quay.anna).changesReceived()).isEqualTo(1);
  }

  /** Returns, with Anna's answers held up on their way, the replica that never got her read. */
  private int startSlowLeasedRead(Consumer<SyncResult> done) {
    List<Frame> reads = new ArrayList<>();
    List<String> gateways = new ArrayList<>();
    quay.loses =
        (from, frame) ->
            Quay.sends(quay.anna, from)
                && frame.hasRead()
                && !(reads.add(frame) && gateways.add(from.other().program().host()));
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), done);
    await(() -> !reads.isEmpty());
    int deaf = gateways.get(0).equals(Server.host(0)) ? 1 : 0;
    Read read = reads.get(0).getRead();
    quay.loses =
        (from, frame) ->
            from.other().program().host().equals(Server.host(deaf))
                && frame.getRead().getNonce().equals(read.getNonce());
    world.network.add(
        new Weather(
            Weather.Effect.HOLD,
            (from, to) -> quay.anna.equals(world.tabletOf(to)),
            Frame::hasAnswer,
            1,
            quay.scheduler.now() + read.getLeaseMs() * MILLI * 7 / 10));
    List<Frame> answers = new ArrayList<>();
    world.network.tap(
        (from, frame) -> {
          if (frame.hasAnswer() && Quay.sends(quay.anna, from.other())) {
            answers.add(frame);
          }
          return List.of(frame);
        });
    await(() -> answers.size() >= 2);
    return deaf;
  }

  @Test
  void aClusterRestoredToBeforeAMoveTakesItsTabletsBackWithIt() {
    ClusterMap founded = world.map;
    Runnable restore = quay.backUp();
    replace(2);
    quay.upToDate(quay.anna);
    world.servers.remove(3).die();
    world.map = founded;
    restore.run();

    quay.upToDate(quay.anna);
    assertThat(Quay.core(quay.anna).map()).isEqualTo(founded);
  }

  @Test
  void anEditLostInARollbackIsNoticedOnNewReplicasWhoseLogsHaveGrown() {
    sail(Scenario.Host.FORGETFUL);
    Hash small = quay.found(quay.anna, quay.ben);
    List.of(quay.admin, quay.anna, quay.ben).forEach(quay::upToDate);
    quay.scheduler.sleep(3 * SECOND);
    Runnable restore = quay.backUp();
    quay.edit(quay.anna, small, 1);
    quay.upToDate(quay.anna);
    restore.run();
    List.of(0, 1, 2).forEach(this::replace);
    quay.edit(quay.ben, small, 3);
    quay.upToDate(quay.ben);

    assertThat(quay.upToDate(quay.anna).losses()).hasSize(1);
    assertThat(quay.upToDate(quay.ben).changesReceived()).isEqualTo(1);
  }

  @Test
  void threeFormerReplicasThatAreRestoredTogetherLearnThatTheyHaveLeft() {
    restoreFormerReplicas(() -> {});
    await(() -> world.servers.subList(0, 3).stream().allMatch(this::knowsOrVotes));

    assertThat(quay.upToDate(quay.anna).changesReceived()).isEqualTo(1);
  }

  @Test
  void foundersThatComeBackKnowingNoOtherNodeAreToldThatTheyHaveLeft() {
    quay.scheduler.sleep(SECOND);
    List<Server> founders = List.copyOf(world.servers);
    var backups = founders.stream().map(server -> server.disk().backUp()).toList();
    List.of(0, 1, 2).forEach(this::replace);
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    List.of(0, 1, 2).forEach(node -> decide(edit -> edit.setState(node, ClusterMap.State.RETIRED)));
    founders.forEach(one -> one.replaceDisk(backups.get(one.node()), quay.scheduler.now()));
    quay.scheduler.sleep(SECOND / 10);
    await(() -> founders.stream().allMatch(this::knowsOrVotes));

    assertThat(founders).allMatch(one -> one.map().equals(world.map));
    assertThat(quay.upToDate(quay.anna).changesReceived()).isEqualTo(1);
  }

  // binnacle-1. Each bit is a founder whose machine has not rebooted.
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5, 7})
  void formerReplicasWaitForTheOperatorIfAnyMachineRemembersTheirLeaving(int remembering) {
    List<Server> founders = List.copyOf(world.servers);
    ClusterConfig before = ClusterConfig.founding(world.map);
    var backups = founders.stream().map(server -> server.disk().backUp()).toList();
    List.of(0, 1, 2).forEach(this::replace);
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    List.of(0, 1, 2).forEach(node -> decide(edit -> edit.setState(node, ClusterMap.State.RETIRED)));
    world.servers.subList(3, 6).forEach(one -> one.kill(quay.scheduler.now() + 3600 * SECOND));
    for (Server founder : founders) {
      founder.rememberLeaving();
      founder.swapDisk(
          backups.get(founder.node()), quay.scheduler.now() + quay.scheduler.span(1, 9 * SECOND));
      if ((remembering >> founder.node() & 1) == 0) {
        founder.loseMark();
      }
    }
    quay.scheduler.sleep(30 * SECOND);

    assertThat(quay.sync(quay.anna).upToDate()).isFalse();
    assertThat(founders).flatMap(Server::report).allMatch(one -> one.phase() == Phase.UNCONFIRMED);

    ClusterMap confirmed =
        new Generation(before, 0, Instant.parse("2027-01-01T00:00:00Z")).build().map();
    founders.forEach(one -> one.adopt(confirmed));
    await(
        () ->
            founders.stream()
                .flatMap(one -> requireNonNull(one.report()).stream())
                .allMatch(one -> one.phase() == Phase.VOTING));
  }

  @Test
  void restoredFormerReplicasThatWereCutOffLearnItOnceTheyAreNot() {
    String bystander = Server.host(3);
    restoreFormerReplicas(
        () -> quay.loses = (from, frame) -> from.program().host().equals(bystander));
    quay.scheduler.sleep(60 * SECOND);
    quay.loses = (from, frame) -> false;
    quay.scheduler.sleep(10 * SECOND);

    assertThat(quay.upToDate(quay.anna).changesReceived()).isEqualTo(1);
  }

  @Test
  void emptyReplicasVoteOnlyOnceTheyHaveTakenInWhatAFormerReplicaWasRestoredWith() {
    Server founder = world.servers.get(0);
    var backup = founder.disk().backUp();
    int held = backup.bodies().size();
    List.of(0, 1, 2).forEach(this::replace);
    await(() -> world.servers.stream().allMatch(Server::isSettled));
    List<Server> replicas = List.copyOf(world.servers.subList(3, 6));
    world.servers.forEach(Server::configure);
    founder.replaceDisk(backup, quay.scheduler.now() + 30 * SECOND);
    replicas.forEach(one -> one.replaceDisk(world.newDisk(), quay.scheduler.now()));
    replicas.forEach(Server::confirm);

    quay.scheduler.sleep(20 * SECOND);
    assertThat(replicas)
        .flatMap(Server::report)
        .extracting(PartitionReport::waitsFor)
        .containsExactly(List.of(0), List.of(0), List.of(0));

    await(() -> founder.report() != null && founder.disk().bodies().isEmpty());
    assertThat(replicas).allMatch(one -> one.disk().bodies().size() == held);
    assertThat(quay.upToDate(quay.admin).losses()).isEmpty();
    assertThat(quay.upToDate(quay.anna).losses()).isEmpty();
  }

  @Test
  void noReplicaCarriesItsVoteIntoANewGenerationOrResumesInOne() {
    Server late = world.servers.get(addNode());
    quay.scheduler.sleep(SECOND);
    late.kill(quay.scheduler.now() + 30 * SECOND);
    Engine engine = late.disk().open(new Program(quay.scheduler, "bench", 1));
    Notice only = new Notice(Signer.generate(new Random(1)).publicKey(), space, Hash.ZERO);
    new Store(engine, 0).space(only.space()).add(new Verifier().verify(only), new Batch());
    engine.sync();
    List<Server> replicas = List.copyOf(world.servers.subList(0, 3));
    int held = replicas.get(0).disk().bodies().size();

    replicas.get(2).kill(quay.scheduler.now() + SECOND);
    Instant now = Instant.parse("2027-01-01T00:00:00Z");
    ClusterConfig charter = new ClusterConfig(world.map, List.of(0, 1, 2), 1, 0, List.of());
    world.decided(new Generation(charter, 0, now).build().map());
    world.servers.forEach(Server::configure);
    replicas.subList(0, 2).forEach(one -> one.adopt(world.map));

    quay.scheduler.sleep(20 * SECOND);
    assertThat(replicas)
        .flatMap(Server::report)
        .extracting(PartitionReport::waitsFor)
        .containsExactly(List.of(3), List.of(3), List.of(3));
    await(() -> replicas.stream().allMatch(one -> one.disk().bodies().size() == held + 1));
    quay.upToDate(quay.anna);
    assertThat(Quay.core(quay.anna).map()).isEqualTo(world.map);
  }

  @Test
  void aDeviceFollowsASecondRestoreThatHasEarlierSerialsAndStillRefusesRotatedKeys() {
    ClusterConfig backup = ClusterConfig.founding(world.map);
    Instant now = Instant.parse("2027-01-01T00:00:00Z");
    Generation first = new Generation(backup, 0, now);
    world.servers.forEach(server -> endorse(first, server, world.map.nodes().get(server.node())));
    ClusterMap signed = first.build().map();
    List.of(quay.anna, quay.ben).forEach(tablet -> Quay.core(tablet).adopt(signed));
    world.decided(new Generation(backup, 0, now.plusSeconds(600)).build().map());
    world.servers.forEach(server -> server.adopt(world.map));
    quay.scheduler.sleep(10 * SECOND);
    List<Frame> receipts = new ArrayList<>();
    receipts.add(Frame.newBuilder().setMapUpdate(Wire.bytes(MapCodec.encode(world.map))).build());
    quay.loses =
        (from, frame) ->
            frame.hasReceipt() && Quay.sends(quay.anna, from.other()) && !receipts.add(frame);
    quay.edit(quay.ben, space, 1);
    quay.meet(quay.anna, quay.ben);

    quay.upToDate(quay.anna);
    assertThat(new FileReceipts(Quay.core(quay.ben)).read(() -> Quay.file(receipts)).changes())
        .isOne();
    replace(0);
    quay.upToDate(quay.anna);

    ClusterMap kept = Quay.core(quay.anna).map();
    assertThat(kept.partitions()).isEqualTo(world.map.partitions());
    ClusterMap.Node rotated =
        world.newEntry(1, Signer.generate(new Random(1))).endorsed(world.operator, 1, 2);
    ClusterMap replayed = world.map.edit().putNode(1, rotated).build();
    assertThatThrownBy(() -> kept.checkVouchesFor(replayed)).hasMessageContaining("not endorsed");
  }

  private void endorse(Generation generation, Server server, ClusterMap.Node entry) {
    int node = server.node();
    generation.enter(
        node, entry.endorsed(world.operator, node, generation.version()), entry.state());
  }

  @Test
  void aNodeTakesNoMapOfAnEarlierGenerationHoweverHighItsVersion() {
    ClusterConfig backup = ClusterConfig.founding(world.map);
    Instant now = Instant.parse("2027-01-01T00:00:00Z");
    ClusterMap later = new Generation(backup, 1, now).build().map();
    Server server = world.servers.get(1);
    server.adopt(later);
    quay.scheduler.sleep(SECOND);

    server.adopt(new Generation(backup, 0, now).build().map().edit().build().edit().build());
    quay.scheduler.sleep(SECOND);

    assertThat(server.map()).isEqualTo(later);
  }

  @Test
  void aBackupSupersedesNoPeerThatHasSinceBegunEmpty() {
    sail(Scenario.Host.FORGETFUL);
    for (Server server : world.servers) {
      server.loseMark();
      server.kill(quay.scheduler.now());
      quay.scheduler.sleep(10 * SECOND);
    }
    var backup = world.servers.get(0).disk().backUp();
    world.servers.forEach(one -> one.replaceDisk(world.newDisk(), quay.scheduler.now()));
    quay.scheduler.sleep(10 * SECOND);

    world.servers.get(0).restore(backup, quay.scheduler.now());
    quay.scheduler.sleep(10 * SECOND);

    assertThat(world.counts).doesNotContainKey("server exit when superseded");
    assertThat(world.servers).allMatch(one -> one.disk().bodies().equals(backup.bodies()));
  }

  @Test
  void aNewcomerKeepsWhatItHasCopiedForAWhileIfItsMoveIsCalledOff() {
    int node = addNode();
    decide(edit -> edit.startMove(0, 2, node));
    Set<ByteString> copied = world.servers.get(node).disk().bodies();
    await(() -> copied.equals(world.servers.get(0).disk().bodies()));
    int held = copied.size();

    decide(edit -> edit.abortMove(0));

    quay.scheduler.sleep(30 * SECOND);
    assertThat(copied).hasSize(held);
    await(copied::isEmpty);
  }

  @Test
  void aLeaverKeepsWhatItFailsToReadAndNobodyElseHas() {
    Server leaver = world.servers.get(2);
    leaver.kill(quay.scheduler.now() + SECOND);
    Engine engine = leaver.disk().open(new Program(quay.scheduler, "bench", 1));
    Notice only = new Notice(Signer.generate(new Random(1)).publicKey(), space, Hash.ZERO);
    new Store(engine, 0).space(only.space()).add(new Verifier().verify(only), new Batch());
    engine.sync();
    ByteString body = ByteString.copyFrom(only.encoded());
    leaver.disk().rot(body, Disk.Rot.FAILS_CHECKSUM);
    replace(2);

    quay.scheduler.sleep(20 * SECOND);
    assertThat(leaver.disk().bodies()).contains(body);
    assertThat(endangeredWithout(leaver)).isTrue();

    leaver.disk().recover(body);
    await(() -> leaver.disk().bodies().isEmpty());
    await(() -> world.replicasOf(space).stream().allMatch(one -> one.disk().holdsIntact(body)));
    await(() -> !endangeredWithout(leaver));
  }

  private boolean endangeredWithout(Server silent) {
    FailureDetector failureDetector = new FailureDetector();
    world
        .replicasOf(space)
        .forEach(one -> failureDetector.heard(one.node(), requireNonNull(one.report())));
    return Endangered.byRetiring(silent.node(), world.map, failureDetector);
  }

  @Test
  void aLeaverThatRestartsIsNeverTakenToBeEmpty() {
    Server leaver = world.servers.get(2);
    quay.loses = (from, frame) -> frame.hasHandover();
    replace(2);
    leaver.kill(quay.scheduler.now() + SECOND);

    for (int step = 0; step < 30_000; step++) {
      quay.scheduler.sleep(SECOND / 10_000);
      assertThat(leaver.report()).isNotEqualTo(List.of());
    }
    assertThat(leaver.report()).hasSize(1);
  }

  @Test
  void aProofOfLossComesWithTheKeysThatSignedItThoughAllHaveChanged() {
    sail(Scenario.Host.FORGETFUL);
    Runnable restore = quay.backUp();
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    ClusterMap then = world.map;
    restore.run();
    for (Server server : world.servers) {
      int node = server.node();
      Signer key = Signer.generate(quay.scheduler.random);
      world.nodeKeys.set(node, key);
      ClusterMap.Node entry = world.newEntry(node, key).endorsed(world.operator, node, 2);
      world.decided(world.map.edit().putNode(node, entry).build());
    }
    for (Server server : world.servers) {
      server.configure();
      server.kill(quay.scheduler.now());
    }
    quay.scheduler.sleep(10 * SECOND);

    Loss loss = quay.upToDate(quay.anna).losses().get(0);

    assertThat(Quay.core(quay.anna).map()).isEqualTo(world.map);
    assertThat(loss.signers()).hasSize(2).containsOnlyKeys(loss.receipts().keySet());
    loss.signers().forEach((node, entry) -> assertThat(entry).isEqualTo(then.nodes().get(node)));
  }

  @Test
  void aFullNodeAsksForNoBodiesUntilItHasRoom() {
    Server full = world.servers.get(0);
    full.disk().fullUntil(quay.scheduler.now() + 30 * SECOND);
    List<Frame> asked = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (from.program().equals(full.program())
              && frame.hasReplica()
              && (frame.hasList() || frame.hasGet())) {
            asked.add(frame);
          }
          return false;
        };
    quay.edit(quay.ben, space, 2);
    quay.upToDate(quay.ben);

    quay.scheduler.sleep(15 * SECOND);

    assertThat(asked).isEmpty();
    await(() -> full.disk().bodies().equals(world.servers.get(1).disk().bodies()));
  }

  @Test
  void aStayerThatLosesItsDiskDuringAMoveWaitsForNoOutsider() {
    world.servers.get(addNode()).die();
    int newcomer = addNode();
    Server wiped = world.servers.get(0);
    wiped.replaceDisk(world.newDisk(), quay.scheduler.now() + SECOND);

    move(2, newcomer);

    assertThat(wiped.report()).extracting(PartitionReport::phase).containsExactly(Phase.VOTING);
  }

  @Test
  void aLeaverKeepsItsCopyUntilTheReplicasHoldAllOfIt() {
    Server leaver = world.servers.get(2);
    quay.loses = (from, frame) -> frame.hasHandover();
    replace(2);
    quay.scheduler.sleep(10 * SECOND);
    leaver.kill(quay.scheduler.now() + SECOND);
    Engine engine = leaver.disk().open(new Program(quay.scheduler, "bench", 1));
    Notice only = new Notice(Signer.generate(new Random(1)).publicKey(), space, Hash.ZERO);
    new Store(engine, 0).space(only.space()).add(new Verifier().verify(only), new Batch());
    engine.sync();
    int held = leaver.disk().bodies().size();
    assertThat(world.servers.get(0).disk().bodies()).hasSize(held - 1);

    quay.loses = (from, frame) -> false;
    await(() -> leaver.disk().bodies().isEmpty());

    for (int node : List.of(0, 1, 3)) {
      assertThat(world.servers.get(node).disk().bodies()).hasSize(held);
    }
  }

  @Test
  void whatHasRottedOnBothStayersComesFromTheLeaverBeforeItErases() {
    sail(Scenario.Host.FORGETFUL);
    Disk leaver = world.servers.get(2).disk();
    var before = List.copyOf(leaver.bodies());
    quay.attach(quay.ben, space, 100_000);
    quay.upToDate(quay.ben);
    quay.scheduler.sleep(4 * SECOND);
    var chunk =
        leaver.bodies().stream()
            .filter(body -> !before.contains(body) && body.size() > 10_000)
            .findFirst()
            .get();
    // The stayers get no chance to mend it from the leaver while that is still their peer.
    Program left = world.servers.get(2).program();
    for (Server stayer : world.servers.subList(0, 2)) {
      stayer.disk().rot(chunk, Disk.Rot.FAILS_CHECKSUM);
      stayer.kill(quay.scheduler.now());
    }
    quay.loses =
        (from, frame) ->
            from.program().equals(left) && frame.hasObjects() && !frame.getReplica().hasOutsider();
    quay.scheduler.sleep(8 * SECOND);
    int newcomer = addNode();
    move(2, newcomer);
    await(() -> leaver.bodies().isEmpty());

    assertThat(world.servers.get(newcomer).disk().bodies()).contains(chunk);
    quay.upToDate(quay.anna);
  }

  @Test
  void aProcessThatRestartsBesideADeadNodeVotesAgainThoughTheEpochHasChanged() {
    int newcomer = addNode();
    world.servers.get(2).die();
    decide(edit -> edit.startMove(0, 2, newcomer));
    quay.scheduler.sleep(SECOND / 2);
    world.servers.get(1).kill(quay.scheduler.now() + 6 * SECOND);
    quay.scheduler.sleep(3 * SECOND);
    decide(edit -> edit.abortMove(0));

    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    move(2, newcomer);
  }

  /** Their backups name one other node, with which they never shared a partition. */
  private void restoreFormerReplicas(Runnable justBefore) {
    addNode();
    quay.scheduler.sleep(SECOND);
    List<Server> founders = List.copyOf(world.servers.subList(0, 3));
    var backups = founders.stream().map(server -> server.disk().backUp()).toList();
    List.of(0, 1, 2).forEach(this::replace);
    quay.edit(quay.ben, space, 1);
    quay.upToDate(quay.ben);
    List.of(0, 1, 2).forEach(node -> decide(edit -> edit.setState(node, ClusterMap.State.RETIRED)));
    justBefore.run();
    founders.forEach(one -> one.replaceDisk(backups.get(one.node()), quay.scheduler.now()));
    quay.scheduler.sleep(SECOND / 10);
  }

  private boolean knowsOrVotes(Server server) {
    return server.map().equals(world.map)
        || List.of(new PartitionReport(0, 1, Phase.VOTING, List.of())).equals(server.report());
  }

  @Test
  void aWipedNodeGetsEachSmallSpaceWithOneRequestToOnePeer() {
    int inboxes = 600;
    Random random = new Random(1);
    List<Notice> notices =
        Stream.generate(() -> new Notice(Signer.generate(random).publicKey(), space, Hash.ZERO))
            .limit(inboxes)
            .toList();
    for (Server server : world.servers) {
      server.kill(quay.scheduler.now() + SECOND);
      Engine engine = server.disk().open(new Program(quay.scheduler, "bench", 1));
      Store store = new Store(engine, 0);
      notices.forEach(
          notice -> store.space(notice.space()).add(new Verifier().verify(notice), new Batch()));
      engine.sync();
    }
    await(() -> world.servers.stream().allMatch(Server::isVoting));
    Server wiped = world.servers.get(0);
    List<Frame> asked = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (from.program().equals(wiped.program()) && (frame.hasList() || frame.hasGet())) {
            asked.add(frame);
          }
          return false;
        };

    wiped.replaceDisk(world.newDisk(), quay.scheduler.now());
    await(wiped::isVoting);

    assertThat(wiped.disk().bodies()).isEqualTo(world.servers.get(1).disk().bodies());
    assertThat(asked).hasSizeBetween(inboxes, inboxes + 20);
  }

  @Test
  void aGatewayThatMissedAllItsPeersNewKeysFindsThemAgain() {
    addNode();
    quay.upToDate(quay.anna);
    List<Server> replicas = List.copyOf(world.servers.subList(0, 3));
    MapEdit edit = world.map.edit();
    for (Server replica : replicas) {
      int node = replica.node();
      Signer key = Signer.generate(quay.scheduler.random);
      edit.putNode(node, world.newEntry(node, key).endorsed(world.operator, node, 2));
      world.nodeKeys.set(node, key);
    }
    world.decided(edit.build());
    // Nor does it hear them call as they start. After that, an answer to its search gets through.
    boolean[] started = {false};
    quay.loses =
        (from, frame) ->
            from.other().program().host().equals(Server.host(3))
                && replicas.stream().anyMatch(replica -> replica.program().equals(from.program()))
                && !(started[0] && frame.hasMapUpdate());
    for (Server replica : replicas) {
      replica.configure();
      replica.kill(quay.scheduler.now());
    }
    await(() -> replicas.stream().allMatch(Server::isVoting));
    assertThat(world.servers.get(3).map()).isNotEqualTo(world.map);
    started[0] = true;

    quay.sync(quay.anna);
    quay.scheduler.sleep(30 * SECOND);

    assertThat(world.servers.get(3).map()).isEqualTo(world.map);
    quay.loses = (from, frame) -> false;
    quay.upToDate(quay.anna);
  }

  @Test
  void leaversKeepWhatIsColdUntilTheirSuccessorsHaveTheBytes() {
    List<Server> founders = List.copyOf(world.servers);
    long end = leaveInAnOutageOf(withAColdPhoto());
    quay.scheduler.sleep(end - quay.scheduler.now());

    await(() -> founders.stream().allMatch(one -> one.disk().bodies().isEmpty()));
    assertThat(quay.upToDate(quay.ben).bytesReceived()).isGreaterThan(700_000);
  }

  @Test
  void anErasureReachesTheCopiesThatLeaversKeep() {
    world.scrubs = false;
    List<Server> lastTwo = List.copyOf(world.servers.subList(1, 3));
    long end = leaveInAnOutageOf(withAColdPhoto());

    eraseTheReportFrom(lastTwo);

    assertThat(lastTwo).noneMatch(one -> one.disk().bodies().isEmpty());
    quay.scheduler.sleep(end - quay.scheduler.now());
    await(() -> lastTwo.stream().allMatch(one -> one.disk().bodies().isEmpty()));
    assertThat(quay.upToDate(quay.ben).bytesReceived()).isGreaterThan(700_000);
  }

  @Test
  void anErasureReachesALeaverThatWaitsForADeadReplica() {
    Server leaver = world.servers.get(2);
    quay.loses = (from, frame) -> frame.hasHandover();
    replace(2);
    world.servers.get(0).die();
    quay.loses = (from, frame) -> false;

    eraseTheReportFrom(List.of(leaver));

    assertThat(leaver.disk().bodies()).isNotEmpty();
  }

  @Test
  void aLostPackKeepsALeaverUnlessTwoReplicasNameItToo() {
    world.scrubs = false;
    Buckets buckets = withAColdPhoto();
    long end = quay.scheduler.now() + 200 * SECOND;
    List.of(buckets.first, buckets.second)
        .forEach(one -> one.fail(ObjectStore.Fault.RETURNS_WRONG_BYTES, end));
    quay.sync(quay.ben);
    world.servers.forEach(one -> await(() -> requireNonNull(one.report()).get(0).lacking()));

    replace(2);
    await(() -> world.servers.get(2).disk().bodies().isEmpty());
    replace(1);
    quay.scheduler.sleep(end - quay.scheduler.now());

    assertThat(world.servers.get(1).disk().bodies()).isNotEmpty();
    await(() -> world.servers.get(1).disk().bodies().isEmpty());
    assertThat(quay.upToDate(quay.ben).bytesReceived()).isGreaterThan(700_000);
  }

  private Buckets withAColdPhoto() {
    Buckets buckets = new Buckets(world, SECOND / 10, 1000, Duration.ofDays(90).toMillis());
    world.use(buckets);
    world.servers.forEach(Server::restartNow);
    quay.attach(quay.anna, space, 700_000);
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(20 * SECOND);
    return buckets;
  }

  /** Returns when the outage ends. */
  private long leaveInAnOutageOf(Buckets buckets) {
    long end = quay.scheduler.now() + 200 * SECOND;
    List.of(buckets.first, buckets.second).forEach(one -> one.fail(ObjectStore.Fault.DOWN, end));
    moveToNodesWithoutBuckets();
    return end;
  }

  private void moveToNodesWithoutBuckets() {
    for (Server leaver : List.copyOf(world.servers)) {
      Server successor = world.servers.get(addNode());
      successor.usesBuckets = false;
      successor.restartNow();
      move(leaver.node(), successor.node());
    }
  }

  @Test
  void replicasWithoutBucketsHaveADrainedNodeDeleteErasedPacks() {
    Buckets buckets = withAColdPhoto();
    List<Server> drained = List.copyOf(world.servers);
    moveToNodesWithoutBuckets();
    await(() -> drained.stream().allMatch(one -> one.disk().bodies().isEmpty()));
    quay.upToDate(quay.admin);
    buckets.second.refuses = request -> request.startsWith("DELETE");

    Erasures.erase(quay.admin.run(), space, List.of(quay.anna.name));
    quay.upToDate(quay.admin);
    await(() -> buckets.first.packs().isEmpty());

    assertThat(buckets.second.packs()).isNotEmpty();
    world.servers.forEach(Server::restartNow);
    drained.subList(0, 2).forEach(Server::die);
    buckets.second.refuses = request -> false;
    await(() -> buckets.second.packs().isEmpty());
  }

  private void eraseTheReportFrom(List<Server> leavers) {
    Core admin = Quay.core(quay.admin);
    Set<Topic> report = Set.of(admin.documents().topicOf(admin, space, "report"));
    Sought sought = new Sought(world.ledger, space, report, List.of());
    assertThat(leavers).noneMatch(one -> sought.on(one.disk()).isEmpty());
    admin.remove(space, quay.anna.name); // The leavers lack a record that came before the erasure.
    assertThat(Erasures.erase(quay.admin.run(), space, List.of("report"))).isTrue();
    quay.sync(quay.admin);
    quay.scheduler.sleep(15 * SECOND);
    leavers.forEach(one -> assertThat(sought.on(one.disk())).isEmpty());
  }

  @Test
  void aMoveCannotFinishUntilItsNewcomerHasCopied() {
    int node = addNode();
    Server newcomer = world.servers.get(node);
    quay.loses = (from, frame) -> from.program().equals(newcomer.program()) && frame.hasGet();

    decide(edit -> edit.startMove(0, 0, node));

    assertThat(quay.scheduler.await(60 * SECOND, () -> allowsFinish(node))).isFalse();
    quay.loses = (from, frame) -> false;
    await(() -> allowsFinish(node));
    assertThat(newcomer.disk().bodies()).isEqualTo(world.servers.get(1).disk().bodies());
  }

  @Test
  void replicasSignNothingInAnEpochThatTheyHaveLeft() {
    long old = world.map.partitions().get(0).epoch();
    replace(0);
    List<Frame> late = new ArrayList<>();
    List<Long> signedIn = new ArrayList<>();
    world.network.tap(
        (from, frame) -> {
          if (frame.hasReceipt()) {
            signedIn.add(frame.getReceipt().getEpoch());
          } else if (frame.hasPut() && !Quay.sends(quay.anna, from)) {
            // As a gateway would send it that has yet to hear of the move.
            late.add(frame.toBuilder().setPut(frame.getPut().toBuilder().setEpoch(old)).build());
            return List.of(frame, late.get(late.size() - 1));
          }
          return List.of(frame);
        });

    quay.edit(quay.anna, space, 1);
    quay.sync(quay.anna);

    assertThat(late).isNotEmpty();
    assertThat(signedIn).isNotEmpty().doesNotContain(old);
  }

  private void replaceAndSwitchOff(int node) {
    replace(node);
    decide(edit -> edit.setState(node, ClusterMap.State.RETIRED));
    world.servers.get(node).die();
  }

  private int addNode() {
    int node = world.servers.size();
    Signer key = Signer.generate(quay.scheduler.random);
    decide(edit -> edit.putNode(node, world.newEntry(node, key).endorsed(world.operator, node, 1)));
    world.nodeKeys.add(key);
    world.addServer();
    return node;
  }

  private void replace(int leaver) {
    move(leaver, addNode());
    quay.scheduler.sleep(SECOND);
  }

  private void move(int leaver, int node) {
    decide(edit -> edit.startMove(0, leaver, node));
    await(() -> allowsFinish(node));
    decide(edit -> edit.finishMove(0, world.map.partitions().get(0).epoch()));
  }

  private boolean allowsFinish(int node) {
    List<PartitionReport> report = world.servers.get(node).report();
    return report != null && report.stream().anyMatch(r -> r.allowsFinish(node, world.map));
  }

  private void decide(Consumer<MapEdit> step) {
    MapEdit edit = world.map.edit();
    step.accept(edit);
    world.decided(edit.build());
    world.servers.stream()
        .filter(server -> !uninformed.contains(server))
        .forEach(server -> server.adopt(world.map));
  }

  private void await(BooleanSupplier condition) {
    assertThat(quay.scheduler.await(60 * SECOND, condition)).isTrue();
  }
}
