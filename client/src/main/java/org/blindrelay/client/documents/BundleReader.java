package org.blindrelay.client.documents;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Change;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Footprint;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/**
 * Reads one document's changes out of stored bundles.
 *
 * <p>A large bundle holds changes to many documents. Its first reader hashes only its own; if a
 * second comes soon, or the bundle has just arrived, it is parsed once for all of them.
 */
final class BundleReader {
  private static final long MAX_CACHED_BYTES = Math.min(32 << 20, Footprint.LIMIT / 4);
  private static final int MAX_REMEMBERED_READS = 64;
  private static final int MIN_CACHED_BUNDLE_BYTES = 4096;

  private final SizedCache<Hash, Parsed> parsed = new SizedCache<>(MAX_CACHED_BYTES);
  private final Map<Hash, Topic> lastReader = new LruMap<>(MAX_REMEMBERED_READS);

  private static final class Parsed {
    final Bundle bundle;
    final Map<Topic, List<Change>> byDocument = new HashMap<>();

    Parsed(Bundle bundle) {
      this.bundle = bundle;
    }

    Slice slice(Topic document) {
      if (byDocument.isEmpty()) {
        for (Change change : bundle.changes()) {
          byDocument.computeIfAbsent(change.document(), unused -> new ArrayList<>()).add(change);
        }
      }
      return new Slice(bundle.id(), bundle.header(), byDocument.getOrDefault(document, List.of()));
    }
  }

  void arrived(Bundle bundle) {
    if (bundle.encoded().length >= MIN_CACHED_BUNDLE_BYTES) {
      keep(bundle);
    }
  }

  /** Returns null if the item at that position is damaged, or is not a bundle. */
  @Nullable Slice read(SpaceStore store, long position, Hash id, Topic document) {
    Parsed known = parsed.get(id);
    if (known != null) {
      return known.slice(document);
    }
    byte[] body = store.body(position);
    if (body == null || !Bundle.isBundle(body)) {
      return null;
    }
    if (body.length >= MIN_CACHED_BUNDLE_BYTES) {
      Topic before = lastReader.put(id, document);
      if (before != null && !before.equals(document)) {
        return keep((Bundle) Item.parseStored(store.id(), body)).slice(document);
      }
    }
    return Slice.ofStored(store.id(), id, body, document);
  }

  /** About what a bundle takes of the heap once its changes are made, and listed by document. */
  private static long footprint(Bundle bundle) {
    return 3L * bundle.encoded().length + 450L * bundle.changeCount();
  }

  void reload() {
    parsed.clear();
  }

  private Parsed keep(Bundle bundle) {
    Parsed entry = new Parsed(bundle);
    parsed.put(bundle.id(), entry, footprint(bundle));
    return entry;
  }
}
