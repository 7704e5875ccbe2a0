package org.blindrelay.client.documents.changes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.junit.jupiter.api.Test;

class CausalOrderTest {
  private static final PublicKey AUTHOR = PublicKey.fromBytes(new byte[32]);

  @Test
  void theOrderIsTheSameHoweverMuchOfItIsInTheFile() {
    for (int seed = 0; seed < 30; seed++) {
      Map<Hash, List<Change>> bundles = randomBundles(new Random(seed));
      List<Hash> inHeap = order(bundles, Long.MAX_VALUE);
      assertThat(inHeap).hasSize(400).doesNotHaveDuplicates();
      assertThat(order(bundles, 0)).isEqualTo(inHeap);
      assertThat(order(bundles, 20_000)).isEqualTo(inHeap);
    }
  }

  /** With forks, joins, second copies, and a change whose past is missing. */
  private static Map<Hash, List<Change>> randomBundles(Random random) {
    List<Change> all = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      Set<Hash> dependencies = new TreeSet<>();
      for (int n = i == 0 ? 0 : 1 + random.nextInt(3); n > 0; n--) {
        dependencies.add(all.get(Math.max(0, i - 1 - random.nextInt(n * n))).id());
      }
      all.add(new Change(id(random), AUTHOR, List.copyOf(dependencies), new byte[0], false));
    }
    all.add(new Change(id(random), AUTHOR, List.of(id(random)), new byte[0], false));
    Map<Hash, List<Change>> bundles = new TreeMap<>();
    for (int from = 0, to; from < all.size(); from = to) {
      to = Math.min(all.size(), from + 1 + random.nextInt(5));
      bundles.put(id(random), all.subList(Math.max(0, from - random.nextInt(2)), to));
    }
    return bundles;
  }

  private static Hash id(Random random) {
    return new Encoder().fixed(random.nextLong(), Long.BYTES).hash();
  }

  private static List<Hash> order(Map<Hash, List<Change>> bundles, long roomBytes) {
    try (CausalOrder order =
        new CausalOrder((bundle, held) -> bundles.getOrDefault(bundle, List.of()), roomBytes)) {
      bundles.forEach((bundle, changes) -> order.addBundle(bundle, false, changes));
      List<Hash> ids = new ArrayList<>();
      for (Change next = order.next(); next != null; next = order.next()) {
        ids.add(next.id());
      }
      return ids;
    }
  }
}
