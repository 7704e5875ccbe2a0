package org.blindrelay.client.documents;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.snapshots.LoadedDocument;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.merge.Change;
import org.blindrelay.merge.graph.History;

/**
 * Tells whether a caller that names no version has read all that arrived in a document. A caller is
 * known by its handle and by its thread, and neither may be behind, so that a listener's read does
 * not stand for a worker's. What is forgotten counts as unread. Needs the lock.
 */
final class LastReads {
  private static final int MAX_DOCUMENTS = 4096;

  /** The version that was last read, with what this device has written since. */
  private static final class Read {
    final Set<Hash> heads = new HashSet<>();
    Set<Hash> held = Set.of();
    int changes;

    /** For each handle and thread that has read the document, whether it was this version. */
    final Map<Object, Boolean> readers = new WeakHashMap<>();

    boolean isOf(LoadedDocument document) {
      return changes == document.merged().changeCount()
          && heads.equals(new HashSet<>(document.merged().heads()))
          && held.equals(document.held());
    }
  }

  private final Map<Address, Read> reads = new LruMap<>(MAX_DOCUMENTS);
  private final PublicKey self;

  LastReads(PublicKey self) {
    this.self = self;
  }

  void note(Object handle, LoadedDocument document) {
    Read read = reads.computeIfAbsent(document.source.address, unused -> new Read());
    if (!read.isOf(document)) {
      read.readers.replaceAll((reader, wasCurrent) -> false);
      read.heads.clear();
      read.heads.addAll(document.merged().heads());
      read.held = Set.copyOf(document.held());
      read.changes = document.merged().changeCount();
    }
    read.readers.put(handle, true);
    read.readers.put(Thread.currentThread(), true);
  }

  void written(Address address, Change change) {
    Read read = reads.get(address);
    if (read != null) {
      change.dependencies().forEach(read.heads::remove);
      read.heads.add(change.id());
      read.changes++;
    }
  }

  /** A caller that has read nothing knows only what this device wrote. */
  boolean hasReadAll(Object handle, LoadedDocument document) {
    Read read = reads.get(document.source.address);
    List<Boolean> known =
        read == null
            ? List.of()
            : List.of(handle, Thread.currentThread()).stream()
                .map(read.readers::get)
                .filter(Objects::nonNull)
                .collect(Collectors.toList());
    if (read == null || known.isEmpty()) {
      History history = document.merged().history;
      return IntStream.rangeClosed(1, history.size())
          .allMatch(back -> history.ids.author(history.size() - back).equals(self));
    }
    return read.isOf(document) && !known.contains(false);
  }
}
