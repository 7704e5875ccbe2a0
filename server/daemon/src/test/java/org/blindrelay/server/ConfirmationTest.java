package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.MapEdit;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.server.restore.Confirmation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which stores a confirmation covers, and which nodes it waits for. */
@Tag("slow")
class ConfirmationTest extends WithRestorableCluster {
  @Test
  void itCoversNoLaterRestoreWhateverTheClocksSay() {
    cluster.down();
    backups(0).create(node(0), 1, 0);
    restore(0);
    confirm();
    long ahead = Instant.now().plusSeconds(120).toEpochMilli();
    ClusterConfig byAFastClock =
        ClusterConfig.of(
            CharterFile.read(node(0).path()).whole().toBuilder().setConfirmedAt(ahead).build());
    assertThat(node(0).trust(0, byAFastClock).isConfirmed()).isTrue();

    restore(0);

    assertThat(node(0).trust(0, byAFastClock).isConfirmed()).isFalse();
  }

  @Test
  void aNodeThatWasRemovedSinceTheBackupsIsReadBeforeAnyReplicaVotes() throws IOException {
    restoreAllAfterRemovingNodeThree();
    CharterFile.write(node(3).path(), CharterFile.read(dir));

    confirm();

    await(dir, now -> now.serving() == 0 && hasTrouble(now, "start node 3, from its backup"));
    cluster.refresh();
    cluster.start(3);
    await(dir, now -> now.serving() == 3 && now.node(3).standing() == ClusterMap.State.RETIRED);
  }

  @Test
  void oneThatBreaksOffAfterItsFirstFounderFindsTheOthersAgain() throws IOException {
    cluster.stop(0);
    NodeDirectory first = new NodeDirectory(Files.move(node(0).path(), elsewhere.resolve("host")));
    Path key = dir.resolve("operator.key");
    Disk.write(first.stranded().resolve("in-the-way"), "");
    assertThatThrownBy(() -> new Confirmation(first).give(key)).hasMessageContaining("stranded");
    assertThat(CharterFile.read(first.path()).map().generation()).isPositive();
    Disk.deleteTree(first.stranded());

    assertThat(new Confirmation(first).give(key)).isEqualTo(Confirmation.Outcome.FOUNDED);

    assertThat(CharterFile.read(node(2).path()).map().generation())
        .isEqualTo(CharterFile.read(first.path()).map().generation());
    assertThat(first.path().resolve("confirming")).doesNotExist();
  }

  @Test
  void onAnotherHostItMustRunOrBeGivenUp() throws IOException {
    restoreAllAfterRemovingNodeThree();
    CharterFile.write(node(3).path(), CharterFile.read(dir));
    Path host = Files.move(node(3).path(), elsewhere.resolve("host"));
    assertThatThrownBy(this::confirm).hasMessageEndingWith("--without 3");

    NodeProcess process = startElsewhere(host);
    try {
      confirm();
      await(dir, now -> now.serving() == 3 && now.node(3).standing() == ClusterMap.State.RETIRED);
      assertThat(Polling.until(PATIENCE, () -> process.running().isEmpty())).isTrue();
      assertThat(new NodeDirectory(host).log()).content().contains("can be deleted");
    } finally {
      process.kill();
    }
  }

  // chandler-1
  @Test
  void aNodeThatLeftBeforeTheBackupsIsNotAskedForThoughAnotherHasNoBackup() {
    try (Operator operator = new Operator(dir)) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      admin.drain(admin.add(cluster.spareHosts(1), List.of()));
      admin.retire(List.of(3));
      awaitStoredMap(operator);
    }
    List.of(0, 1).forEach(node -> backups(node).create(node(node), 1, 0));
    FOUNDERS.forEach(cluster::loseStore);
    List.of(0, 1).forEach(node -> backups(node).restore(node(node), null));
    FOUNDERS.forEach(cluster::start);

    confirm();

