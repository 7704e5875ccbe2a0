package org.blindrelay.merge.conflict;

import static java.util.Objects.requireNonNull;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.conflict.ConflictFinder.Finding;
import org.blindrelay.merge.conflict.Findings.Entry;
import org.blindrelay.merge.crdt.Memo;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.State;

/** What a listing found under each top-level key, which stands until an operation goes there. */
final class KeptFindings {
  private record Known(List<Entry> entries) implements Memo {}

  private final State state;
  private final Map<String, Known> byKey = new TreeMap<>();

  KeptFindings(State state) {
    this.state = state;
    state.findingsByKey.forEach(
        (key, kept) -> {
          if (kept.get() instanceof Known known) {
            byKey.put(key, known);
          }
        });
  }

  /** Once edits have been held, a change under one key can alter the conflicts under another. */
  static boolean suit(State state) {
    return !state.hasHeld && state.blind.isEmpty() && state.veiled.isEmpty();
  }

  boolean cover(Path path) {
    return byKey.containsKey(keyOf(path));
  }

  /** Keeps what was found at the other suspects, and returns all as one listing would have them. */
  Findings with(Findings fresh, List<Suspects.Suspect> examined) {
    for (Suspects.Suspect suspect : examined) {
      byKey.computeIfAbsent(keyOf(suspect.path()), unused -> new Known(new ArrayList<>()));
    }
    for (Entry entry : fresh.entries()) {
      requireNonNull(byKey.get(keyOf(entry.finding().path()))).entries.add(entry);
    }
    List<Entry> all = new ArrayList<>();
    byKey.forEach(
        (key, known) -> {
          state.findingsByKey.put(key, new SoftReference<>(known));
          all.addAll(known.entries);
        });
    all.sort(Comparator.comparing(Entry::pass));
    Findings merged = new Findings();
    all.forEach(entry -> merged.add(withOwnValues(entry.finding())));
    return merged;
  }

  /** The caller may change the values that it gets. */
  private static Finding withOwnValues(Finding kept) {
    Conflict old = kept.conflict();
    List<Conflict.Value> values = new ArrayList<>(old.values());
    values.replaceAll(
        each ->
            new Conflict.Value(
                each.value().deepCopy(),
                each.removed(),
                each.author(),
                each.change(),
                each.merged()));
    Conflict conflict = new Conflict(old.id(), old.kind(), old.pointer(), old.index(), values);
    return kept.with(conflict);
  }

  private static String keyOf(Path path) {
    return requireNonNull(path.prefix(1).key);
  }
}
