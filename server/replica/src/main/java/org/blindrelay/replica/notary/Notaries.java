package org.blindrelay.replica.notary;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.wire.TrustRow;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that must note a node's fsyncs. Any that are enough to prove its store include one of
 * any that were enough to note. With none, nothing waits and nothing can be proved.
 *
 * @param present in which a node that is named twice counts twice
 * @param next during a change, in which both sets count
 */
record Notaries(List<Integer> present, @Nullable List<Integer> next) {
  static final Notaries NONE = new Notaries(List.of(), null);

  private static final int WANTED = 3;

  static Notaries in(TrustRow row) {
    return new Notaries(row.getNotariesList(), row.getChanging() ? row.getNextList() : null);
  }

  TrustRow.Builder writeTo(TrustRow.Builder row) {
    row.addAllNotaries(present);
    return next == null ? row : row.setChanging(true).addAllNext(next);
  }

  /**
   * The best three, two if there are no more, or null if there are fewer. A cluster that has no
   * three for the node gives it none: it could prove nothing that its peers cannot.
   */
  static @Nullable List<Integer> choose(
      ClusterMap map, int self, IntPredicate stays, IntPredicate answers) {
    if (best(map, self, stays).size() < WANTED) {
      return List.of();
    }
    List<Integer> best = best(map, self, stays.and(answers));
    return best.size() < 2 ? null : best;
  }

  /**
   * Its own zone comes first, so that no write waits for another site. Any other zone gives one at
   * most, so that the loss of a zone stops no node outside it.
   */
  private static List<Integer> best(ClusterMap map, int self, IntPredicate answers) {
    List<Integer> near = new ArrayList<>();
    List<Integer> far = new ArrayList<>();
    Set<String> zones = new HashSet<>();
    int nodes = map.nodes().size();
    for (int step = 1; step < nodes && near.size() < WANTED; step++) {
      int node = (self + step) % nodes;
      String zone = map.nodes().get(node).zone();
      if (map.isGone(node) || !answers.test(node)) {
        continue;
      }
      if (zone.equals(map.nodes().get(self).zone())) {
        near.add(node);
      } else if (zone.isEmpty() || zones.add(zone)) {
        far.add(node);
      }
    }
    int size = WANTED;
    if (near.size() == 1 && far.size() > 1) {
      near.add(near.get(0)); // It notes alone, and no proof can do without it.
      size++;
    }
    near.addAll(far);
    return near.stream().limit(size).sorted().toList();
  }

  boolean includes(int node) {
    return present.contains(node) || (next != null && next.contains(node));
  }

  Set<Integer> all() {
    Set<Integer> all = new TreeSet<>(present);
    all.addAll(next == null ? List.of() : next);
    return all;
  }

  /**
   * The highest value that enough of them have reached. One that has gone counts as having reached
   * any, since it helps to prove nothing.
   */
  long noted(IntToLongFunction reached, IntPredicate gone) {
    long noted = noted(present, reached, gone);
    return next == null ? noted : Math.min(noted, noted(next, reached, gone));
  }

  private static long noted(List<Integer> set, IntToLongFunction reached, IntPredicate gone) {
    long[] values =
        set.stream()
            .mapToLong(node -> gone.test(node) ? Long.MAX_VALUE : reached.applyAsLong(node))
            .sorted()
            .toArray();
    return set.isEmpty() ? Long.MAX_VALUE : values[values.length - toNote(set)];
  }

  boolean areProvedBy(IntPredicate nodes) {
    return prove(present, nodes) && (next == null || prove(next, nodes));
  }

  private static boolean prove(List<Integer> set, IntPredicate nodes) {
    return set.stream().filter(nodes::test).count() > set.size() - toNote(set);
  }

  private static int toNote(List<Integer> set) {
    return (set.size() + 1) / 2;
  }
}
