package org.blindrelay.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.wire.control.Order;
import org.junit.jupiter.api.Test;

/** Clusters that come back from backups of any ages. */
class GenerationTest {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

  private final ClusterConfig founded = Maps.ring(3, 4);

  private static ClusterConfig put(ClusterConfig clusterConfig, int number, int keys, long serial) {
    ClusterMap.Node entry = Maps.node(keys, "").endorsed(Maps.OPERATOR, number, serial);
    Order order = Order.newBuilder().addPut(AdminCommands.entry(number, entry)).build();
    return AdminCommands.apply(clusterConfig, order, new FailureDetector());
  }

  @Test
  void anAcceptedLossBeginsOneThatContinuesTheMapAndNoneContinuesAcrossARestore() {
    Order.Builder lose = Order.newBuilder().addLose(2);
    ClusterConfig restored = new Generation(founded, 0, NOW).build();
    ClusterMap lost = AdminCommands.apply(founded, lose.build(), new FailureDetector()).map();
    ClusterMap both = AdminCommands.apply(restored, lose.build(), new FailureDetector()).map();
    lose.setLosesSafely(true);
    ClusterMap safe = AdminCommands.apply(founded, lose.build(), new FailureDetector()).map();

    assertThat(safe.generation()).isZero();
    assertThat(lost.generation()).isEqualTo(lost.version());
    assertThat(lost.continues(founded.version())).isTrue();
    assertThat(restored.map().continues(founded.version())).isFalse();
    assertThat(both.continues(founded.version())).isFalse();
    assertThat(both.continues(restored.version())).isTrue();
  }

  @Test
  void noTwoNodesOfALargeClusterBeginTheSameGeneration() {
    ClusterConfig large = Maps.ring(200, 8);

    assertThat(
            IntStream.range(0, 200).mapToObj(n -> new Generation(large, n, NOW).build().version()))
        .doesNotHaveDuplicates();
  }

  @Test
  void aNumberThatIsGivenOutAgainCountsForMoreThanInTheLostClusterAndOnlyOnce() {
    ClusterConfig lost = put(put(founded, 3, 3, 1), 3, 33, 2);
    ClusterConfig restored = new Generation(founded, 0, NOW).build();
    long serial = restored.map().firstSerial();
    ClusterConfig grown = put(restored, 3, 4, serial);

    lost.map().checkVouchesFor(grown.map());
    assertThatThrownBy(() -> put(grown, 3, 5, serial)).hasMessageContaining("changed meanwhile");
  }

  @Test
  void oneThatTheOperatorHasNotSignedBringsBackNoKeysThatWereRotated() {
    ClusterMap rotated = put(founded, 0, 9, 2).map();
    ClusterMap unsigned = new Generation(founded, 0, NOW).build().map();

    assertThatThrownBy(() -> rotated.checkVouchesFor(unsigned))
        .hasMessageContaining("not endorsed");
  }

  @Test
  void aSecondRestoreFromTheSameBackupsOutranksTheFirstAndAWrongClockIsRefused() {
    ClusterConfig first = new Generation(founded, 2, NOW).build();
    ClusterConfig second = new Generation(founded, 0, NOW.plusSeconds(60)).build();

    assertThat(second.version()).isGreaterThan(first.version() + 300);
    assertThatThrownBy(() -> new Generation(founded, 0, Instant.EPOCH))
        .hasMessageContaining("clock");
  }
}
