package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.MapEdit;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.server.restore.Confirmation;
import org.junit.jupiter.api.Test;

class DepartureNoteTest extends WithRestorableCluster {
  @Test
  void copiesFromBeforeTheNodesLeftServeOnlyOnceTheyAreConfirmed() {
    cluster.down();
    FOUNDERS.forEach(this::leaveAndGoBack);

    FOUNDERS.forEach(cluster::start);
    await(dir, now -> now.serving() == 0 && hasTrouble(now, "backup confirm"));

    assertThat(new Confirmation(node(0)).give(null)).isEqualTo(Confirmation.Outcome.FOUNDED);
    cluster.up();
    cluster.down();
    cluster.up();
  }

  // binnacle-1
  @Test
  void oneMachineThatRemembersKeepsTheOtherTwoFromServing() throws IOException {
    cluster.down();
    leaveAndGoBack(0);
    for (int number : FOUNDERS) {
      loseMark(number);
    }

    FOUNDERS.forEach(cluster::start);
    await(dir, now -> now.serving() == 0 && hasTrouble(now, "put back a newer disk"));

    assertThat(new Confirmation(node(0)).give(null)).isEqualTo(Confirmation.Outcome.FOUNDED);
    cluster.up();
  }

  private void leaveAndGoBack(int number) {
    Path folder = node(number).path();
    Path copy = elsewhere.resolve("copy-" + number);
    Disk.copyTree(folder, copy);
    MapEdit edit = CharterFile.read(folder).map().edit();
    edit.setState(number, ClusterMap.State.LOST);
    CharterFile.write(folder, new ClusterConfig(edit.build(), FOUNDERS, 1, 0, List.of()));
    ServerMain.run(folder);
    Disk.deleteTree(folder);
    Disk.copyTree(copy, folder);
  }
}
