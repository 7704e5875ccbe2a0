package org.blindrelay.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.Trouble;
import org.blindrelay.server.ClusterLayout.Host;
import org.blindrelay.server.ClusterStatus.Member;
import org.blindrelay.server.restore.Confirmation;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Real nodes that have lost their stores or gone back to backups. */
@Tag("slow")
class RestoredClusterTest extends WithRestorableCluster {
  /** No node starts with it. */
  private static final String COLD_TIER =
      """
      "cold": {"buckets": [
        {"endpoint": "http://127.0.0.1:1", "region": "r", "bucket": "b", "access_key": "a", "secret_key": "s"},
        {"endpoint": "http://127.0.0.1:2", "region": "r", "bucket": "b", "access_key": "a", "secret_key": "s"}]},
      """;

  @Test
  void noMapOfTheLostClusterDisturbsTheRestoredOneAndALaterNodeStillHandsOverItsBackup() {
    FOUNDERS.forEach(node -> backups(node).create(node(node), 1, 0));
    try (Operator operator = new Operator(dir)) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      String address = "127.0.0.1:" + (basePort + 3);
      admin.add(List.of(new Host(address, address, "")), List.of());
      admin.drain(List.of(3));
      cluster.refresh();
      cluster.start(3);
    }
    awaitWhole(3);
    Path settings = node(3).path().resolve(NodeSettings.FILE);
    String own = Disk.read(settings);
    Disk.write(settings, own.replaceFirst("\\{", "{" + COLD_TIER));
    backups(3).create(node(3), 1, 0);
    Disk.write(settings, own);
    cluster.down();
    FOUNDERS.forEach(this::restore);
    Path laptop = copyOfFolder("laptop");

    FOUNDERS.forEach(cluster::start);
    await(laptop, status -> status.waiting() > 0 && status.node(0).answers());
    Confirmation confirmation = new Confirmation(node(1));
    assertThatThrownBy(() -> confirmation.give(null)).hasMessageContaining("--without 3");
    assertThat(confirmation.without(List.of(3)).give(null)).isEqualTo(Confirmation.Outcome.FOUNDED);
    assertThat(confirmation.forgotten()).containsExactly(3);
    await(laptop, status -> status.serving() == 3 && status.node(3).standing().isGone());
    assertStaysDown(node(3).path());
    await(laptop, status -> status.serving() == 3); // ops-15

