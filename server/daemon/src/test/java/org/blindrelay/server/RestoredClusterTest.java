package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Generation;
import org.blindrelay.membership.Trouble;
import org.blindrelay.server.ClusterLayout.Host;
import org.blindrelay.server.ClusterStatus.Member;
import org.blindrelay.server.LocalCluster.State;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes that have lost their stores or gone back to backups, and the operator's folders. */
class RestoredClusterTest {
  private static final Duration PATIENCE = Duration.ofSeconds(2 * Heard.PATIENCE_SECONDS);
  private static final List<Integer> FOUNDERS = List.of(0, 1, 2);

  @TempDir Path dir;
  @TempDir Path elsewhere;
  private final int basePort = LocalCluster.freeBasePort(6);
  private LocalCluster cluster;

  @BeforeEach
  void start() {
    LocalCluster.Options options = LocalCluster.Options.defaults().withOwned(true);
    cluster = LocalCluster.create(dir, 3, basePort, LocalClusterTest.ORGANIZATION, options);
    cluster.up();
  }

  @AfterEach
  void down() {
    cluster.down();
  }

  private NodeDirectory node(int number) {
    return ClusterLayout.node(dir, number);
  }

  private Backups backups(int node) {
    return new Backups(elsewhere.resolve("backups-" + node));
  }

  private void restore(int node) {
    Disk.deleteTree(node(node).path());
    backups(node).restore(node(node), null);
  }

  /** The old machine's memory may prove that a backup lacks nothing, and its replicas resume. */
  private void restoreOnNewMachine(int number) throws IOException {
    loseMark(number);
    restore(number);
  }

  private void loseMark(int number) throws IOException {
    Files.deleteIfExists(MarkFile.path(node(number), node(number).signer().publicKey()));
  }

  /** A copy of the cluster's folder as it is now, without the nodes' folders. */
  private Path copyOfFolder(String name) {
    Path copy = elsewhere.resolve(name);
    Disk.write(copy.resolve("operator.key"), Disk.read(dir.resolve("operator.key")));
    CharterFile.publish(copy, CharterFile.read(dir));
    return copy;
  }

  private static ClusterStatus await(Path folder, Predicate<ClusterStatus> wanted) {
    try (Operator operator = new Operator(folder)) {
      Polling.until(PATIENCE, () -> wanted.test(operator.status()));
      ClusterStatus status = operator.status();
      assertThat(status).matches(wanted);
      return status;
    }
  }

  @Test
  void noMapOfTheLostClusterDisturbsTheRestoredOneAndALaterNodeStillJoinsIt() {
    FOUNDERS.forEach(node -> backups(node).create(node(node), 1, 0));
    try (Operator operator = new Operator(dir)) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      String address = "127.0.0.1:" + (basePort + 3);
      admin.add(List.of(new Host(address, address, "")), List.of());
      admin.drain(List.of(3));
      cluster.refresh();
      cluster.start(3);
    }
    backups(3).create(node(3), 1, 0);
    cluster.down();
    List.of(0, 1, 2, 3).forEach(this::restore);
    Path laptop = copyOfFolder("laptop");

    FOUNDERS.forEach(cluster::start);
    await(laptop, status -> status.waiting() > 0 && status.node(0).answers());
    assertThat(new Confirmation(node(1)).give(null)).isEqualTo(Confirmation.Outcome.SIGNED);
    await(laptop, status -> status.serving() == 3 && status.nodes().size() == 3);

