package org.blindrelay.client.documents.history;

import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.blindrelay.client.Difference;
import org.blindrelay.client.documents.changes.History;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.crdt.ChangeSummary;
import org.blindrelay.merge.crdt.Operation;
import org.blindrelay.merge.crdt.TakeBackMark;
import org.jspecify.annotations.Nullable;

/**
 * Finds the figures that an undo's author may not have seen. An undo beside a rival figure follows
 * only its author's writes, though the rival's increments showed in those too. It names them,
 * unless there are too many or 0.4.0 made it, and then it looks like any edit.
 */
final class UnnamedIncrements {
  private record Figure(PublicKey author, String pointer, String value) {}

  /** The figures that an earlier release has replaced, to which its undos would return. */
  private final Set<Figure> replaced = new HashSet<>();

  private final Supplier<Collection<Change>> inOrder;

  /** For each top-level key, the changes that increment under it. Null until it is needed. */
  private @Nullable Map<String, Set<Hash>> increments;

  UnnamedIncrements(Supplier<Collection<Change>> inOrder) {
    this.inOrder = inOrder;
  }

  /** Takes the changes in a causal order. */
  boolean mayHaveShownIn(Difference difference, HistoryReader.Entry entry) {
    if (!(difference.before() instanceof JsonPrimitive before && before.isNumber())
        || !(difference.after() instanceof JsonPrimitive after && after.isNumber())) {
      return false;
    }
    Change change = entry.change();
    String at = difference.pointer();
    if (entry.version().compareTo(FormatVersion.V0_4) > 0) {
      return ChangeSummary.operations(change.plaintext()).stream().anyMatch(TakeBackMark::is)
          && TakeBackMark.incrementsBeside(change).isEmpty()
          && hasMoreBeside(TakeBackMark.MAX_CHANGES, change, at);
    }
    replaced.add(new Figure(change.author(), at, before.toString()));
    return replaced.contains(new Figure(change.author(), at, after.toString()))
        && hasMoreBeside(0, change, at);
  }

  private boolean hasMoreBeside(int most, Change change, String pointer) {
    Set<Hash> beside = incrementsByKey().getOrDefault(Pointer.tokens(pointer).get(0), Set.of());
    if (beside.size() <= most) {
      return false;
    }
    Set<Hash> inLine = new HashSet<>(Set.of(change.id()));
    for (Change each : inOrder.get()) {
      if (each.dependencies().stream().anyMatch(inLine::contains)) {
        inLine.add(each.id());
      }
    }
    inLine.addAll(History.of(new ArrayList<>(inOrder.get())).pastOf(change.dependencies()));
    return beside.stream().filter(id -> !inLine.contains(id)).count() > most;
  }

  private Map<String, Set<Hash>> incrementsByKey() {
    if (increments == null) {
      Map<String, Set<Hash>> found = new HashMap<>();
      try {
        inOrder.get().forEach(change -> note(change, found));
      } catch (TooLargeException e) {
        // Only a history without branches can be told then, and that has no rivals.
      }
      increments = found;
    }
    return increments;
  }

  private static void note(Change change, Map<String, Set<Hash>> found) {
    for (Operation operation : ChangeSummary.operations(change.plaintext())) {
      if (operation.kind() == Operation.Kind.INCREMENT) {
        String key = String.valueOf(operation.path().prefix(1).key);
        found.computeIfAbsent(key, unused -> new HashSet<>()).add(change.id());
      }
    }
  }
}
