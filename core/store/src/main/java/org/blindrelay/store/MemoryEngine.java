package org.blindrelay.store;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.bouncycastle.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An engine in memory that can act out crashes and backups, for tests and simulation. */
public final class MemoryEngine implements Engine {
  private final Map<Table, NavigableMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);

  /** For each unsynced batch, the writes that undo it. */
  private final List<Batch> undo = new ArrayList<>();

  private boolean full;

  private NavigableMap<byte[], byte[]> rows(Table table) {
    return tables.computeIfAbsent(table, unused -> new TreeMap<>(Arrays::compareUnsigned));
  }

  @Override
  public synchronized byte @Nullable [] get(Table table, byte[] key) {
    return rows(table).get(key);
  }

  @Override
  public synchronized void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    for (Map.Entry<byte[], byte[]> row : rows(table).subMap(from, to).entrySet()) {
      if (!visitor.row(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public synchronized void write(Batch batch) {
    Batch inverse = new Batch();
    for (Batch.Write write : batch.writes()) {
      inverse.writes().add(new Batch.Write(write.table(), write.key(), apply(write)));
    }
    undo.add(inverse);
  }

  private byte @Nullable [] apply(Batch.Write write) {
    NavigableMap<byte[], byte[]> rows = rows(write.table());
    return write.value() == null ? rows.remove(write.key()) : rows.put(write.key(), write.value());
  }

  @Override
  public synchronized void sync() {
    undo.clear();
  }

  @Override
  public void rollback() {
    crash(0);
  }

  public synchronized int unsyncedBatches() {
    return undo.size();
  }

  /** Drops all unsynced batches but the first {@code keep}, as a power cut may. */
  public synchronized void crash(int keep) {
    for (int i = undo.size() - 1; i >= keep; i--) {
      List<Batch.Write> writes = undo.get(i).writes();
      for (int j = writes.size() - 1; j >= 0; j--) {
        apply(writes.get(j));
      }
    }
    undo.clear();
  }

  /** Returns a backup of what has been synced. */
  public synchronized MemoryEngine copy() {
    MemoryEngine copy = new MemoryEngine();
    tables.forEach((table, rows) -> copy.tables.put(table, new TreeMap<>(rows)));
    copy.undo.addAll(undo);
    copy.crash(0);
    return copy;
  }

  public synchronized void setFull(boolean full) {
    this.full = full;
  }

  @Override
  public synchronized boolean hasRoom() {
    return !full;
  }

  @Override
  public void close() {}
}
