package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.INDEX;

import java.util.LinkedHashMap;
import java.util.Map;
import org.blindrelay.format.Hash;

/** What a space's erasures say of each id, for those that are not kept in memory. */
public final class ErasureRows {
  private final Store store;
  private final Hash space;

  public ErasureRows(Store store, Hash space) {
    this.store = store;
    this.space = space;
  }

  public void put(Batch batch, Hash id, Hash erasure, byte[] value) {
    SpaceStore stored = store.space(space);
    stored.numbered(batch).put(INDEX, stored.key(Row.LISTED).id(id).id(erasure).toBytes(), value);
  }

  /** By erasure, in order. */
  public Map<Hash, byte[]> under(Hash id) {
    Map<Hash, byte[]> rows = new LinkedHashMap<>();
    byte[] prefix = store.space(space).key(Row.LISTED).id(id).toBytes();
    store
        .engine()
        .scan(
            INDEX, prefix, (key, value) -> rows.put(Store.rest(key, prefix).hash(), value) == null);
    return rows;
  }
}
