package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.blindrelay.server.restore.Confirmation;
import org.junit.jupiter.api.Test;

class CopiedFoldersTest extends WithRestorableCluster {
  @Test
  void oneCatchesUpByItselfButAllWaitForTheOperatorAndThenForAnAdministrator() throws IOException {
    cluster.down();
    replaceWithCopy(0);
    cluster.up();
    await(dir, now -> now.serving() == 3 && now.troubles().isEmpty());

    cluster.down();
    for (int number : FOUNDERS) {
      replaceWithCopy(number);
    }
    FOUNDERS.forEach(cluster::start);
    await(dir, now -> now.serving() == 0 && hasTrouble(now, "backup confirm"));

    Confirmation confirmation = new Confirmation(node(0));
    assertThat(confirmation.give(null)).isEqualTo(Confirmation.Outcome.FOUNDED);
    assertThat(confirmation.lacksAdministrator()).isTrue();
    await(dir, now -> now.serving() == 3 && hasTrouble(now, "--administrator"));
  }

  private void replaceWithCopy(int number) throws IOException {
    loseMark(number);
    Path folder = node(number).path();
    Path copy = elsewhere.resolve("copy");
    Disk.copyTree(folder, copy);
    Disk.deleteTree(folder);
    Disk.copyTree(copy, folder);
    Disk.deleteTree(copy);
  }
}
