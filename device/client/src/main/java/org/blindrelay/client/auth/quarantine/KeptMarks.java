package org.blindrelay.client.auth.quarantine;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.sync.state.PrivateRow;

/**
 * Remembers the bundles that each record keeps: those that it names, and their authors' earlier.
 */
public final class KeptMarks {
  private static final byte[] EMPTY = {};

  private final Engine engine;

  KeptMarks(Engine engine) {
    this.engine = engine;
  }

  /** Marks a head and the bundles before it as kept. Returns false if one is not here to read. */
  public boolean trace(SpaceStore store, Hash record, Hash head) {
    Batch marks = Batch.recomputable();
    for (Hash id = head; id != null && !keeps(store.id(), record, id); ) {
      byte[] body = store.body(id);
      if (body == null) {
        return false;
      }
      marks.put(PRIVATE, PrivateRow.KEPT.key(store.id(), record, id), EMPTY);
      id = Bundle.isBundle(body) ? BundleHeader.ofStored(store.id(), body).previous() : null;
    }
    if (!marks.writes().isEmpty()) {
      engine.write(marks);
    }
    return true;
  }

  public boolean keeps(Hash space, Hash record, Hash bundle) {
    return engine.get(PRIVATE, PrivateRow.KEPT.key(space, record, bundle)) != null;
  }
}
