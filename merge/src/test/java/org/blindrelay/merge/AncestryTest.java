package org.blindrelay.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AncestryTest {
  @ParameterizedTest
  @ValueSource(ints = {Ancestry.BASE_BUDGET, -1})
  void answersMatchFullAncestorSetsWithinAndOverTheBudget(int budget) {
    Seeds.forEach(6, random -> check(random, budget));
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
