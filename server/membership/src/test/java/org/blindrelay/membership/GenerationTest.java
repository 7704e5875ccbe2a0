package org.blindrelay.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;
import org.blindrelay.membership.link.ConfigStore;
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
  void nodesThatMeetInAnyOrderEndWithOneCharterThatHasEveryNodeAndItsLatestKeys() {
    for (int seed = 0; seed < 30; seed++) {
      Random random = new Random(seed);
      List<ClusterConfig> history = new ArrayList<>(List.of(founded));
      for (int step = 0; step < 6; step++) {
        ClusterConfig last = history.get(step);
        int size = last.map().nodes().size();
        int number = random.nextInt(size + 1);
        history.add(put(last, number, 100 + step, number == size ? 1 : step + 2));
      }
      List<ConfigStore> nodes = new ArrayList<>();
      ClusterConfig newest = founded;
      for (int self = 0; self < 5; self++) {
        ClusterConfig backup = history.get(random.nextInt(history.size()));
        newest = backup.version() > newest.version() ? backup : newest;
        int node = self;
        nodes.add(
            new ConfigStore(
                self == 0 ? new Generation(backup, self, NOW).build() : backup,
                next -> {},
                newer -> Generation.meet(nodes.get(node).map(), newer, node, NOW)));
      }

      for (int call = 0; call < 400; call++) {
        nodes.get(random.nextInt(5)).learn(nodes.get(random.nextInt(5)).clusterConfig());
      }

      ClusterConfig common = nodes.get(0).clusterConfig();
      assertThat(nodes).extracting(ConfigStore::clusterConfig).containsOnly(common);
      assertThat(common.map().nodes())
          .as("seed " + seed)
          .extracting(ClusterMap.Node::key)
          .isEqualTo(newest.map().nodes().stream().map(ClusterMap.Node::key).toList());
    }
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
  void onlyTheOperatorBringsBackKeysThatWereRotated() {
    ClusterMap rotated = put(founded, 0, 9, 2).map();
    Generation generation = new Generation(founded, 0, NOW);
    assertThatThrownBy(() -> rotated.checkVouchesFor(generation.build().map()))
        .hasMessageContaining("not endorsed");
    assertThatThrownBy(() -> generation.endorse(Signer.generate(new Random(7))))
        .hasMessageContaining("operator key");

    generation.endorse(Maps.OPERATOR);

    rotated.checkVouchesFor(generation.build().map());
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
