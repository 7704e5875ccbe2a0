package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.blindrelay.membership.Trouble;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class EmptyStoresTest extends WithRestorableCluster {
  @Test
  void nodesThatStartFromTheirFirstFoldersAgainAreNoNewCluster() {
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
    try (Operator operator = new Operator(dir)) {
      operator.begin();
    }
    await(dir, now -> now.serving() == 0 && hasTrouble(now, "backup confirm"));

    new Confirmation(node(0)).give(null);

    await(dir, now -> now.troubles().contains(Trouble.awaitingAdministrator(cluster.map())));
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
