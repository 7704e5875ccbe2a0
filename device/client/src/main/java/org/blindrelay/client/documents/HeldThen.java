package org.blindrelay.client.documents;

import static java.util.stream.Collectors.toList;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.blindrelay.client.issue.Seal;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.edit.Document;

/**
 * Writes and reads {@link Seal#held}: which changes had no effect in a signed version.
 *
 * <p>A few are listed one by one. For many, the list starts with a zero, and has each change that
 * is held if its author's previous one is not, or the other way round.
 */
final class HeldThen {
  private static final int MAX_LISTED = 1024;
  private static final long TURNS = 0;

  private HeldThen() {}

  /** {@code past} gives the version's changes, in their agreed order. */
  static List<Long> list(Set<Hash> held, Supplier<List<Change>> past) {
    if (held.size() <= MAX_LISTED) {
      return held.stream().map(HeldThen::startOf).sorted().collect(toList());
    }
    List<Long> turns = new ArrayList<>(List.of(TURNS));
    Set<PublicKey> authors = new HashSet<>();
    for (Change change : past.get()) {
      if (held.contains(change.id())
          ? authors.add(change.author())
          : authors.remove(change.author())) {
        turns.add(startOf(change.id()));
      }
    }
    return turns;
  }

  /** Merges the version's changes, each held or not as it was then. */
  static Document merge(Seal seal, List<Change> past) {
    Document merged = new Document();
    changes(seal, past).forEach(merged::apply);
    return merged;
  }

  /** Those very changes. */
  static List<Change> changes(Seal seal, List<Change> past) {
    Set<Long> listed = new HashSet<>(seal.held());
    Set<PublicKey> authors = new HashSet<>();
    List<Change> changes = new ArrayList<>(past.size());
    for (Change change : past) {
      boolean wasHeld = listed.contains(startOf(change.id())) != authors.remove(change.author());
      if (wasHeld && listed.contains(TURNS)) {
        authors.add(change.author());
      }
      changes.add(change.withHeld(wasHeld));
    }
    return changes;
  }

  private static long startOf(Hash change) {
    return ByteBuffer.wrap(change.toBytes()).getLong();
  }
}
