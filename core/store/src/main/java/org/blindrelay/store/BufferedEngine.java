package org.blindrelay.store;

import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gathers writes, and passes on the last one of each row, table by table, in one batch. It also
 * answers repeated lookups in the index, and those of absent private rows. Storing an item looks up
 * the same few rows many times, and rewrites its space's head.
 *
 * <p>What is passed on is always a run of whole batches, so a crash still keeps a prefix. A write
 * may fail in a later call, which then drops all that is gathered. Not thread-safe.
 */
public final class BufferedEngine extends ForwardingEngine {
  private static final int MAX_UNWRITTEN_BYTES = 2 << 20;
  private static final int MAX_KNOWN_BYTES = 1 << 20;
  private static final int ROW_OVERHEAD_BYTES = 128;

  private final Map<Table, Map<ByteBuffer, Batch.Write>> unwritten = new EnumMap<>(Table.class);

  /** Rows of the index that were looked up, as the writes that would make them what they are. */
  private final Map<ByteBuffer, Batch.Write> known = new HashMap<>();

  /** Private rows that were looked up in vain. */
  private final Set<ByteBuffer> absent = new HashSet<>();

  private final EmptyRanges empty = new EmptyRanges();
  private long unwrittenBytes;
  private long knownBytes;

  public BufferedEngine(Engine engine) {
    super(engine);
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    ByteBuffer name = ByteBuffer.wrap(key);
    Batch.Write row = unwritten.getOrDefault(table, Map.of()).get(name);
    if (row == null && table == Table.INDEX) {
      row = known.get(name);
    }
    if (row == null && table == Table.PRIVATE && (absent.contains(name) || empty.rulesOut(key))) {
      return null;
    } else if (row == null) {
      try {
        row = new Batch.Write(table, key, super.get(table, key));
      } catch (StoreException e) {
        throw failed(e);
      }
      remember(name, row);
      if (table == Table.PRIVATE && row.value() == null) {
        empty.missed(key, this);
      }
    }
    return row.value();
  }

  @Override
  public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    flushThen(() -> super.scan(table, from, to, visitor));
  }

  @Override
  public void scanKeys(Table table, byte[] from, byte[] to, Predicate<byte[]> visitor) {
    flushThen(() -> super.scanKeys(table, from, to, visitor));
  }

  @Override
  public void write(Batch batch) {
    for (Batch.Write row : batch.writes()) {
      ByteBuffer name = ByteBuffer.wrap(row.key());
      unwritten.computeIfAbsent(row.table(), unused -> new LinkedHashMap<>()).put(name, row);
      unwrittenBytes += ROW_OVERHEAD_BYTES + row.bytes();
      if (row.table() == Table.INDEX) {
        Batch.Write old = known.replace(name, row);
        knownBytes += old == null ? 0 : row.bytes() - old.bytes();
      } else if (row.table() == Table.PRIVATE) {
        absent.remove(name);
        empty.written(row.key());
      }
    }
    if (unwrittenBytes > MAX_UNWRITTEN_BYTES) {
      flushThen(() -> {});
    }
  }

  @Override
  public void sync() {
    flushThen(super::sync);
  }

  @Override
  public void rollback() {
    forgetKnown();
    forgetUnwritten();
    super.rollback();
  }

  @Override
  public void shrink() {
    flushThen(super::shrink);
  }

  @Override
  public void close() {
    try {
      flushThen(() -> {});
    } finally {
      forgetKnown();
      super.close();
    }
  }

  private void flushThen(Runnable call) {
    Batch batch = new Batch();
    unwritten.values().forEach(rows -> batch.writes().addAll(rows.values()));
    try {
      if (!batch.writes().isEmpty()) {
        super.write(batch);
      }
      forgetUnwritten();
      call.run();
    } catch (StoreException e) {
      throw failed(e);
    }
  }

  /** The engine may have dropped earlier batches, and later ones must not outlive them. */
  private StoreException failed(StoreException cause) {
    forgetKnown();
    if (!(cause instanceof DamagedException)) {
      forgetUnwritten();
    }
    return cause;
  }

  private void forgetKnown() {
    known.clear();
    absent.clear();
    empty.clear();
    knownBytes = 0;
  }

  private void forgetUnwritten() {
    unwritten.clear();
    unwrittenBytes = 0;
  }

  private void remember(ByteBuffer name, Batch.Write row) {
    if (knownBytes > MAX_KNOWN_BYTES) {
      forgetKnown();
    }
    if (row.table() == Table.INDEX) {
      known.put(name, row);
    } else if (row.table() == Table.PRIVATE && row.value() == null) {
      absent.add(name);
    } else {
      return;
    }
    knownBytes += ROW_OVERHEAD_BYTES + row.bytes();
  }
}
