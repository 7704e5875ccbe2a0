package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.membership.Trouble;
import org.blindrelay.server.restore.Confirmation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class EmptyStoresTest extends WithRestorableCluster {
  private void startFromFirstFolders() {
    cluster.down();
    for (int number : FOUNDERS) {
      Path folder = node(number).path();
      Path old = elsewhere.resolve("old-" + number);
      Disk.copyTree(folder, old);
      Disk.deleteTree(folder);
      for (String name : List.of("identity.json", "node.json", "cluster.json", "org.json")) {
        Disk.write(folder.resolve(name), Disk.read(old.resolve(name)));
      }
      cluster.start(number);
    }
  }

  @Test
  void nodesThatStartFromTheirFirstFoldersAgainAreNoNewCluster() {
    startFromFirstFolders();
    try (Operator operator = new Operator(dir)) {
      new Administration(operator, line -> {}, PATIENCE).issueMissingPermits();
      operator.begin();
    }
    await(dir, now -> now.serving() == 0 && hasTrouble(now, "backup confirm"));

    new Confirmation(node(0)).give(null);

    await(dir, now -> now.troubles().contains(Trouble.awaitingAdministrator(cluster.map())));
  }

  @Test
  void aFolderFromBeforePermitsBeginsOnTheOperatorsWordUnlessANodeVotes() {
    try (Operator operator = new Operator(copyOfFolder("earlier"))) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      Surveys.await(operator, PATIENCE, now -> now.serving() > 0);
      assertThatThrownBy(admin::issueMissingPermits).hasMessageContaining("has begun before");
    }
    startFromFirstFolders();
    try (Operator operator = new Operator(elsewhere.resolve("earlier"))) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      assertThat(Polling.until(PATIENCE, () -> mayBegin(admin))).isTrue();

      admin.begin();

      Surveys.await(operator, PATIENCE, now -> now.serving() == FOUNDERS.size());
    }
  }

  private static boolean mayBegin(Administration admin) {
    try {
      admin.issueMissingPermits();
      return true;
    } catch (BlindrelayException stillStarting) {
      return false;
    }
  }

  @Test
  void aRebuiltNodeTakesAVouchOnceItVotesWhereverItIsAReplica() {
    try (Operator operator = new Operator(dir)) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      admin.drain(admin.add(cluster.spareHosts(1), List.of()));
      cluster.refresh();
      cluster.start(3);
      cluster.loseStore(3);
      cluster.start(3);

      assertThat(Polling.until(PATIENCE, () -> !operator.vouchFor(List.of(3)).isEmpty())).isTrue();
    }
  }
}
