package org.blindrelay.server;

import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.blindrelay.format.ClusterMap.Partition;
import org.blindrelay.membership.Planner;
import org.blindrelay.membership.Weights;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static Collection<Long> shares(List<Partition> partitions) {
    return partitions.stream()
        .flatMap(partition -> partition.replicas().stream())
        .collect(groupingBy(node -> node, counting()))
        .values();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7, 12, 13, 100, 1200})
  void nodesGetEqualSharesOnNoMoreTriplesThanThereAreNodes(int nodes) {
    List<Partition> partitions = Placement.place(nCopies(nodes, ""));
    assertThat(partitions).hasSizeGreaterThanOrEqualTo(Math.max(64, 8 * nodes));
    assertThat(shares(partitions)).hasSize(nodes).containsOnly(3L * partitions.size() / nodes);
    assertThat(partitions.stream().map(partition -> Set.copyOf(partition.replicas())).distinct())
        .hasSizeLessThanOrEqualTo(nodes)
        .allMatch(triple -> triple.size() == 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 12, 1200})
  void aNodesPartitionsAreSharedEquallyWithSixOthers(int nodes) {
    List<Partition> partitions =
        Placement.place(IntStream.range(0, nodes).mapToObj(node -> "z" + node % 3).toList());
    for (int node : List.of(0, 1, 2, nodes - 1)) {
      List<Partition> own =
          partitions.stream().filter(one -> one.replicas().contains(node)).toList();
      assertThat(shares(own)).containsExactlyInAnyOrder(24L, 8L, 8L, 8L, 8L, 8L, 8L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 9, 12, 13, 1200})
  void thePlannerLeavesANewClusterAsItIs(int nodes) {
    for (int zoneCount : List.of(0, 3, 4, 5, 6)) {
      List<String> zones =
          IntStream.range(0, nodes)
              .mapToObj(n -> zoneCount == 0 ? "" : "z" + n % zoneCount)
              .toList();
      List<List<Integer>> placed =
          Placement.place(zones).stream()
              .map(one -> one.replicas().stream().sorted().toList())
              .toList();
      List<Planner.Site> sites = zones.stream().map(zone -> new Planner.Site(zone, true)).toList();
      assertThat(Planner.plan(sites, placed, Weights.NONE))
          .as("%d zones", zoneCount)
          .isEqualTo(placed);
    }
  }

  @Test
  void anyNumberOfNodesTakesAnotherClustersNumberOfPartitions() {
    for (int nodes = 3; nodes <= 40; nodes++) {
      for (int count : List.of(64, 66, 96, 320)) {
        assertThat(Placement.place(Collections.nCopies(nodes, ""), count))
            .hasSize(count)
            .allMatch(one -> Set.copyOf(one.replicas()).size() == 3);
      }
    }
  }

  @Test
  void replicasLieInThreeZonesHoweverUnevenTheZones() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      Stream<String> others =
          random.ints(random.nextInt(30), 0, 40).mapToObj(n -> "z" + 40 / (n + 1));
      List<String> zones = Stream.concat(others, Stream.of("z1", "z2", "z3")).toList();
      List<Partition> partitions = Placement.place(zones);
      assertThat(shares(partitions)).hasSize(zones.size());
      assertThat(partitions)
          .allMatch(
              partition -> partition.replicas().stream().map(zones::get).distinct().count() == 3);
    }
  }

  @Test
  void smallZonesOfUnequalSizeStillShareEvenly() {
    List<String> zones = IntStream.range(0, 50).mapToObj(node -> "z" + node % 7).toList();
    Collection<Long> shares = shares(Placement.place(zones));
    assertThat(Collections.max(shares) - Collections.min(shares)).isLessThanOrEqualTo(1);
  }

  @Test
  void tooFewNodesOrZonesAreRefused() {
    assertThatThrownBy(() -> Placement.place(nCopies(2, ""))).hasMessageContaining("from 3");
    assertThatThrownBy(() -> Placement.place(List.of("a", "a", "b"))).hasMessageContaining("zones");
  }
}
