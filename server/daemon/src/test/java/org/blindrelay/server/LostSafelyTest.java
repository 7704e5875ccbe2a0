package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.blindrelay.server.ClusterLayout.Host;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LostSafelyTest extends WithRestorableCluster {
  @Test
  void aLossIsNotedAsHarmlessIfBothOtherReplicasVote() {
    await(dir, now -> now.votersReady() == 3 && now.serving() == 3);
    cluster.kill(2);

    try (Operator operator = new Operator(dir)) {
      new Administration(operator, line -> {}, PATIENCE).lose(List.of(2), false);
    }

    assertThat(CharterFile.read(dir).lostSafely()).containsExactly(2);
  }

  @Test
  void aReplaceCanBeRunAgainAfterAnAcceptedLoss() {
    await(dir, now -> now.votersReady() == 3 && now.serving() == 3);
    List<Host> hosts = List.of(Host.parse("127.0.0.1:" + (basePort + 4)));

    try (Operator operator = new Operator(dir)) {
      Administration administration = new Administration(operator, line -> {}, PATIENCE);
      administration.add(List.of(Host.parse("127.0.0.1:" + (basePort + 3))), List.of());
      assertThat(administration.add(hosts, List.of(1))).containsExactly(4);
      cluster.kill(2);
      operator.order(Order.newBuilder().addLose(2).setLosesSafely(false));
      assertThat(operator.clusterConfig().map().generation()).isPositive();

      assertThat(administration.add(hosts, List.of(1))).containsExactly(4);
    }
  }
}
