package org.blindrelay.gateway;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.junit.jupiter.api.Test;

class DistancesTest {
  private final Random random = new Random(1);
  private final ClusterMap map =
      new ClusterMap(
          key(),
          IntStream.range(0, 6)
              .mapToObj(
                  node -> new ClusterMap.Node("n" + node + ":1", "z" + node % 3, key(), Hash.ZERO))
              .toList(),
          List.of(new ClusterMap.Partition(1, List.of(0, 1, 2))));
  private final Distances distances = new Distances(0, () -> map);

  private PublicKey key() {
    return Signer.generate(random).publicKey();
  }

  private void pings(int node, long millis, boolean isQuiet) {
    IntStream.range(0, 8).forEach(unused -> distances.timed(node, millis, isQuiet));
  }

  private Map<String, Integer> ranks() {
    return requireNonNull(distances.ranks()).getFarZonesMap();
  }

  @Test
  void aQueueIsNotTakenForDistanceButALongerRouteIs() {
    pings(1, 200, false);
    assertThat(distances.ranks()).isNull();
    pings(1, 2, true);
    pings(1, 200, false);
    assertThat(distances.millis(1)).isZero();
    assertThat(ranks()).isEmpty();
    pings(1, 200, true);
    assertThat(distances.millis(4)).isEqualTo(200);
  }

  @Test
  void oneSlowNodeDoesNotMakeItsZoneFar() {
    for (int i = 0; i < 8; i++) {
      distances.timed(1, 300, true);
      distances.timed(4, 1, true);
    }
    assertThat(distances.millis(1)).isZero();
  }

  @Test
  void sitesAtAboutOneDistanceShareARankAndASilentOneComesLast() {
    pings(2, 80, true);
    assertThat(ranks()).isEqualTo(Map.of("z2", 1, "z1", 2));
    pings(1, 90, true);
    assertThat(ranks()).isEqualTo(Map.of("z2", 1, "z1", 1));
    pings(1, 30, true);
    assertThat(ranks()).isEqualTo(Map.of("z2", 2, "z1", 1));
  }
}
