package org.blindrelay.merge.edit;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.blindrelay.merge.crdt.Lineage;
import org.blindrelay.merge.crdt.SharedList;
import org.blindrelay.merge.graph.History;
import org.jspecify.annotations.Nullable;

/** Gives the rows that a save inserts their {@link Lineage}s. Ask before the list is edited. */
final class Heirs {
  private final SharedList list;
  private final RowPairing pairing;
  private final History history;

  Heirs(SharedList list, RowPairing pairing, History history) {
    this.list = list;
    this.pairing = pairing;
    this.history = history;
  }

  /**
   * By their indexes in the wanted list.
   *
   * @param past those that its rows had, if it is a past version
   */
  Map<Integer, Lineage> among(JsonArray wanted, Map<JsonElement, Lineage> past) {
    int[] oldIndexes = pairing.oldIndexes();
    Predecessors predecessors = pairing.predecessors();
    Map<Integer, Lineage> heirs = new HashMap<>();
    Set<Long> inUse = null;
    for (int i = 0; i < oldIndexes.length; i++) {
      if (oldIndexes[i] != RowPairing.NEW) {
        continue;
      }
      Lineage replaced = lineageOf(predecessors.of(i));
      Lineage former = past.isEmpty() ? null : past.get(wanted.get(i));
      if (former != null) {
        // Whoever goes back to both of two rows means to have both.
        inUse = inUse == null ? tagsOf(oldIndexes) : inUse;
        if (inUse.add(former.tag())) {
          boolean agree = replaced == null || replaced.tag() == former.tag();
          heirs.put(i, agree ? former : former.doubted());
        }
      } else if (replaced != null) {
        heirs.put(i, replaced);
      }
    }
    return heirs;
  }

  private @Nullable Lineage lineageOf(Predecessors.@Nullable Match match) {
    if (match == null) {
      return null;
    }
    Lineage lineage = Lineage.of(list.itemAt(match.index()), history);
    return lineage == null || match.isSure() ? lineage : lineage.doubted();
  }

  private Set<Long> tagsOf(int[] oldIndexes) {
    Set<Long> tags = new HashSet<>();
    for (int old : oldIndexes) {
      Lineage lineage = old == RowPairing.NEW ? null : Lineage.of(list.itemAt(old), history);
      if (lineage != null) {
        tags.add(lineage.tag());
      }
    }
    return tags;
  }
}