    try (Operator operator = new Operator(dir)) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      admin.drain(admin.add(cluster.spareHosts(1), List.of()));
    }
    cluster.refresh();
    Path heirs = node(4).path().resolve(NodeSettings.FILE);
    String laidOut = Disk.read(heirs);
    backups(3).restore(node(4), null);
    assertThat(NodeSettings.read(heirs).cold()).isNotNull();
    assertThat(laidOut).contains(NodeSettings.read(heirs).listen());
    Disk.write(heirs, laidOut);
    cluster.start(4);
    await(laptop, status -> status.serving() == 4);
    try (Operator operator = new Operator(laptop)) {
      operator.order(Order.newBuilder().setReplaceAfterSeconds(700));
      assertThat(operator.status().replaceAfterSeconds()).isEqualTo(700);
    }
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
    awaitWhole(3);
    FOUNDERS.forEach(node -> backups(node).create(node(node), 1, 0));
    FOUNDERS.forEach(cluster::stop);
    FOUNDERS.forEach(this::restore);
    assertThatThrownBy(cluster::up).hasMessageContainingAll("too few voters", "backup confirm");

    await(
        dir,
        now -> now.nodes().stream().allMatch(Member::answers) && hasTrouble(now, "backup confirm"));
    assertThat(new Confirmation(node(1)).give(null)).isEqualTo(Confirmation.Outcome.FOUNDED);
    await(dir, now -> now.serving() == 4 && now.canChangeMap());
  }

  @Test
  void twoRestoredNodesOfThreeWaitForTheOperatorEachTime() throws IOException {

    List.of(0, 1).forEach(node -> backups(node).create(node(node), 1, 0));
    // The second time, the backups' keys no longer count.
    for (String reason : List.of("nodes 0, 1 may lack", "another certificate")) {
      cluster.down();
      restoreOnNewMachine(0);
      restoreOnNewMachine(1);

      assertThatThrownBy(cluster::up).hasMessageContaining("backup confirm");
      ClusterStatus status =
          await(
              dir,
              now ->
                  now.troubles().size() == 1 && now.troubles().get(0).reason().startsWith(reason));
      assertThat(status.troubles().get(0).remedy()).contains("backup confirm");
      assertThat(status.canChangeMap()).isFalse();

      assertThat(new Confirmation(node(1)).give(null)).isEqualTo(Confirmation.Outcome.FOUNDED);
      cluster.up();
    }
  }

  @Test
  void threeNodesThatWereOffServeWhateverTheDateOfTheirLastRun() throws IOException {
    switchOffForADay(FOUNDERS);
    cluster.up();
    await(dir, now -> now.troubles().isEmpty());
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
    assertThat(status.troubles()).allMatch(each -> each.reason().contains("or lost two replicas"));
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

  @Test
  void storesThatWereMissingAtOneStartServeAgainButOlderCopiesDoNot() throws IOException {
    cluster.down();
    List<Integer> two = List.of(0, 1);
    for (int number : two) {
      backups(number).create(node(number), 1, 0);
      backups(number).restore(new NodeDirectory(elsewhere.resolve("old-" + number)), null);
    }
    cluster.up();
    cluster.down();
    for (int number : two) {
      Files.move(node(number).data(), elsewhere.resolve("own-" + number));
    }
    FOUNDERS.forEach(cluster::start);
    await(dir, now -> two.stream().allMatch(number -> now.node(number).answers()));

    for (int number : two) {
      restartOn(number, elsewhere.resolve("old-" + number).resolve("data"));
    }
    await(dir, now -> two.stream().allMatch(number -> now.node(number).answers()));
    assertThat(two).allMatch(number -> !node(number).storeFiles().holdsOwn());

    cluster.down();
    for (int number : two) {
      restartOn(number, elsewhere.resolve("own-" + number));
    }
    cluster.start(2);
    await(dir, now -> now.serving() == 3);
  }

  @Test
  void disksThatAreMountedLateCostNothing() throws IOException {
    cluster.down();
    for (int number : FOUNDERS) {
      loseMark(number);
      Files.move(node(number).data(), elsewhere.resolve("disk-" + number));
      Files.createDirectory(node(number).data());
      cluster.start(number);
    }
    Files.move(elsewhere.resolve("disk-0"), node(0).data(), ATOMIC_MOVE);
    await(dir, now -> now.node(0).copies() > 0 && hasTrouble(now, "with its disk mounted"));
    Polling.pause(TIME_TO_VOTE);
    assertThat(List.of(1, 2)).allSatisfy(late -> assertThat(node(late).data()).isEmptyDirectory());

    cluster.pause(0); // Or the last node might rebuild before its disk is there.
    for (int number : List.of(1, 2)) {
      Files.move(elsewhere.resolve("disk-" + number), node(number).data(), ATOMIC_MOVE);
    }
    cluster.resume(0);

    await(dir, now -> now.serving() == 3);
    assertThat(CharterFile.read(dir).map().generation()).isZero();
  }

  @Test
  void aRebuiltStoreCanBeBackedUpFromTheMomentThatItIsSeenToServe() {
    for (IntConsumer loss : List.<IntConsumer>of(cluster::wipe, cluster::loseStore)) {
      loss.accept(0);
      cluster.start(0);
      cluster.awaitServing(0, PATIENCE);
      cluster.kill(0);

      Backups.Backup made = backups(0).create(node(0), 1, 0);

      assertThat(backups(0).list()).containsExactly(made);
    }
  }

  private void restartOn(int number, Path store) throws IOException {
    cluster.kill(number);
    Disk.deleteTree(node(number).data());
    Files.move(store, node(number).data());
    cluster.start(number);
  }
}
