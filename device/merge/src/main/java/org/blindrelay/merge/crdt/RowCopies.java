package org.blindrelay.merge.crdt;

import java.util.HashMap;
import java.util.Map;
import org.blindrelay.merge.graph.History;

/** The rows of a list that seem to be copies of one another, by id. */
final class RowCopies {
  private final Location list;
  private final Map<Long, long[]> others = new HashMap<>();

  RowCopies(Location list, History history) {
    this.list = list;
    SharedList rows = list.slot().list();
    Doubts.withKeptCopies(rows.shownItems(), history)
        .copies()
        .forEach(
            (row, copies) ->
                others.put(
                    rows.itemAt(row).id,
                    copies.stream().mapToLong(copy -> rows.itemAt(copy).id).toArray()));
  }

  /**
   * Marks the copies of a row that is about to be removed as chosen. A shipmate's concurrent
   * removal of those is then a conflict, so that the row cannot go altogether.
   */
  void chooseOthers(long removed, Editor editor) {
    for (long copy : others.getOrDefault(removed, new long[0])) {
      if (list.slot().list().slot(copy) != null) {
        GuessMark.addChoice(editor, list.path.item(copy));
      }
    }
  }
}
