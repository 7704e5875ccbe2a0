package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.merge.graph.Ancestry;
import org.blindrelay.merge.graph.Graph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AncestryTest {
  @ParameterizedTest
  @ValueSource(ints = {Ancestry.BASE_BUDGET, -1})
  void answersMatchFullAncestorSetsWithinAndOverTheBudget(int budget) {
    Seeds.forEach(6, random -> check(random, budget));
  }

  @Test
  void aCrewsLongHistoryStaysIndexedInLittleMemory() {
    Random random = new Random(1);
    Graph graph = new Graph(0, null);
    Ancestry whole = new Ancestry(graph, Ancestry.BASE_BUDGET);
    Ancestry small = new Ancestry(graph, Ancestry.BASE_BUDGET, 400);
    int[] latest = new int[20];
    graph.add(new int[0], 0);
    for (int node = 1; node < 5000; node++) {
      int writer = random.nextInt(latest.length);
      int[] parents =
          IntStream.of(latest[writer], latest[random.nextInt(latest.length)]).distinct().toArray();
      graph.add(parents, 1 + IntStream.of(parents).map(graph::depth).max().orElseThrow());
      latest[writer] = node;
      for (int later : new int[] {node, 1 + random.nextInt(node)}) {
        for (int older = Math.max(0, later - 100); older < later; older++) {
          assertThat(small.follows(later, older)).isEqualTo(whole.follows(later, older));
        }
      }
    }
    // A walk would take more than this too.
    assertThat(small.footprint()).isLessThan(120_000).isLessThan(whole.footprint() / 5);
  }

  private static void check(Random random, int budget) {
    Graph graph = new Graph(0, null);
    Ancestry ancestry = new Ancestry(graph, budget);
    List<BitSet> pasts = new ArrayList<>();
    for (int node = 0; node < 2000; node++) {
      int[] parents =
          node == 0
              ? new int[0]
              : random.ints(random.nextInt(4), random.nextInt(node), node).distinct().toArray();
      BitSet past = new BitSet();
      int depth = 0;
      for (int parent : parents) {
        past.set(parent);
        past.or(pasts.get(parent));
        depth = Math.max(depth, graph.depth(parent) + 1);
      }
      pasts.add(past);
      graph.add(parents, depth);
      if (random.nextBoolean()) {
        for (int later : new int[] {node, random.nextInt(node + 1)}) {
          BitSet answers = new BitSet();
          for (int older = 0; older < later; older++) {
            answers.set(older, ancestry.follows(later, older));
          }
          assertThat(answers).isEqualTo(pasts.get(later));
        }
      }
    }
  }
}
