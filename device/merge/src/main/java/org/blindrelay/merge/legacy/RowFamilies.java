package org.blindrelay.merge.legacy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.blindrelay.merge.crdt.Lineage;
import org.blindrelay.merge.crdt.MarkedPlaces;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.blindrelay.merge.crdt.Origin;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.PathHistory;
import org.blindrelay.merge.crdt.PathHistory.Step;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;

/** Groups the rows that a history has had into originals with their copies. */
final class RowFamilies {
  private final History history;
  private final Map<Long, List<Long>> families = new HashMap<>();

  /** Some row with each id or lineage, by the keys that lead to its list. */
  private final Map<List<Object>, Long> named = new HashMap<>();

  RowFamilies(History history) {
    this.history = history;
  }

  /** Joins the rows that a change inserts with those of the same id or {@link Lineage}. */
  void addRowsOf(List<Step> change) {
    for (Step step : change) {
      Operation operation = step.operation();
      Path target = step.target();
      Path row = target.prefix(target.length - 1);
      boolean isInNewRow = row.length > 0 && row.key == null && Ids.node(row.item) == step.node();
      Lineage marked = Lineage.markedBy(operation);
      if (operation.kind() == Kind.INSERT) {
        name(target, Lineage.of(target.item, Origin.NONE, history).tag());
      } else if (isInNewRow && marked != null) {
        name(row, marked.tag());
      } else if (isInNewRow
          && operation.kind() == Kind.SET
          && "id".equals(target.key)
          && !operation.value().text().isEmpty()) {
        name(row, operation.value());
      }
    }
  }

  private void name(Path row, Object name) {
    Long other = named.putIfAbsent(List.of(row.toString(), name), row.item);
    PathHistory.checkSize((long) MarkedPlaces.ENTRY_BYTES * named.size());
    if (other != null) {
      join(row.item, other);
    }
  }

  void join(long one, long other) {
    List<Long> first = familyOf(one);
    List<Long> second = familyOf(other);
    if (!first.get(0).equals(second.get(0))) {
      boolean isFirstLarger = first.size() > second.size();
      List<Long> kept = isFirstLarger ? first : second;
      for (long row : isFirstLarger ? second : first) {
        kept.add(row);
        families.put(row, kept);
      }
    }
  }

  private List<Long> familyOf(long row) {
    return families.computeIfAbsent(row, alone -> new ArrayList<>(List.of(alone)));
  }

  /**
   * A place, and the same place in the relatives of the rows on its path. The place comes first,
   * and the order is the same on every device.
   */
  Stream<Path> withCopies(Path place) {
    if (place.length == 0) {
      return Stream.of(place);
    }
    String key = place.key;
    Stream<Path> parents = withCopies(place.prefix(place.length - 1));
    if (key != null) {
      return parents.map(parent -> parent.key(key));
    }
    List<Long> rows = new ArrayList<>(familyOf(place.item));
    rows.remove((Long) place.item);
    rows.sort(Ids.order(history).reversed());
    rows.add(0, place.item);
    return parents.flatMap(parent -> rows.stream().map(parent::item));
  }
}
