package org.blindrelay.client.documents.history;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.client.Version;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.edit.Document;

/** Merges one version after another. One that includes the last carries on from it. */
public final class PastVersions {
  private final History history;
  private final List<Change> ordered;
  private final Predicate<String> isName;
  private Document merged;
  private Set<Hash> applied = Set.of();

  public PastVersions(History history, Predicate<String> isName) {
    this.history = history;
    this.ordered = history.inOrder();
    this.isName = isName;
    this.merged = new Document(isName);
  }

  public Version at(List<Hash> heads, Set<Hash> heldThen) {
    if (!heldThen.isEmpty()) {
      return versionOf(history.holding(heldThen).at(heads, isName));
    }
    Set<Hash> past = history.pastOf(heads);
    if (!past.containsAll(applied)) {
      merged = new Document(isName);
      applied = Set.of();
    }
    for (Change change : ordered) {
      if (past.contains(change.id()) && !applied.contains(change.id())) {
        merged.apply(change);
      }
    }
    applied = past;
    if (merged.changeCount() < past.size()) {
      merged = history.at(heads, isName); // Says which change is missing.
    }
    return versionOf(merged);
  }

  private static Version versionOf(Document merged) {
    return new Version(
        merged.value(), List.copyOf(merged.attachments().keySet()), merged.isDeleted());
  }
}
