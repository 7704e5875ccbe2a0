package org.blindrelay.client.documents;

import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.blindrelay.client.documents.changes.Address;
import org.blindrelay.client.documents.changes.DocumentSource;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.sync.state.PrivateRow;
import org.jspecify.annotations.Nullable;

/**
 * For this device's latest undos of one document, which rows and characters their copies stand for.
 * With them, an earlier edit can be undone in something that an undo brought back. Without them,
 * that is refused. Needs the lock.
 */
final class UndoLinks {
  static final int MAX_UNDOS = 1000;
  private static final long MAX_BYTES = 1 << 20;

  private final Engine engine;
  private final Address document;
  private final byte[] listKey;

  /** Oldest first. */
  private final Map<Hash, Long> sizes = new LinkedHashMap<>();

  UndoLinks(DocumentSource source) {
    engine = source.shared.verifiedStore().store().engine();
    document = source.address;
    listKey = document.key(PrivateRow.LINKED_UNDOS);
    byte[] list = engine.getUnlessDamaged(PRIVATE, listKey);
    for (Decoder in = new Decoder(list == null ? new byte[0] : list); in.remaining() > 0; ) {
      sizes.put(in.hash(), in.varint());
    }
  }

  byte @Nullable [] of(Hash change) {
    return sizes.containsKey(change) ? engine.getUnlessDamaged(PRIVATE, key(change)) : null;
  }

  /** Forgets the oldest of the others, as far as the limits require. */
  void add(Hash undo, byte[] links) {
    if (links.length == 0) {
      return;
    }
    Batch batch = new Batch().put(PRIVATE, key(undo), links);
    long bytes = links.length + sizes.values().stream().mapToLong(size -> size).sum();
    Iterator<Map.Entry<Hash, Long>> oldest = sizes.entrySet().iterator();
    while (oldest.hasNext() && (bytes > MAX_BYTES || sizes.size() >= MAX_UNDOS)) {
      Map.Entry<Hash, Long> forgotten = oldest.next();
      batch.delete(PRIVATE, key(forgotten.getKey()));
      bytes -= forgotten.getValue();
      oldest.remove();
    }
    sizes.put(undo, (long) links.length);
    Encoder list = new Encoder();
    sizes.forEach((change, size) -> list.id(change).varint(size));
    engine.write(batch.put(PRIVATE, listKey, list.toBytes()));
  }

  private byte[] key(Hash undo) {
    return document.begin(PrivateRow.UNDO_LINKS).id(undo).toBytes();
  }
}