    cluster.start(3);
    await(laptop, status -> status.serving() == 4);
    try (Operator operator = new Operator(laptop)) {
      operator.order(Order.newBuilder().setReplaceAfterSeconds(700));
      assertThat(operator.status().replaceAfterSeconds()).isEqualTo(700);
    }
  }

  @Test
  void anyFolderFindsTheNodesAfterARotationAndOnceTheirEarlierKeysAreEndorsed() {
    FOUNDERS.forEach(node -> backups(node).create(node(node), 1, 0));
    Path laptop = copyOfFolder("laptop");
    try (Operator operator = new Operator(dir)) {
      Order.Builder order = Order.newBuilder();
      for (int node : FOUNDERS) {
        order.addPut(operator.endorse(node, Administration.withNewKeys(operator, node), 2));
      }
      operator.order(order);
    }
    await(laptop, status -> status.mapVersion() == 2 && status.node(0).answers());

    cluster.down();
    FOUNDERS.forEach(this::restore);
    Disk.deleteTree(dir.resolve("operator.key"));
    assertThat(new Confirmation(node(0)).give(null)).isEqualTo(Confirmation.Outcome.UNSIGNED);
    FOUNDERS.forEach(cluster::start);
    ClusterStatus strange = await(laptop, status -> status.node(2).state() == State.OTHER_KEYS);
    assertThat(strange.troubles()).allMatch(each -> each.remedy().contains("--operator-key"));

    new Confirmation(node(0)).give(laptop.resolve("operator.key"));
    await(laptop, status -> status.serving() == 3);
  }

  private void rotate(List<Integer> nodes) {
    try (Operator operator = new Operator(dir)) {
      Order.Builder order = Order.newBuilder();
      for (int node : nodes) {
        order.addPut(operator.endorse(node, Administration.withNewKeys(operator, node), 2));
      }
      operator.order(order);
    }
  }

  @Test
  void aLaterNodeJoinsThoughItKnowsTheOthersOnlyByKeysThatTheyNoLongerHave() {
    FOUNDERS.forEach(node -> backups(node).create(node(node), 1, 0));
    rotate(FOUNDERS);
    await(dir, status -> status.serving() == 3 && status.canChangeMap());
    try (Operator operator = new Operator(dir)) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      String address = "127.0.0.1:" + (basePort + 3);
      admin.add(List.of(new Host(address, address, "")), List.of());
      cluster.refresh();
      cluster.start(3);
      admin.awaitJoined(List.of(3));
    }
    backups(3).create(node(3), 1, 0);
    cluster.down();
    List.of(0, 1, 2, 3).forEach(this::restore);

    new Confirmation(node(0)).give(null);
    List.of(0, 1, 2, 3).forEach(cluster::start);

    Polling.until(
        PATIENCE.multipliedBy(2), () -> CharterFile.read(node(3).path()).map().generation() > 0);
    await(dir, status -> status.serving() == 4 && status.movesLeft() == 0);
  }

  @Test
  void aBackupFromBeforeItsRotationBeginsNoGenerationInAClusterThatLivesOn() {
    backups(0).create(node(0), 1, 0);
    rotate(List.of(0));
    await(dir, status -> status.serving() == 3 && status.mapVersion() == 2);
    cluster.stop(0);
    restore(0);
    CharterFile.write(node(0).path(), CharterFile.read(dir));
    Disk.write(node(0).started(), "0");

    assertThatThrownBy(() -> new Confirmation(node(0)).give(dir.resolve("operator.key")))
        .hasMessageContainingAll("lives on", "cluster replace");

    assertThat(CharterFile.read(node(0).path()).map().generation()).isZero();
  }

  @Test
  void aBackupFromBeforeItsRotationIsTakenIfTheOtherReplicasWaitForIt() {
    backups(0).create(node(0), 1, 0);
    rotate(List.of(0));
    await(dir, status -> status.serving() == 3 && status.mapVersion() == 2);
    cluster.stop(0);
    cluster.wipe(1);
    cluster.start(1);
    await(dir, status -> status.node(1).answers() && !hasTrouble(status, "backup confirm"));
    restore(0);
    CharterFile.write(node(0).path(), CharterFile.read(dir));
    Disk.write(node(0).started(), "0");
    new RestoreMark(node(1)).settledIn();

    new Confirmation(node(0)).give(dir.resolve("operator.key"));

    assertThat(CharterFile.read(node(0).path()).map().generation()).isPositive();
  }

  @Test
  void aSurvivorThatIsNoVoterLeavesTheRestoredVotersToTheOperator() {
    try (Operator operator = new Operator(dir)) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      String address = "127.0.0.1:" + (basePort + 3);
      admin.add(List.of(new Host(address, address, "")), List.of());
      admin.drain(List.of(3));
      cluster.refresh();
      cluster.start(3);
    }
    assertThat(Polling.until(PATIENCE, () -> !new RestoreMark(node(3)).isNovice())).isTrue();
    FOUNDERS.forEach(node -> backups(node).create(node(node), 1, 0));
    FOUNDERS.forEach(cluster::stop);
    FOUNDERS.forEach(this::restore);
    assertThatThrownBy(cluster::up).hasMessageContainingAll("too few voters", "backup confirm");

    await(
        dir,
        now -> now.nodes().stream().allMatch(Member::answers) && hasTrouble(now, "backup confirm"));
    assertThat(new Confirmation(node(1)).give(null)).isEqualTo(Confirmation.Outcome.SIGNED);
    await(dir, now -> now.serving() == 4 && now.canChangeMap());
  }

  @Test
  void twoRestoredNodesOfThreeWaitForTheOperatorEachTime() throws IOException {
    assertThat(Polling.until(PATIENCE, () -> !new RestoreMark(node(2)).isNovice())).isTrue();
    List.of(0, 1).forEach(node -> backups(node).create(node(node), 1, 0));
    for (int time = 0; time < 2; time++) {
      cluster.down();
      restoreOnNewMachine(0);
      restoreOnNewMachine(1);

      assertThatThrownBy(cluster::up).hasMessageContaining("backup confirm");
      ClusterStatus status =
          await(
              dir,
              now ->
                  now.troubles().size() == 1
                      && now.troubles().get(0).reason().startsWith("nodes 0, 1 may lack"));
      assertThat(status.troubles().get(0).remedy()).contains("backup confirm");
      assertThat(status.canChangeMap()).isFalse();

      assertThat(new Confirmation(node(1)).give(null)).isEqualTo(Confirmation.Outcome.SIGNED);
      cluster.up();
    }
  }

  @Test
  void threeNodesThatWereOffForADayWaitForTheOperatorButTwoDoNot() throws IOException {
    assertThat(Polling.until(PATIENCE, () -> Files.exists(node(2).lastRun()))).isTrue();
    switchOffForADay(List.of(0, 1));
    cluster.up();

    switchOffForADay(FOUNDERS);
    assertThatThrownBy(cluster::up).hasMessageContaining("backup confirm");
    await(dir, now -> now.serving() == 0 && hasTrouble(now, "backup confirm"));

    assertThat(new Confirmation(node(0)).give(null)).isEqualTo(Confirmation.Outcome.SIGNED);
    cluster.up();
  }

  private void switchOffForADay(List<Integer> nodes) throws IOException {
    cluster.down();
    for (int number : nodes) {
      Disk.write(node(number).lastRun(), Instant.now().minus(RestoreState.IDLE_AFTER).toString());
      loseMark(number);
    }
  }

  @Test
  void aFolderWithAnotherHistorySaysSoAndSparesNoNode() {
    await(dir, now -> now.serving() == 3);
    Path laptop = copyOfFolder("laptop");
    ClusterConfig founded = CharterFile.read(dir);
    rotate(List.of(0));
    await(dir, now -> now.serving() == 3 && now.mapVersion() == 2);
    ClusterMap lost = founded.map().edit().build().edit().build().edit().build();
    CharterFile.publish(laptop, new ClusterConfig(lost, founded.voters(), 1, 0, List.of()));

    ClusterStatus status = await(laptop, now -> hasTrouble(now, "start every node"));
    assertThat(status.nodes()).noneMatch(Member::mayStop);

    new Confirmation(node(1)).give(laptop.resolve("operator.key"));
    await(laptop, now -> now.serving() == 3 && now.troubles().isEmpty());
  }

  private static boolean hasTrouble(ClusterStatus status, String remedy) {
    return status.troubles().stream().anyMatch(each -> each.remedy().contains(remedy));
  }

  @Test
  void aFolderThatKnowsASignedRestoreFollowsALaterUnsignedOne() {
    Path laptop = copyOfFolder("laptop");
    Generation lost = new Generation(CharterFile.read(dir), 0, Instant.now().minusSeconds(600));
    lost.endorse(Operator.readKey(laptop.resolve("operator.key")));
    CharterFile.publish(laptop, lost.build());
    ClusterConfig second = new Generation(CharterFile.read(dir), 0, Instant.now()).build();
    cluster.down();
    FOUNDERS.forEach(node -> CharterFile.writeConfirmed(node(node).path(), second));
    FOUNDERS.forEach(cluster::start);

    await(laptop, status -> status.mapVersion() >= second.version());

    ClusterMap.Node fresh = second.map().nodes().get(1);
    ClusterMap.Node moved = new ClusterMap.Node("host:1", "", fresh.key(), fresh.tlsPin());
    ClusterMap.Node early = moved.endorsed(Operator.readKey(laptop.resolve("operator.key")), 1, 2);
    ClusterMap replayed = second.map().edit().putNode(1, early).build();
    assertThatThrownBy(() -> Endorsements.check(laptop, second.map(), replayed))
        .hasMessageContaining("not endorsed");
  }

  @Test
  void aDamagedStoreIsSetAsideAndRebuiltButOnlyOnceBothPeersVote() throws IOException {
    backups(0).create(node(0), 1, 0); // That writes the index to its files.
    cluster.stop(0);
    cluster.stop(1);
    for (Path file : Disk.tree(node(0).data())) {
      if (file.toString().endsWith(".sst")) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[10] ^= 1;
        Files.write(file, bytes);
      }
    }

    cluster.start(0);
    assertThat(Polling.until(PATIENCE, () -> Disk.read(node(0).log()).contains("until node 1")))
        .isTrue();
    assertThat(node(0).store().damaged()).doesNotExist();
    cluster.start(1);

    await(dir, status -> status.serving() == 3);
    assertThat(node(0).store().damaged().resolve("CURRENT")).exists();
  }

  @Test
  void aClusterThatTurnsDevicesAwayUntilAnAdministratorSyncsIsNotCalledSettled() {
    FOUNDERS.forEach(node -> backups(node).create(node(node), 1, 0));
    cluster.down();
    FOUNDERS.forEach(this::restore);
    new Confirmation(node(0)).give(null);
    FOUNDERS.forEach(cluster::start);

    ClusterStatus status = await(dir, now -> now.serving() == 3 && now.waiting() > 0);

    assertThat(status.troubles()).allMatch(each -> each.remedy().contains("administrator"));
  }

  @Test
  void nodesThatJoinMeanwhileDoNotEndThatWait() {
    FOUNDERS.forEach(node -> backups(node).create(node(node), 1, 0));
    cluster.down();
    FOUNDERS.forEach(this::restore);
    new Confirmation(node(0)).give(null);
    FOUNDERS.forEach(cluster::start);
    await(dir, now -> now.serving() == 3 && now.canChangeMap());
    List<Integer> added = List.of(3, 4, 5);
    try (Operator operator = new Operator(dir)) {
      List<Host> hosts =
          added.stream()
              .map(node -> "127.0.0.1:" + (basePort + node))
              .map(address -> new Host(address, address, ""))
              .toList();
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      admin.add(hosts, List.of());
      admin.drain(FOUNDERS);
    }
    cluster.refresh();
    added.forEach(cluster::start);

    await(dir, now -> FOUNDERS.stream().allMatch(node -> now.node(node).voting() == 0));

    await(dir, now -> now.troubles().contains(Trouble.awaitingAdministrator(cluster.map())));
  }

  @Test
  void nodesThatLostTheirStoresVouchForNobodyAndWaitForTheOperator() throws IOException {
    backups(0).create(node(0), 1, 0);
    ClusterMap founded = cluster.map();
    cluster.down();
    restoreOnNewMachine(0);
    Disk.deleteTree(node(1).data());
    Disk.deleteTree(node(2).data());
    assertThatThrownBy(cluster::up).hasMessageContaining("backup confirm");
    cluster.wipe(2); // All that it has now are its keys.

    FOUNDERS.forEach(cluster::start);
    ClusterStatus status =
        await(
            dir,
            now ->
                now.troubles().size() == 1
                    && now.troubles().get(0).reason().startsWith("nodes 0, 1, 2 may lack"));
    assertThat(status.nodes()).extracting(Member::voting).containsOnly(0);
    assertThat(status.waiting()).isEqualTo(founded.partitions().size());
    assertThat(status.troubles()).allMatch(each -> each.remedy().contains("backup confirm"));
    new Confirmation(node(1)).give(null);
    await(dir, now -> now.serving() == 3 && now.mapVersion() > 1);
  }
}
