package org.blindrelay.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.membership.Planner.Site;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private final List<Site> sites = new ArrayList<>();
  private List<List<Integer>> placed = new ArrayList<>();

  @Test
  void growingFromSixToTwelveAndShrinkingToNineMovesOnlyWhatItMust() {
    found(6, 0, 66);
    add(6, 0);
    assertThat(replan()).isEqualTo(6 * 16);
    assertThat(loads().getMax() - loads().getMin()).isEqualTo(1);
    int leaving = load(0) + load(4) + load(8);
    List.of(0, 4, 8).forEach(this::close);
    assertThat(replan()).isEqualTo(leaving);
    assertThat(List.of(loads().getMin(), loads().getMax())).containsOnly(22);
  }

  @Test
  void aReplacementTakesOverItsPredecessorsTriples() {
    found(120, 3, 960);
    close(30);
    add(1, 3);
    assertThat(replan()).isEqualTo(24);
    assertThat(load(120)).isEqualTo(24);
    assertThat(new HashSet<>(placed)).hasSize(40);
  }

  @Test
  void replicasWithNoOtherZoneToGoToStay() {
    found(3, 3, 66);
    close(2);
    add(1, 3);
    assertThat(replan()).isEqualTo(33);
    assertThat(load(2)).isEqualTo(66);
  }

  @Test
  void anyHistoryKeepsZonesApartEmptiesClosedNodesAndComesToRest() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      int zones = random.nextBoolean() ? 0 : 3 + random.nextInt(4);
      sites.clear();
      found(6 * (1 + random.nextInt(4)), zones, 96);
      for (int step = 0; step < 8; step++) {
        if (random.nextBoolean()) {
          add(1 + random.nextInt(3), zones);
        } else {
          close(3 + random.nextInt(sites.size() - 3));
        }
        replan();
        int[] zone = Planner.zones(sites.stream().map(Site::zone).toList());
        assertThat(placed)
            .allMatch(triple -> triple.stream().map(n -> zone[n]).distinct().count() == 3)
            .allMatch(triple -> triple.stream().allMatch(node -> sites.get(node).open()));
        assertThat(replan()).as("seed %d", seed).isZero();
        if (zones == 0) {
          assertThat(loads().getMax() - loads().getMin()).isLessThanOrEqualTo(1);
        }
      }
    }
  }

  private void found(int nodes, int zones, int partitions) {
    add(nodes, zones);
    placed =
        IntStream.range(0, partitions)
            .map(partition -> partition % (nodes / 3) * 3)
            .mapToObj(first -> List.of(first, first + 1, first + 2))
            .toList();
  }

  private void add(int nodes, int zones) {
    for (int i = 0; i < nodes; i++) {
      sites.add(new Site(zones == 0 ? "" : "zone-" + sites.size() % zones, true));
    }
  }

  private void close(int node) {
    sites.set(node, new Site(sites.get(node).zone(), false));
  }

  /** Returns how many replicas moved. */
  private int replan() {
    List<List<Integer>> before = placed;
    placed = Planner.plan(sites, before, Weights.NONE);
    return IntStream.range(0, before.size())
        .map(p -> (int) placed.get(p).stream().filter(n -> !before.get(p).contains(n)).count())
        .sum();
  }

  private int load(int node) {
    return (int) placed.stream().filter(triple -> triple.contains(node)).count();
  }

  private IntSummaryStatistics loads() {
    return IntStream.range(0, sites.size())
        .filter(node -> sites.get(node).open())
        .map(this::load)
        .summaryStatistics();
  }
}
