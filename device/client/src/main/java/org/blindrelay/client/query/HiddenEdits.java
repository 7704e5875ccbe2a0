package org.blindrelay.client.query;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.blindrelay.client.documents.SpaceReader;

/** Warns of the edits that a space has and that its documents' values do not show. */
final class HiddenEdits {
  private static final int MAX_NAMES = 3;

  private HiddenEdits() {}

  static List<String> warnings(Catalog catalog, SpaceReader reader) {
    List<String> warnings = new ArrayList<>();
    List<String> held = reader.withHeldEdits(catalog.view(), MAX_NAMES + 1);
    if (!held.isEmpty()) {
      warnings.add("edits of " + some(held) + " are held and not shown; see 'space held'");
    }
    List<String> deleted = new ArrayList<>();
    catalog.contestedDeletions().stream()
        .limit(MAX_NAMES + 1)
        .forEach(document -> deleted.add(catalog.entry(document).name()));
    if (!deleted.isEmpty()) {
      warnings.add("deleted while being edited: " + some(deleted) + "; see 'doc conflicts'");
    }
    return warnings;
  }

  private static String some(List<String> names) {
    StringJoiner some = new StringJoiner(", ", "", names.size() > MAX_NAMES ? " and others" : "");
    names.stream().limit(MAX_NAMES).forEach(name -> some.add("'" + name + "'"));
    return some.toString();
  }
}
