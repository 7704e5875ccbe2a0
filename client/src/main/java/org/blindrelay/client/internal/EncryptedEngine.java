package org.blindrelay.client.internal;

import java.util.Random;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.SecretBox;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts every value but those of the index, which holds only hashes and counters. A value is
 * bound to its table and key. Not thread-safe.
 */
final class EncryptedEngine extends ForwardingEngine {
  private final SecretBox box;
  private final Random random;

  EncryptedEngine(Engine engine, ContentKey storeKey, Random random) {
    super(engine);
    this.box = new SecretBox(storeKey, "store");
    this.random = random;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    byte[] stored = super.get(table, key);
    return stored == null ? null : open(table, key, stored);
  }

  @Override
  public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    super.scan(table, from, to, (key, stored) -> visitor.row(key, open(table, key, stored)));
  }

  @Override
  public void write(Batch batch) {
    Batch sealed = batch.isRecomputable() ? Batch.recomputable() : new Batch();
    for (Batch.Write write : batch.writes()) {
      byte[] value = write.value();
      if (value == null || write.table() == Table.INDEX) {
        sealed.writes().add(write);
      } else {
        byte[] context = context(write.table(), write.key());
        sealed.put(write.table(), write.key(), box.seal(value, context, random));
      }
    }
    super.write(sealed);
  }

  private byte[] open(Table table, byte[] key, byte[] stored) {
    byte[] value = table == Table.INDEX ? stored : box.open(stored, context(table, key));
    if (value == null) {
      throw new DamagedException(
          "A row of this device's store is damaged, or its key file belongs to another device."
              + " Run 'device salvage' to keep all that can still be read.",
          new FormatException("the row does not decrypt"));
    }
    return value;
  }

  private static byte[] context(Table table, byte[] key) {
    return new Encoder(key.length + 1).u8(table == Table.BODIES ? 1 : 2).raw(key).toBytes();
  }
}
