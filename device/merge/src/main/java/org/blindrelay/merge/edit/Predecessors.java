package org.blindrelay.merge.edit;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.merge.crdt.Row;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of the rows that a save removes each new row is most like. That decides no edit's
 * place, only which rows are later shown as versions of one.
 */
final class Predecessors {
  private static final long MAX_COMPARISONS = 1 << 16;

  /**
   * A row that goes, by its index in the old list.
   *
   * @param isSure whether neither row is as like any other
   */
  record Match(int index, boolean isSure) {}

  private record Pair(Row gone, Row added, long equal) {}

  private final Map<Integer, Match> matches = new HashMap<>();

  Predecessors(List<Row> gone, List<Row> added) {
    if ((long) gone.size() * added.size() > MAX_COMPARISONS) {
      return;
    }
    List<Pair> pairs = new ArrayList<>();
    Map<Row, List<Pair>> byRow = new HashMap<>();
    for (Row row : added) {
      for (Row old : gone) {
        if (row.needsLineage() && row.mayBe(old)) {
          Pair pair = new Pair(old, row, row.equalFields(old));
          pairs.add(pair);
          byRow.computeIfAbsent(old, unused -> new ArrayList<>()).add(pair);
          byRow.computeIfAbsent(row, unused -> new ArrayList<>()).add(pair);
        }
      }
    }
    pairs.sort(Comparator.comparingLong(Pair::equal).reversed());
    BitSet taken = new BitSet();
    for (Pair pair : pairs) {
      if (!taken.get(pair.gone.index) && !matches.containsKey(pair.added.index)) {
        taken.set(pair.gone.index);
        long asLike =
            List.of(pair.gone, pair.added).stream()
                .flatMap(row -> byRow.getOrDefault(row, List.of()).stream())
                .filter(rival -> rival.equal >= pair.equal)
                .count();
        matches.put(pair.added.index, new Match(pair.gone.index, asLike == 2));
      }
    }
  }

  /** For an index of the new list. */
  @Nullable Match of(int index) {
    return matches.get(index);
  }
}
