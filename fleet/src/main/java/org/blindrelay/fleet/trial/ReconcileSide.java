package org.blindrelay.fleet.trial;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.Organization;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Holdings;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.store.Store;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.jspecify.annotations.Nullable;

/** One store of notices in RocksDB, which counts its rows and the CPU time spent on its behalf. */
final class ReconcileSide implements Engine {
  static final PublicKey OWNER = PublicKey.fromBytes(new byte[32]);
  static final Hash SPACE = Notice.inboxOf(OWNER);
  static final byte[] LASTING_KEY = new byte[16];
  private static final int CELLS_PER_ROW = 16;
  private static final int PAGE = 8192;

  long rowsRead;
  long bytesWritten;
  long cpuNanos;
  final Holdings holdings;
  private final Path dir;
  private Engine engine;
  private long sketched;

  ReconcileSide(Path dir) {
    this.dir = dir;
    engine = RocksEngine.open(dir);
    DeviceKeys root = DeviceKeys.decode(new Decoder(new byte[64]));
    holdings = new Holdings(new Store(this, 0), new Organization("", root, Hash.ZERO));
  }

  static Item item(int number) {
    return new Notice(OWNER, Domain.PART.begin().varint(number).hash(), Hash.ZERO);
  }

  SpaceStore space() {
    return holdings.store().space(SPACE);
  }

  void add(int number) {
    holdings.add(item(number), new Batch());
  }

  /** Moves everything out of the memtables. */
  void reopen() {
    engine.sync();
    engine.close();
    engine = RocksEngine.open(dir);
  }

  void reset() {
    rowsRead = 0;
    bytesWritten = 0;
    cpuNanos = 0;
  }

  <T> T timed(Supplier<T> work) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    T result = work.get();
    cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    return result;
  }

  void run(Runnable work) {
    timed(
        () -> {
          work.run();
          return this;
        });
  }

  /** Encodes the log after a position. */
  Sketch sketch(byte[] key, long after) {
    Sketch sketch = new Sketch(key);
    for (long at = after; at < space().end().position(); at += PAGE) {
      space().log(at, PAGE).forEach(entry -> sketch.add(entry.id(), 1));
    }
    return sketch;
  }

  /** Brings the stored cells up to the end of the log, as the tree is. */
  void foldSketch() {
    Sketch added = sketch(LASTING_KEY, sketched);
    Batch batch = Batch.recomputable();
    for (int cell = 0; cell < Sketch.CELLS; cell += CELLS_PER_ROW) {
      if (added.touches(cell, cell + CELLS_PER_ROW)) {
        added.merge(cell, storedCells(cell, cell + CELLS_PER_ROW), 1);
        batch.put(Table.INDEX, rowKey(cell), added.encode(cell, cell + CELLS_PER_ROW));
      }
    }
    write(batch);
    sketched = space().end().position();
  }

  /** Reads stored cells. Both ends must be multiples of the row size. */
  byte[] storedCells(int from, int to) {
    Encoder cells = new Encoder();
    for (int cell = from; cell < to; cell += CELLS_PER_ROW) {
      byte[] row = get(Table.INDEX, rowKey(cell));
      cells.raw(row == null ? new byte[0] : row);
    }
    return cells.toBytes();
  }

  static int wholeRows(int cells) {
    return Math.min(Sketch.CELLS, (cells + CELLS_PER_ROW - 1) / CELLS_PER_ROW * CELLS_PER_ROW);
  }

  private static byte[] rowKey(int cell) {
    return new Encoder().fixed(1, 2).fixed(cell, 2).toBytes();
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    rowsRead++;
    return engine.get(table, key);
  }

  @Override
  public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    engine.scan(
        table,
        from,
        to,
        (key, value) -> {
          rowsRead++;
          return visitor.row(key, value);
        });
  }

  @Override
  public void write(Batch batch) {
    for (Batch.Write write : batch.writes()) {
      byte[] value = write.value();
      bytesWritten += write.key().length + (value == null ? 0 : value.length);
    }
    engine.write(batch);
  }

  @Override
  public void sync() {
    engine.sync();
  }

  @Override
  public boolean hasRoom() {
    return engine.hasRoom();
  }

  @Override
  public void close() {
    engine.close();
  }
}
