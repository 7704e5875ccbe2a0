package org.blindrelay.cli;

import com.google.gson.JsonObject;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.client.Document;
import org.blindrelay.client.Filter;
import org.blindrelay.client.Searchable;
import org.blindrelay.client.Space;
import org.blindrelay.client.Version;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;

/** Adds to an erasure's list the deleted documents whose last values pass its query's filter. */
final class DeletedMatches {
  private final Searchable scope;
  private final Filter filter;
  private final Consumer<String> lines;
  private final Set<String> warnings;
  private int room;

  DeletedMatches(
      Searchable scope, Filter filter, int room, Consumer<String> lines, Set<String> warnings) {
    this.scope = scope;
    this.filter = filter;
    this.room = room;
    this.lines = lines;
    this.warnings = warnings;
  }

  void list(Space space) {
    String of = " of " + Names.shown(space.name());
    int roomBefore = room;
    int leftOut = 0;
    try {
      for (String name : space.deletedDocuments()) {
        leftOut += settle(space, name) ? 0 : 1;
      }
    } catch (BlindrelayException e) {
      warnings.add("the deleted documents" + of + " cannot be listed: " + e.getMessage());
    }
    if (room < roomBefore) {
      warnings.add("the list has " + Output.count(roomBefore - room, "deleted document") + of);
    }
    if (leftOut > 0) {
      warnings.add(
          ("the list leaves out " + Output.count(leftOut, "deleted document") + of)
              + ". Raise --limit, or see 'doc list --deleted --with-space'.");
    }
  }

  /** Returns false if the document may pass, and is not listed. */
  private boolean settle(Space space, String name) {
    try {
      Document document = space.document(name);
      Version version = document.versionAt(document.heads());
      JsonObject last = version.value();
      if (!scope.passes(filter, space.name(), name, last)) {
        return true;
      } else if (room > 0) {
        lines.accept(DocumentList.line(space, name, last));
        if (!version.disputed().isEmpty()) {
          warnings.add(DocumentList.disputed(space.name(), name));
        }
        room--;
        return true;
      }
    } catch (BlindrelayException e) {
      warnings.add("a deleted document cannot be judged: " + e.getMessage());
    }
    return false;
  }
}
