package org.blindrelay.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.membership.Planner.Site;
import org.junit.jupiter.api.Test;

/** Twelve nodes of 1,000 bytes in three zones, and 96 partitions of 20 bytes. */
class WeightedPlannerTest {
  private final List<Site> sites =
      new ArrayList<>(IntStream.range(0, 12).mapToObj(n -> new Site("z" + n % 3, true)).toList());
  private final List<Long> capacities = new ArrayList<>(Collections.nCopies(12, 1000L));
  private final List<Long> sizes = new ArrayList<>(Collections.nCopies(96, 20L));
  private final List<List<Integer>> even =
      IntStream.range(0, 96)
          .mapToObj(p -> List.of(p % 4 * 3, p % 4 * 3 + 1, p % 4 * 3 + 2))
          .toList();

  @Test
  void aPartitionWithAQuarterOfTheDataGetsItsNodesAlmostToItself() {
    sizes.set(0, 630L);

    List<List<Integer>> placed = plan(even);

    assertThat(fill(even, 0)).isGreaterThan(1);
    assertThat(IntStream.range(0, 12).mapToObj(n -> fill(placed, n))).allMatch(f -> f < 0.66);
    assertThat(placed.get(0)).isEqualTo(even.get(0));
  }

  @Test
  void aSmallDiskGetsLess() {
    capacities.set(4, 300L);

    assertThat(fill(plan(even), 4)).isBetween(0.5, 0.61);
  }

  @Test
  void aDeadNodesLargePartitionGoesWhereThereIsRoom() {
    sizes.set(0, 900L);
    List.of(1, 2, 6).forEach(node -> capacities.set(node, 3000L));
    sites.set(0, new Site("z0", false));

    assertThat(plan(even).get(0)).containsExactly(1, 2, 6);
  }

  @Test
  void nothingMovesWhileEveryDiskIsNearlyEmpty() {
    Collections.fill(capacities, 100_000L);
    sizes.set(0, 630L);

    assertThat(plan(even)).isEqualTo(even);
  }

  @Test
  void anyPlanKeepsToZonesEmptiesClosedNodesAndIsFinal() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      boolean zoned = random.nextBoolean();
      int closed = random.nextInt(16);
      for (int node = 0; node < 12; node++) {
        sites.set(node, new Site("z" + (zoned ? node % 3 : node), node != closed));
      }
      capacities.replaceAll(unused -> 500L * random.nextInt(8));
      sizes.replaceAll(unused -> (long) Math.exp(random.nextDouble() * 6) - 1);

      List<List<Integer>> placed = plan(even);

      assertThat(placed)
          .noneMatch(triple -> triple.contains(closed))
          .allMatch(
              triple -> triple.stream().map(n -> sites.get(n).zone()).distinct().count() == 3);
      assertThat(plan(placed)).as("seed %d", seed).isEqualTo(placed);
    }
  }

  private List<List<Integer>> plan(List<List<Integer>> placed) {
    return Planner.plan(sites, placed, new Weights(capacities, sizes));
  }

  private double fill(List<List<Integer>> placed, int node) {
    return IntStream.range(0, 96)
            .filter(p -> placed.get(p).contains(node))
            .mapToLong(sizes::get)
            .sum()
        / (double) capacities.get(node);
  }
}