    await(dir, now -> now.serving() == 3);
  }

  /** A node that is stopped and started has its newest map in its store before it serves. */
  private void awaitStoredMap(Operator operator) {
    operator.status();
    cluster.down();
    cluster.up();
  }

  @Test
  void theClusterServesWithoutANodeThatIsGivenUpWhichThenStaysDown() throws IOException {
    List.of(0, 1).forEach(node -> backups(node).create(node(node), 1, 0));
    cluster.down();
    List.of(0, 1).forEach(this::restore);
    Path host = Files.move(node(2).path(), elsewhere.resolve("host"));
    assertThatThrownBy(this::confirm).hasMessageEndingWith("--without 2");

    new Confirmation(node(0)).without(List.of(2)).give(null);

    List.of(0, 1).forEach(cluster::start);
    await(dir, now -> now.serving() == 2 && now.canChangeMap());
    assertStaysDown(host);
  }

  @Test
  void anEmptyStoreIsNotReadInItsPlace() throws IOException {
    restoreAllAfterRemovingNodeThree();
    confirm();
    await(dir, now -> now.serving() == 0 && hasTrouble(now, "start node 3, from its backup"));
    cluster.refresh();
    Files.move(node(3).data(), elsewhere.resolve("disk"));

    for (int start = 0; start < 2; start++) {
      cluster.start(3);
      await(dir, now -> now.node(3).answers());
      Polling.pause(TIME_TO_VOTE);
      await(dir, now -> now.serving() == 0 && hasTrouble(now, "with its disk mounted"));
      assertThat(node(3).data()).doesNotExist();
      cluster.stop(3);
    }

    Files.move(elsewhere.resolve("disk"), node(3).data());
    cluster.start(3);
    await(dir, now -> now.serving() == 3 && now.node(3).standing() == ClusterMap.State.RETIRED);
  }

  private void restoreAllAfterRemovingNodeThree() throws IOException {
    try (Operator operator = new Operator(dir)) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      admin.add(cluster.spareHosts(2), List.of());
      admin.drain(List.of(3, 4));
      admin.retire(List.of(4));
      cluster.refresh();
      awaitStoredMap(operator);
      awaitWhole(3);
      List.of(3, 0, 1, 2).forEach(node -> backups(node).create(node(node), 1, 0));
      admin.retire(List.of(3));
    }
    cluster.down();
    for (int node : FOUNDERS) {
      loseMark(node);
      Disk.deleteTree(node(node).data());
      backups(node).restore(node(node), null);
      cluster.start(node);
    }
    restore(3);
  }

  // operator-1
  @Test
  void removedNodesThatWereConfirmedFirstAreReadOrGivenUpWhenTheirSuccessorsAre() {
    NodeDirectory successor = successorOfTheFounders();
    Path key = dir.resolve(ClusterLayout.OPERATOR_KEY_FILE);
    confirm();
    assertThatThrownBy(() -> new Confirmation(successor).without(List.of(4, 5)).give(key))
        .hasMessageEndingWith("--without 0,1,2,4,5");
    cluster.start(0);
    await(dir, now -> now.node(0).answers());

    new Confirmation(successor).without(List.of(1, 2, 4, 5)).give(key);

    assertThat(CharterFile.read(successor.path()).confirmed().stores()).containsOnlyKeys(0, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovedNodeThatALaterGenerationLeavesOutIsNotCalledDeletable(boolean confirmedApart) {
    NodeDirectory successor = successorOfTheFounders();
    if (confirmedApart) {
      confirm();
    }
    new Confirmation(successor)
        .without(List.of(0, 1, 2, 4, 5))
        .give(dir.resolve(ClusterLayout.OPERATOR_KEY_FILE));

    NodeProcess later = startElsewhere(successor.path());
    try {
      assertStaysDown(node(0).path());
    } finally {
      later.kill();
    }
  }

  private NodeDirectory successorOfTheFounders() {
    cluster.down();
    ClusterMap founded = cluster.map();
    MapEdit edit = founded.edit();
    Signer operator = Operator.readKey(dir.resolve(ClusterLayout.OPERATOR_KEY_FILE));
    List<Integer> successors = List.of(3, 4, 5);
    List<ClusterLayout.Host> hosts = cluster.spareHosts(3);
    for (int number : successors) {
      edit.putNode(
          number,
          ClusterLayout.node(elsewhere, number)
              .create(hosts.get(number - 3))
              .endorsed(operator, number, 1));
    }
    List<ClusterMap.Node> nodes = new ArrayList<>(edit.build().nodes());
    FOUNDERS.forEach(n -> nodes.set(n, nodes.get(n).stamped(ClusterMap.State.RETIRED, 9)));
    ClusterMap moved =
        new ClusterMap(
            founded.cluster(),
            9,
            nodes,
            Collections.nCopies(
                founded.partitions().size(), new ClusterMap.Partition(9, successors)),
            List.of());
    NodeDirectory successor = ClusterLayout.node(elsewhere, 3);
    Disk.write(
        successor.path().resolve(NodeDirectory.ORGANIZATION_FILE), cluster.organizationJson());
    CharterFile.publish(successor.path(), new ClusterConfig(moved, successors, 9, 0, List.of()));
    return successor;
  }

  private void confirm() {
    new Confirmation(node(0)).give(dir.resolve(ClusterLayout.OPERATOR_KEY_FILE));
  }
}
