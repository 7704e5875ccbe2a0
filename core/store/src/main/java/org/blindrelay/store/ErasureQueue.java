package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.INDEX;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/** What erasures have yet to do in a store. It is empty but for moments. */
public final class ErasureQueue {
  private static final int ITEM = 0;
  private static final int PARTS = 1;
  private static final int DOCUMENT = 2;

  private final Store store;

  public ErasureQueue(Store store) {
    this.store = store;
  }

  /** Queues an erasure, or an item that one may list. */
  public Batch addItem(Batch batch, Hash space, Hash item) {
    return batch.put(INDEX, key(space, ITEM).id(item).toBytes(), new byte[0]);
  }

  public Batch removeItem(Batch batch, Hash space, Hash item) {
    return batch.delete(INDEX, key(space, ITEM).id(item).toBytes());
  }

  public List<Hash> items(Hash space, int limit) {
    byte[] prefix = key(space, ITEM).toBytes();
    return ids(prefix, prefix, limit);
  }

  /** Queues the top parts that an item has lost. */
  public Batch addRoots(Batch batch, Hash space, Hash item, List<Hash> roots) {
    Set<Hash> all = new LinkedHashSet<>(roots(space, item));
    all.addAll(roots);
    return batch.put(INDEX, key(space, PARTS).id(item).toBytes(), new Encoder().ids(all).toBytes());
  }

  public Batch removeRoots(Batch batch, Hash space, Hash item) {
    return batch.delete(INDEX, key(space, PARTS).id(item).toBytes());
  }

  public List<Hash> itemsWithRoots(Hash space, int limit) {
    byte[] prefix = key(space, PARTS).toBytes();
    return ids(prefix, prefix, limit);
  }

  public List<Hash> roots(Hash space, Hash item) {
    byte[] row = store.engine().get(INDEX, key(space, PARTS).id(item).toBytes());
    return row == null || row.length == 0 ? List.of() : new Decoder(row).hashes();
  }

  /** Queues an erased document, whose changes may have been sealed twice. */
  public Batch addDocument(Batch batch, Hash space, Topic document) {
    return batch.put(INDEX, key(space, DOCUMENT).id(document).toBytes(), new byte[0]);
  }

  public Batch removeDocument(Batch batch, Hash space, Topic document) {
    return batch.delete(INDEX, key(space, DOCUMENT).id(document).toBytes());
  }

  public List<Topic> documents(Hash space, int limit) {
    byte[] prefix = key(space, DOCUMENT).toBytes();
    return scan(prefix, prefix, limit, Decoder::topic);
  }

  /** The first space with anything queued, or the first after the given one. Null if none. */
  public @Nullable Hash spaceAfter(@Nullable Hash last) {
    byte[] prefix = store.key(Row.ERASING).toBytes();
    byte[] from = last == null ? prefix : Keys.after(store.key(Row.ERASING).id(last).toBytes());
    List<Hash> first = ids(prefix, from, 1);
    return first.isEmpty() ? null : first.get(0);
  }

  private List<Hash> ids(byte[] prefix, byte[] from, int limit) {
    return scan(prefix, from, limit, Decoder::hash);
  }

  private <T> List<T> scan(byte[] prefix, byte[] from, int limit, Function<Decoder, T> read) {
    List<T> ids = new ArrayList<>();
    store
        .engine()
        .scan(
            INDEX,
            from,
            Keys.after(prefix),
            (key, value) -> ids.add(read.apply(Store.rest(key, prefix))) && ids.size() < limit);
    return ids;
  }

  private Encoder key(Hash space, int step) {
    return store.key(Row.ERASING).id(space).u8(step);
  }
}
