package org.blindrelay.client.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.client.documents.DocumentHost;
import org.blindrelay.client.documents.SpaceReader;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Tells which spaces have been written to, so that thousands need not be compared with the store
 * after each write. It goes by the keys of the rows, so no writer has to tell it anything.
 *
 * <p>What a space shows follows from its own rows, the revocation list and the cluster's map. A
 * space's private rows have its id after a tag of one or two bytes. Use it under the lock.
 */
final class SpaceWrites {
  private static final int MAX_TAG_BYTES = 2;

  /** All that bears on every space. */
  private record Grounds(
      long reloads, Hash revocations, Hash savedRevocations, @Nullable Object cluster) {}

  private final DocumentHost host;
  private final Map<Hash, Long> lastWrites = new HashMap<>();
  private final Map<Integer, Hash> byNumber = new HashMap<>();
  private @Nullable Grounds grounds;
  private long clock = 1;
  private long lastChangeOfGrounds;

  SpaceWrites(DocumentHost host) {
    this.host = host;
    host.observeWrites(this::written);
  }

  /** A moment, after which {@link #changedSince} knows of every write to the watched spaces. */
  long now() {
    Grounds present =
        new Grounds(
            host.documents().reloads(),
            host.revocations().list().hash(),
            host.revocations().withSavedReinstatements().hash(),
            host.mapForProofs());
    if (!present.equals(grounds)) {
      grounds = present;
      lastChangeOfGrounds = ++clock;
    }
    return clock;
  }

  /** Starts to watch a space if need be, and returns {@link #now}. */
  long watch(Hash space) {
    lastWrites.putIfAbsent(space, 0L);
    byNumber.put(host.verifiedStore().store().space(space).number(), space);
    return now();
  }

  /** Whether anything has happened that can change every space. That is so after moment 0. */
  boolean allChangedSince(long moment) {
    return now() > moment && lastChangeOfGrounds > moment;
  }

  boolean changedSince(Hash space, long moment) {
    return allChangedSince(moment) || lastWrites.getOrDefault(space, Long.MAX_VALUE) > moment;
  }

  /** The watched spaces with a later write, and any others whose logs have grown. */
  List<Hash> writtenSince(long moment) {
    List<Hash> spaces = new ArrayList<>();
    if (clock > moment) {
      lastWrites.forEach(
          (space, last) -> {
            if (last > moment) {
              spaces.add(space);
            }
          });
    }
    return spaces;
  }

  private void written(Batch batch) {
    if (grounds != null) {
      batch.writes().forEach(write -> written(write.table(), write.key()));
    }
  }

  private void written(Engine.Table table, byte[] key) {
    if (table != Engine.Table.PRIVATE) {
      Hash space = Store.spaceOf(key, byNumber);
      if (space != null) {
        lastWrites.put(space, ++clock);
      }
    } else if (!SpaceReader.isCatalogKey(key)) {
      for (int tag = 1; tag <= MAX_TAG_BYTES && tag + Hash.BYTES <= key.length; tag++) {
        lastWrites.computeIfPresent(
            new Decoder(key, tag, Hash.BYTES).hash(), (space, last) -> ++clock);
      }
    }
  }
}
