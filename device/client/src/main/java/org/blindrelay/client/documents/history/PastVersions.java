package org.blindrelay.client.documents.history;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.blindrelay.client.Version;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.conflict.ConflictFinder.Finding;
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
      return one(history.holding(heldThen), heads, isName);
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
    return versionOf(merged, ordered::forEach);
  }

  public static Version one(History history, List<Hash> heads, Predicate<String> isName) {
    return merge(history.upTo(heads), isName);
  }

  public static Version withAllAdmitted(History history, Predicate<String> isName) {
    List<Change> changes = history.all();
    changes.replaceAll(change -> change.withHeld(false));
    return merge(History.of(changes).inOrder(), isName);
  }

  private static Version merge(List<Change> changes, Predicate<String> isName) {
    Document merged = new Document(isName);
    changes.forEach(merged::apply);
    return versionOf(merged, changes::forEach);
  }

  public static Version versionOf(Document merged, Past past) {
    return new Version(
        merged.value(),
        List.copyOf(merged.attachments().keySet()),
        merged.isDeleted(),
        disputed(merged, past));
  }

  /** If they do not fit in memory, all of the version is in doubt. */
  static List<String> disputed(Document merged, Past past) {
    try {
      Stream<Conflict> conflicts =
          merged.isDeleted()
              ? merged.findingsEvenIfDeleted(past, place -> true).stream().map(Finding::conflict)
              : merged.conflicts(past).stream();
      return Stream.concat(conflicts.map(Conflict::pointer), merged.mixes(past).stream())
          .distinct()
          .collect(Collectors.toList());
    } catch (TooLargeException e) {
      return List.of("");
    }
  }
}
