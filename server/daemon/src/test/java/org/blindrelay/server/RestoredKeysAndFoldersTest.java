package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.Generation;
import org.blindrelay.server.ClusterLayout.Host;
import org.blindrelay.server.ClusterStatus.Member;
import org.blindrelay.server.LocalCluster.State;
import org.blindrelay.server.restore.Confirmation;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Restores that undo a rotation of keys, or that the operator's folder does not know of. */
@Tag("slow")
class RestoredKeysAndFoldersTest extends WithRestorableCluster {
  @Test
  void anyFolderFindsTheNodesAfterARotationAndAfterARestoreFromBeforeIt() {
    FOUNDERS.forEach(node -> backups(node).create(node(node), 1, 0));
    Path laptop = copyOfFolder("laptop");
    rotate(FOUNDERS);
    await(laptop, status -> status.mapVersion() == 2 && status.node(0).answers());

    cluster.down();
    FOUNDERS.forEach(this::restore);
    Disk.deleteTree(dir.resolve("operator.key"));
    assertThatThrownBy(() -> new Confirmation(node(0)).give(null))
        .hasMessageContaining("--operator-key");
    FOUNDERS.forEach(cluster::start);
    ClusterStatus strange = await(laptop, status -> status.node(2).state() == State.OTHER_KEYS);
    assertThat(strange.troubles()).allMatch(each -> each.remedy().contains("--operator-key"));

    new Confirmation(node(0)).give(laptop.resolve("operator.key"));
    await(laptop, status -> status.serving() == 3);
  }

  @Test
  void anOperatorWhoMissedTheDecisionFindsTheVotersUnderTheirNewKeys() {
    try (Operator unaware = new Operator(copyOfFolder("laptop"))) {
      Order.Builder decided = rotate(FOUNDERS);
      await(dir, status -> status.serving() == 3 && status.mapVersion() == 2);

      unaware.order(decided);

      assertThat(unaware.clusterConfig().map().nodes()).allMatch(node -> node.serial() == 2);
    }
  }

  @Test
  void aLaterNodeIsAFounderThoughItKnowsTheOthersOnlyByKeysThatTheyNoLongerHave() {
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

    await(dir, status -> status.serving() == 4 && status.movesLeft() == 0);
  }

  @Test
  void backupsFromBeforeAnEarlierRestoreAreConfirmedFromOneHostBesideASurvivor() {
    List.of(0, 1).forEach(node -> backups(node).create(node(node), 1, 0));
    Path key = dir.resolve("operator.key");
    new Confirmation(node(0)).give(key);
    cluster.up();
    List<NodeProcess> hosts = new ArrayList<>();
    try {
      for (int number : List.of(0, 1)) {
        cluster.stop(number);
        Disk.deleteTree(node(number).path());
        Path host = elsewhere.resolve("host-" + number);
        backups(number).restore(new NodeDirectory(host), null);
      }
      NodeDirectory second = new NodeDirectory(elsewhere.resolve("host-1"));
      hosts.add(startElsewhere(second.path()));
      assertThat(Polling.until(PATIENCE, () -> Disk.read(second.log()).contains("last restored")))
          .isTrue();
      hosts.add(startElsewhere(elsewhere.resolve("host-0")));

      new Confirmation(new NodeDirectory(elsewhere.resolve("host-0"))).give(key);

      await(dir, status -> status.serving() == 3);
    } finally {
      hosts.forEach(NodeProcess::kill);
    }
  }

  @Test
  void aBackupFromBeforeItsRotationBeginsNoGenerationInAClusterThatLivesOn() {
    backups(0).create(node(0), 1, 0);
    rotate(List.of(0));
    await(dir, status -> status.serving() == 3 && status.mapVersion() == 2);
    cluster.stop(0);
    restore(0);
    CharterFile.write(node(0).path(), CharterFile.read(dir));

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
    await(dir, status -> status.node(1).answers());
    restore(0);
    CharterFile.write(node(0).path(), CharterFile.read(dir));

    new Confirmation(node(0)).give(dir.resolve("operator.key"));

    assertThat(CharterFile.read(node(0).path()).map().generation()).isPositive();
  }

