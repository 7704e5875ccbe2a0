package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.membership.ClusterConfig;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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
    assertThat(new RestoreState(node(0), byAFastClock).isConfirmed()).isTrue();

    restore(0);
    new RestoreMark(node(0)).beforeStart();

    assertThat(new RestoreState(node(0), byAFastClock).isConfirmed()).isFalse();
  }

  @Test
  void aNodeThatWasRemovedSinceTheBackupsIsReadBeforeAnyReplicaVotes() throws IOException {
    try (Operator operator = new Operator(dir)) {
      Administration admin = new Administration(operator, line -> {}, PATIENCE);
      admin.add(cluster.spareHosts(2), List.of());
      admin.drain(List.of(3, 4));
      admin.retire(List.of(4));
      cluster.refresh();
      cluster.start(3);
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
    CharterFile.write(node(3).path(), CharterFile.read(dir));

    confirm();

    await(dir, now -> now.serving() == 0 && hasTrouble(now, "start node 3, from its backup"));
    cluster.start(3);
    await(dir, now -> now.serving() == 3 && now.node(3).standing() == ClusterMap.State.RETIRED);
  }

  private void confirm() {
    new Confirmation(node(0)).give(dir.resolve(ClusterLayout.OPERATOR_KEY_FILE));
  }
}
