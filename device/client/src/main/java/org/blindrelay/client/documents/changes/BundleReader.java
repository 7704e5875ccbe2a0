package org.blindrelay.client.documents.changes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.SizedCache;
import org.blindrelay.format.Topic;
import org.blindrelay.merge.Footprint;
import org.blindrelay.sync.state.Ahead;
import org.jspecify.annotations.Nullable;

/**
 * Reads one document's changes out of stored bundles.
 *
 * <p>A large bundle holds changes to many documents. Its first few readers each make only their
 * own. If more come soon, its changes are made once for all of them.
 */
public final class BundleReader {
  private static final long MAX_CACHED_BYTES = Math.min(32 << 20, Footprint.LIMIT / 4);
  private static final int MAX_REMEMBERED_BUNDLES = 64;
  private static final int MIN_CACHED_BUNDLE_BYTES = 4096;
  private static final int MAX_UNMARKED_SLICES = 8192;

  /** So many passes over a bundle cost about as much as making all its changes. */
  private static final int FEW_READS = 8;

  private final SizedCache<Hash, Cached> cached = new SizedCache<>(MAX_CACHED_BYTES);

  /** The bundles that were read once of late, each with its reader. */
  private final Map<Hash, Topic> lastReader = new LruMap<>(MAX_REMEMBERED_BUNDLES);

  private final Map<Hash, Set<ChangeContext>> contexts = new LruMap<>(MAX_REMEMBERED_BUNDLES);

  private record SliceName(Hash bundle, Topic document) {}

  /** Those that were decrypted whole, and had no seal or review note. No hold can change that. */
  private final Map<SliceName, Boolean> unmarked = new LruMap<>(MAX_UNMARKED_SLICES);

  private static final class Cached {
    final Hash space;
    final Hash id;
    final byte[] encoded;
    final Map<Topic, List<Change>> byDocument = new HashMap<>();
    @Nullable Bundle bundle;
    int reads;

    Cached(Hash space, Hash id, byte[] encoded, @Nullable Bundle bundle) {
      this.space = space;
      this.id = id;
      this.encoded = encoded;
      this.bundle = bundle;
    }

    Slice slice(Topic document) {
      if (reads < FEW_READS) {
        reads++;
        return bundle == null
            ? Slice.ofStored(space, id, encoded, document)
            : new Slice(id, bundle.header(), bundle.changesOf(document));
      }
      if (bundle == null) {
        bundle = (Bundle) Item.parseStored(space, encoded);
      }
      if (byDocument.isEmpty()) {
        for (Change change : bundle.changes()) {
          byDocument.computeIfAbsent(change.document(), unused -> new ArrayList<>()).add(change);
        }
      }
      return new Slice(id, bundle.header(), byDocument.getOrDefault(document, List.of()));
    }
  }

  public void arrived(Bundle bundle) {
    if (bundle.encoded().length >= MIN_CACHED_BUNDLE_BYTES) {
      keep(new Cached(bundle.space(), bundle.id(), bundle.encoded(), bundle), bundle.header());
    }
  }

  /** Those in which the bundles of a document that came ahead of the log were made. */
  Set<ChangeContext> contextsOf(Ahead.Listed listed, DocumentSource source) {
    Set<ChangeContext> found = contexts.get(listed.digest());
    if (found == null) {
      found = new HashSet<>();
      boolean hasAll = true;
      for (Hash bundle : listed.inOrder()) {
        Slice slice = source.slice(bundle);
        if (slice != null) {
          found.add(slice.header().context());
        }
        hasAll &= slice != null;
      }
      if (hasAll) {
        contexts.put(listed.digest(), found);
      }
    }
    return found;
  }

  /** Returns null if the item is damaged, or is not a bundle. */
  @Nullable Slice read(Address of, Hash id, Supplier<byte @Nullable []> bytes) {
    Topic document = of.topic();
    Cached known = cached.get(id);
    if (known != null) {
      return known.slice(document);
    }
    byte[] body = bytes.get();
    if (body == null || !Bundle.isBundle(body)) {
      return null;
    }
    Slice slice = Slice.ofStored(of.space(), id, body, document);
    if (body.length >= MIN_CACHED_BUNDLE_BYTES) {
      Topic before = lastReader.put(id, document);
      if (before != null && !before.equals(document)) {
        keep(new Cached(of.space(), id, body, null), slice.header());
      }
    }
    return slice;
  }

  boolean isKnownUnmarked(Address of, Hash bundle) {
    return unmarked.get(new SliceName(bundle, of.topic())) != null;
  }

  void foundUnmarked(Address of, Hash bundle) {
    unmarked.put(new SliceName(bundle, of.topic()), true);
  }

  public void reload() {
    cached.clear();
    unmarked.clear();
  }

  /** It is charged what it takes once its changes are made, and listed by document. */
  private void keep(Cached bundle, BundleHeader header) {
    cached.put(bundle.id, bundle, 3L * bundle.encoded.length + 450L * header.changeCount());
  }
}
