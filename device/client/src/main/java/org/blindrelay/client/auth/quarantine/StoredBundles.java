package org.blindrelay.client.auth.quarantine;

import java.util.function.BiConsumer;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;
import org.jspecify.annotations.Nullable;

/** Reads bundles' headers from a space's log. Damaged items are passed over. */
public final class StoredBundles {
  private static final int PAGE_ENTRIES = 1024;

  private StoredBundles() {}

  /** Visits the bundles after a position, in order of arrival. */
  public static void forEach(SpaceStore store, long after, BiConsumer<Hash, BundleHeader> visitor) {
    forEachItem(
        store,
        after,
        (id, body) -> {
          if (Bundle.isBundle(body)) {
            visitor.accept(id, BundleHeader.ofStored(store.id(), body));
          }
        });
  }

  /** Visits the items after a position, in order of arrival. */
  public static void forEachItem(SpaceStore store, long after, BiConsumer<Hash, byte[]> visitor) {
    for (long from = after; from < store.end().position(); from += PAGE_ENTRIES) {
      for (LogEntry entry : store.log(from, PAGE_ENTRIES)) {
        byte[] body = store.body(entry.position());
        if (body != null) {
          visitor.accept(entry.id(), body);
        }
      }
    }
  }

  /** Null unless the item is a bundle that can be read here. */
  public static @Nullable ChangeContext contextOf(SpaceStore store, Hash id) {
    BundleHeader header = headerOf(store, id);
    return header == null ? null : header.context();
  }

  /** Null likewise. */
  public static @Nullable BundleHeader headerOf(SpaceStore store, Hash id) {
    byte[] body = store.body(id);
    return body == null || !Bundle.isBundle(body) ? null : BundleHeader.ofStored(store.id(), body);
  }
}
