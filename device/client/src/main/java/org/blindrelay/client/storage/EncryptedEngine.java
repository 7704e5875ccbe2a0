package org.blindrelay.client.storage;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.SecretBox;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.KeyOrder;
import org.blindrelay.store.Keys;
import org.blindrelay.store.StoreException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts every value but those of the index, which holds only hashes and counters. A value is
 * bound to its table and key. Not thread-safe.
 */
final class EncryptedEngine extends ForwardingEngine {
  private static final int STEP_BYTES = 4 << 20;
  private static final int ROW_OVERHEAD_BYTES = 128;

  private final LargeBodyEngine plain;
  private final Random random;

  /** The first seals. The others open rows that have not been moved to it yet. */
  private List<SecretBox> boxes;

  EncryptedEngine(LargeBodyEngine engine, List<ContentKey> storeKeys, Random random) {
    super(engine);
    this.plain = engine;
    this.boxes = boxesOf(storeKeys);
    this.random = random;
  }

  private static List<SecretBox> boxesOf(List<ContentKey> storeKeys) {
    return storeKeys.stream().map(key -> new SecretBox(key, "store")).collect(toList());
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
        sealed.put(write.table(), write.key(), seal(write.table(), write.key(), value));
      }
    }
    super.write(sealed);
  }

  /**
   * Seals under the first key each row that opens under another, in durable steps, and leaves no
   * old copy in the file. A row that opens under none stays as it is.
   */
  void moveToFirstOf(List<ContentKey> storeKeys) {
    boxes = boxesOf(storeKeys);
    KeyOrder.require(plain); // A row under a rotten key would not open, and so not be moved.
    for (Table table : List.of(Table.PRIVATE, Table.BODIES)) {
      List<Batch.Write> rows = storedRows(table, new byte[] {0});
      while (!rows.isEmpty()) {
        Batch batch = new Batch();
        for (Batch.Write row : rows) {
          byte[] value = open(1, table, row.key(), requireNonNull(row.value()));
          if (value != null) {
            batch.put(table, row.key(), seal(table, row.key(), value));
          }
        }
        plain.rows.write(batch); // In place, so that it takes no more room.
        sync();
        rows = storedRows(table, Keys.successor(rows.get(rows.size() - 1).key()));
      }
    }
    plain.rewriteFiles(
        (key, stored) -> {
          byte[] value = open(1, Table.BODIES, key, stored);
          return value == null ? stored : seal(Table.BODIES, key, value);
        });
    boxes = boxes.subList(0, 1);
  }

  private List<Batch.Write> storedRows(Table table, byte[] from) {
    byte[] end = new byte[Hash.BYTES + 1];
    Arrays.fill(end, (byte) 0xff);
    List<Batch.Write> rows = new ArrayList<>();
    long[] bytes = {0};
    plain.rows.scan(
        table,
        from,
        end,
        (key, stored) -> {
          rows.add(new Batch.Write(table, key, stored));
          bytes[0] += ROW_OVERHEAD_BYTES + key.length + stored.length;
          return bytes[0] < STEP_BYTES;
        });
    return rows;
  }

  /** Whether a row, as the file has it, can be read now and is authentic under its key. */
  boolean opens(Batch.Write row) {
    try {
      byte[] stored = plain.resolve(row.table(), requireNonNull(row.value()));
      return open(0, row.table(), row.key(), stored) != null;
    } catch (StoreException e) {
      return false;
    }
  }

  private byte[] seal(Table table, byte[] key, byte[] value) {
    return boxes.get(0).seal(value, context(table, key), random);
  }

  private byte[] open(Table table, byte[] key, byte[] stored) {
    byte[] value = table == Table.INDEX ? stored : open(0, table, key, stored);
    if (value == null) {
      throw new DamagedException(
          "A row of this device's store is damaged, or its key file is another device's or predates"
              + " a change of passphrase. With the right key file, run 'device salvage' to keep all"
              + " that can still be read.",
          new FormatException("the row does not decrypt"));
    }
    return value;
  }

  private byte @Nullable [] open(int firstBox, Table table, byte[] key, byte[] stored) {
    byte[] value = null;
    for (int i = firstBox; value == null && i < boxes.size(); i++) {
      value = boxes.get(i).open(stored, context(table, key));
    }
    return value;
  }

  private static byte[] context(Table table, byte[] key) {
    return new Encoder(key.length + 1).u8(table == Table.BODIES ? 1 : 2).raw(key).toBytes();
  }
}
