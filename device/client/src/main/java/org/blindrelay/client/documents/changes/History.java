package org.blindrelay.client.documents.changes;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.TooLargeException;
import org.blindrelay.merge.crdt.StrandedPieces;
import org.blindrelay.merge.edit.Document;

/**
 * All of one document's changes, decrypted, for looking into its past. It needs no lock, and
 * refuses to outgrow its share of the heap.
 */
public final class History {
  private final Map<Hash, Change> changes = new LinkedHashMap<>();
  private long bytes;

  /** Throws if so much of a history may not be in memory. */
  public static void checkSize(long bytes) {
    if (bytes > Footprint.LIMIT) {
      throw new TooLargeException(
          "the document's history", "work from its present value and latest changes");
    }
  }

  public static History of(DocumentSource source) {
    return after(new SnapshotNote(0, null, Map.of()), source);
  }

  public static History of(List<Change> changes) {
    History history = new History();
    history.add(changes);
    return history;
  }

  public static History of(Past past) {
    History history = new History();
    past.forEach(change -> history.add(List.of(change)));
    return history;
  }

  /** The changes that a snapshot does not cover, and perhaps some that it does. */
  public static History after(SnapshotNote snapshot, DocumentSource source) {
    History history = new History();
    source.visit(
        snapshot.position(),
        (bundle, slice) -> {
          if (slice != null) {
            boolean held = source.isHeld(slice);
            List<Change> opened =
                source.keys.decryptKnown(
                    held ? slice.changes() : snapshot.beyond(slice.changes()), held);
            opened.replaceAll(source.keys.marksOf(slice));
            history.add(opened);
          }
          return true;
        });
    history.add(source.decryptUnsealed(snapshot.beyond(source.unsealed())));
    return history;
  }

  /** Adds those changes whose keys are known. A change is held only if every copy of it is. */
  public void add(DocumentKeys keys, List<org.blindrelay.format.Change> encrypted, boolean held) {
    add(keys.decryptKnown(encrypted, held));
  }

  private void add(List<Change> opened) {
    for (Change change : opened) {
      changes.merge(change.id(), change, (a, b) -> a.held() ? b : a);
      bytes += change.footprint();
    }
    checkSize(bytes / 3 * 2); // Neighbours share their ids and authors.
  }

  /** The same, with some more of its changes held. */
  public History holding(Set<Hash> held) {
    if (held.isEmpty()) {
      return this;
    }
    History other = new History();
    changes.forEach(
        (id, change) ->
            other.changes.put(
                id,
                held.contains(id)
                    ? Change.held(id, change.author(), change.dependencies(), change.plaintext())
                    : change));
    return other;
  }

  /** The changes in the order in which they were added. */
  public List<Change> all() {
    return new ArrayList<>(changes.values());
  }

  /** The changes whose past is complete, in their {@link CausalOrder}. */
  public List<Change> inOrder() {
    List<Change> all = all();
    CausalOrder order = new CausalOrder();
    order.add(all);
    List<Change> ordered = new ArrayList<>();
    for (Change next = order.next(); next != null; next = order.next()) {
      ordered.add(next);
    }
    return StrandedPieces.held(ordered);
  }

  /** These changes and all before them, as far as the first on each path that is not here. */
  public Set<Hash> pastOf(Collection<Hash> heads) {
    Set<Hash> past = new HashSet<>(heads);
    Deque<Hash> unvisited = new ArrayDeque<>(past);
    while (!unvisited.isEmpty()) {
      Change change = changes.get(unvisited.pop());
      if (change != null) {
        change.dependencies().stream().filter(past::add).forEach(unvisited::push);
      }
    }
    return past;
  }

  /** These changes and all before them, in order. Held ones on which they do not build are not. */
  public List<Change> upTo(Collection<Hash> heads) {
    Set<Hash> past = pastOf(heads);
    for (Hash id : past) {
      if (!changes.containsKey(id)) {
        throw new BlindrelayException(
            "this device has no change "
                + id.brief()
                + " to the document; see its history, or sync");
      }
    }
    List<Change> ordered = inOrder();
    ordered.removeIf(change -> !past.contains(change.id()));
    return ordered;
  }

  /** Merges these changes and all before them. */
  public Document at(Collection<Hash> heads, Predicate<String> isName) {
    Document document = new Document(isName);
    upTo(heads).forEach(document::apply);
    return document;
  }
}
