package org.blindrelay.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * A document's changes, and which of them take back which. A <i>reversal</i> is an undo, a redo
 * (which takes back an undo) or a correction (which takes back nothing).
 */
public final class UndoHistory {
  /** A reversal's mark, and the changes that it names. */
  record Marked(UndoMark mark, PublicKey author, List<Hash> targets) {}

  final Supplier<Document> start;
  final List<Change> changes;
  private final Map<Hash, Marked> marked = new HashMap<>();

  /** What the parts of a long mark name, up to each. */
  private final Map<Hash, List<Hash>> parts = new HashMap<>();

  private final Map<Hash, List<Hash>> own;
  private boolean hasUnknownTargets;

  /**
   * Reads the changes' marks.
   *
   * @param start makes an empty document, or a copy of one that has none of the changes
   * @param changes all the others, each after its dependencies
   * @param own what this device knows its reversals to have taken back, whether marked or not
   */
  public UndoHistory(Supplier<Document> start, List<Change> changes, Map<Hash, List<Hash>> own) {
    this.start = start;
    this.changes = changes;
    this.own = own;
    Map<Hash, UndoMark> marks = new HashMap<>();
    Map<String, @Nullable Change> named = new HashMap<>();
    for (Change change : changes) {
      UndoMark mark = change.held() ? null : UndoMark.read(change.plaintext());
      if (mark != null) {
        marks.put(change.id(), mark);
        mark.tags.forEach(tag -> named.put(tag, null));
      }
    }
    for (Change change : marks.isEmpty() ? List.<Change>of() : changes) {
      UndoMark mark = marks.get(change.id());
      if (mark != null) {
        resolve(change, mark, named);
      }
      named.replace(UndoMark.tag(change.id()), change);
    }
  }

  /** A mark that names anything but its author's earlier changes leaves an ordinary edit. */
  private void resolve(Change reversal, UndoMark mark, Map<String, @Nullable Change> named) {
    List<Hash> targets = new ArrayList<>();
    for (Hash before : reversal.dependencies()) {
      if (marked.containsKey(before) && marked.get(before).author.equals(reversal.author())) {
        targets.addAll(parts.getOrDefault(before, List.of()));
      }
    }
    for (String tag : mark.tags) {
      Change target = named.get(tag);
      if (target == null || !target.author().equals(reversal.author())) {
        hasUnknownTargets = true;
        return;
      }
      targets.add(target.id());
    }
    if (mark.isPart) {
      parts.put(reversal.id(), targets);
    }
    marked.put(
        reversal.id(), new Marked(mark, reversal.author(), mark.isPart ? List.of() : targets));
  }

  /**
   * Whether these changes explain their reversals. One that was worked out from more of the history
   * may rest on what the start hides.
   */
  public boolean isEnoughFor(PublicKey self) {
    String covered = marked.isEmpty() ? "" : String.valueOf(start.get().changeCount());
    return !hasUnknownTargets
        && marked.values().stream()
            .allMatch(each -> each.author.equals(self) && each.mark.covered.equals(covered));
  }

  /** What a change takes back, or null if it is an ordinary edit. */
  public @Nullable List<Hash> takenBackBy(Hash change) {
    return own.containsKey(change) ? own.get(change) : markedTargets(change);
  }

  @Nullable Marked marked(Hash change) {
    return marked.get(change);
  }

  private @Nullable List<Hash> markedTargets(Hash change) {
    Marked found = marked.get(change);
    return found == null ? null : found.targets;
  }

  /**
   * What a mark must name to take these changes back. Other devices take a reversal without a mark
   * for an edit, so the later ones are named too, with what they took back.
   */
  Set<Hash> withUnmarked(Set<Hash> ids) {
    int first = 0;
    while (first < changes.size() && !ids.contains(changes.get(first).id())) {
      first++;
    }
    Set<Hash> named = cancelled(first, ids, this::takenBackBy);
    named.removeAll(cancelledWith(ids));
    named.addAll(ids);
    return named;
  }

  /** Every marked reversal and all that is undone, once these changes are taken back as well. */
  Set<Hash> cancelledWith(Set<Hash> ids) {
    return cancelled(0, ids, this::markedTargets);
  }

  /** From the end, since a reversal that was itself taken back takes back nothing. */
  private Set<Hash> cancelled(
      int first, Set<Hash> undone, Function<Hash, @Nullable List<Hash>> targetsOf) {
    Set<Hash> cancelled = new HashSet<>(undone);
    for (int i = changes.size() - 1; i >= first; i--) {
      Hash id = changes.get(i).id();
      List<Hash> targets = targetsOf.apply(id);
      if (targets != null && cancelled.add(id)) {
        cancelled.addAll(targets);
      }
    }
    return cancelled;
  }
}