  // stern-2
  @Test
  void twoBackupsFromBeforeTheirRotationRunOnAndAreConfirmedFromOneHost() {
    List<Integer> rotated = List.of(0, 1);
    rotated.forEach(node -> backups(node).create(node(node), 1, 0));
    rotate(rotated);
    await(dir, status -> status.serving() == 3 && status.mapVersion() == 2);
    rotated.forEach(cluster::stop);
    List<NodeProcess> hosts = new ArrayList<>();
    try {
      for (int number : rotated) {
        Disk.deleteTree(node(number).path());
        NodeDirectory host = new NodeDirectory(elsewhere.resolve("host-" + number));
        backups(number).restore(host, null);
        NodeProcess process = startElsewhere(host.path());
        hosts.add(process);
        Polling.until(
            PATIENCE,
            () -> process.running().isEmpty() || Disk.read(host.log()).contains("later keys"));
        assertThat(process.running()).isPresent();
      }
      assertThat(await(dir, status -> status.node(0).state() == State.OTHER_KEYS).waiting())
          .isPositive();

      new Confirmation(new NodeDirectory(elsewhere.resolve("host-0")))
          .give(dir.resolve("operator.key"));

      await(dir, status -> status.serving() == 3);
    } finally {
      hosts.forEach(NodeProcess::kill);
    }
  }

  @Test
  void twoBackupsFromBeforeTheirRotationAreConfirmedSideBySide() throws IOException {
    List<Integer> rotated = List.of(0, 1);
    rotated.forEach(node -> backups(node).create(node(node), 1, 0));
    rotate(rotated);
    await(dir, status -> status.serving() == 3 && status.mapVersion() == 2);
    for (int number : rotated) {
      cluster.stop(number);
      restoreOnNewMachine(number);
      CharterFile.write(node(number).path(), CharterFile.read(dir));
      Files.move(node(number).path(), elsewhere.resolve("host-" + number));
    }
    Path key = dir.resolve("operator.key");
    assertThatThrownBy(
            () -> new Confirmation(new NodeDirectory(elsewhere.resolve("host-0"))).give(key))
        .hasMessageContainingAll("not in its map", "into the cluster's folder")
        .hasMessageEndingWith("--without 1");

    for (int number : rotated) {
      Files.move(elsewhere.resolve("host-" + number), node(number).path());
    }
    new Confirmation(node(0)).give(key);

    cluster.refresh();
    rotated.forEach(cluster::start);
    await(dir, status -> status.serving() == 3);
  }

  // stern-1
  @Test
  void aDiskThatIsPutBackOverARestoredStoreServesOnceItIsAdopted() throws IOException {
    FOUNDERS.forEach(node -> backups(node).create(node(node), 1, 0));
    cluster.down();
    Path disk = Files.move(node(0).data(), elsewhere.resolve("disk"));
    for (int number : FOUNDERS) {
      restoreOnNewMachine(number);
    }
    Disk.deleteTree(node(0).data());
    Files.move(disk, node(0).data());
    Path key = dir.resolve("operator.key");
    new Confirmation(node(0)).give(key);
    cluster.refresh();
    FOUNDERS.forEach(cluster::start);
    await(dir, status -> status.serving() == 0 && hasTrouble(status, "backup adopt"));
    assertThatThrownBy(node(0)::adoptStore).hasMessageContaining("the node");

    cluster.stop(0);
    node(0).adoptStore();
    new Confirmation(node(0)).give(key);

    cluster.refresh();
    cluster.start(0);
    await(dir, status -> status.serving() == 3);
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

  @Test
  void aFolderFollowsAnUnsignedRestoreThatAnEarlierReleaseMadeAfterASignedOne() {
    Path laptop = copyOfFolder("laptop");
    Generation lost = new Generation(CharterFile.read(dir), 0, Instant.now().minusSeconds(600));
    Signer key = Operator.readKey(laptop.resolve("operator.key"));
    for (int number : FOUNDERS) {
      ClusterMap.Node same = cluster.map().nodes().get(number);
      lost.enter(number, same.endorsed(key, number, lost.version()), same.state());
    }
    CharterFile.publish(laptop, lost.build());
    ClusterConfig second = new Generation(CharterFile.read(dir), 0, Instant.now()).build();
    cluster.down();
    FOUNDERS.forEach(node -> CharterFile.write(node(node).path(), second));
    FOUNDERS.forEach(cluster::start);

    await(laptop, status -> status.mapVersion() >= second.version());

    ClusterMap.Node fresh = second.map().nodes().get(1);
    ClusterMap.Node moved = new ClusterMap.Node("host:1", "", fresh.key(), fresh.tlsPin());
    ClusterMap.Node early = moved.endorsed(Operator.readKey(laptop.resolve("operator.key")), 1, 2);
    ClusterMap replayed = second.map().edit().putNode(1, early).build();
    assertThatThrownBy(() -> Endorsements.check(laptop, second.map(), replayed))
        .hasMessageContaining("not endorsed");
  }
}
