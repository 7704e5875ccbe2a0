package org.blindrelay.fleet.trial;

import java.nio.file.Path;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.jspecify.annotations.Nullable;

/**
 * Bodies in a segment, and all else in the usual engine. A sync takes two fsyncs. RocksDB may make
 * a pointer durable before its body, which after a crash then reads as damaged.
 */
final class SegmentEngine implements Engine {
  private final Engine rows;
  private final Segment segment;

  SegmentEngine(Path dir) {
    rows = RocksEngine.open(dir);
    segment = new Segment(dir.resolve("segment"));
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    byte[] value = rows.get(table, key);
    return value == null || table != Table.BODIES ? value : segment.follow(value);
  }

  @Override
  public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    rows.scan(
        table,
        from,
        to,
        (key, value) -> visitor.row(key, table == Table.BODIES ? segment.follow(value) : value));
  }

  @Override
  public void write(Batch batch) {
    Batch rest = new Batch();
    for (Batch.Write write : batch.writes()) {
      byte[] value = write.value();
      if (value == null) {
        rest.delete(write.table(), write.key());
      } else if (write.table() == Table.BODIES) {
        rest.put(Table.BODIES, write.key(), Segment.pointer(segment.end(), value));
        segment.append(value);
      } else {
        rest.put(write.table(), write.key(), value);
      }
    }
    rows.write(rest);
  }

  @Override
  public void sync() {
    segment.sync();
    rows.sync();
  }

  @Override
  public boolean hasRoom() {
    return rows.hasRoom();
  }

  @Override
  public void close() {
    segment.close();
    rows.close();
  }
}
