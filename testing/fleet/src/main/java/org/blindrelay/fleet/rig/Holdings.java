package org.blindrelay.fleet.rig;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How many changes and photos of each author a store holds in each space. An honest store holds a
 * prefix of each author's work, so the counts say which.
 */
record Holdings(
    Map<Integer, Map<Integer, Integer>> changes, Map<Integer, Map<Integer, Integer>> photos) {
  static Holdings of(Iterable<Entry> entries) {
    Holdings all = new Holdings(new TreeMap<>(), new TreeMap<>());
    for (Entry entry : entries) {
      (entry.isPhoto() ? all.photos : all.changes)
          .computeIfAbsent(entry.space(), unused -> new TreeMap<>())
          .merge(entry.author(), entry.isPhoto() ? 1 : entry.changes(), Integer::sum);
    }
    return all;
  }

  /** What this lacks of the other, in one space, in words. */
  List<String> lacks(Holdings other, int space) {
    List<String> lacks = lacks(changes, other.changes, space, "changes");
    lacks.addAll(lacks(photos, other.photos, space, "photos"));
    return lacks;
  }

  private static List<String> lacks(
      Map<Integer, Map<Integer, Integer>> held,
      Map<Integer, Map<Integer, Integer>> wanted,
      int space,
      String what) {
    List<String> lacks = new ArrayList<>();
    wanted
        .getOrDefault(space, Map.of())
        .forEach(
            (author, count) -> {
              int lacking = count - held.getOrDefault(space, Map.of()).getOrDefault(author, 0);
              if (lacking > 0) {
                lacks.add(lacking + " " + what + " of device " + author + " in space " + space);
              }
            });
    return lacks;
  }
}
