package org.blindrelay.client.query;

import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import org.blindrelay.client.documents.SpaceReader;

/** Warns of the edits that a space has and that its documents' values do not show. */
final class HiddenEdits {
  private static final int MAX_NAMES = 3;

  private HiddenEdits() {}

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
