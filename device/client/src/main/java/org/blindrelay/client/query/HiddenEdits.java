package org.blindrelay.client.query;

import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.client.documents.changes.LogView;
import org.blindrelay.format.Topic;

/** Warns of the edits that a space has and that its documents' values do not show. */
final class HiddenEdits {
  private static final int MAX_NAMES = 3;

  private HiddenEdits() {}

  /** Why the present space's documents may lack some edits. Every list and export gives these. */
  static List<String> missing(Catalog catalog, SpaceReader reader) {
    LogView view = catalog.view();
    List<String> warnings = reader.warnings(view);
    Set<Topic> waiting = catalog.progress.space.waiting;
    // A lacking key or a damaged bundle makes edits wait too, and has its own warning.
    if (!waiting.isEmpty() && view.lackedKeys().isEmpty() && !reader.hasDamage(view)) {
      List<String> names =
          waiting.stream()
              .limit(MAX_NAMES + 1)
              .map(catalog::find)
              .map(
                  known ->
                      known == null
                          ? "a document that is not here"
                          : "'" + catalog.entry(known.number()).name() + "'")
              .collect(toList());
      warnings.add(
          ("edits of " + some(names))
              + " follow others that have not arrived, and are not shown; sync to get those");
    }
    return warnings;
  }

  static List<String> held(Catalog catalog, SpaceReader reader) {
    List<String> held = reader.withHeldEdits(catalog.view(), MAX_NAMES + 1);
    held.replaceAll(name -> "'" + name + "'");
    return held.isEmpty()
        ? List.of()
        : List.of("edits of " + some(held) + " are held and not shown; see 'space held'");
  }

  static List<String> deleted(Catalog catalog, Function<Entry, String> quoted) {
    List<String> deleted =
        catalog.contestedDeletions().stream()
            .limit(MAX_NAMES + 1)
            .mapToObj(catalog::entry)
            .map(quoted)
            .collect(toList());
    return deleted.isEmpty()
        ? List.of()
        : List.of("deleted while being edited: " + some(deleted) + "; see 'doc conflicts'");
  }

  private static String some(List<String> names) {
    StringJoiner some = new StringJoiner(", ", "", names.size() > MAX_NAMES ? " and others" : "");
    names.stream().limit(MAX_NAMES).forEach(some::add);
    return some.toString();
  }
}
