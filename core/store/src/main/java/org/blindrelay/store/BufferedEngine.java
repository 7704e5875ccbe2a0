package org.blindrelay.store;

import static org.bouncycastle.util.Arrays.compareUnsigned;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gathers writes, and passes on the last one of each row, table by table, in one batch. It also
 * answers repeated lookups in the index, and those of small or absent private rows. Storing an item
 * looks up the same few rows many times, and rewrites its space's head.
 *
 * <p>What is passed on is always a run of whole batches, so a crash still keeps a prefix. A write
 * may fail in a later call, which then drops all that is gathered. Not thread-safe.
 */
public final class BufferedEngine extends ForwardingEngine {
  private static final int MAX_UNWRITTEN_BYTES = 2 << 20;
  private static final int MAX_KNOWN_BYTES = 1 << 20;
  private static final int ROW_OVERHEAD_BYTES = 128;
  private static final int MAX_KNOWN_PRIVATE_BYTES = 256;

  /** A row's table and key, which are hashed only once. */
  private static final class Name implements Comparable<Name> {
    private final Table table;
    private final byte[] key;
    private final int hash;

    Name(Table table, byte[] key) {
      this.table = table;
      this.key = key;
      this.hash = Arrays.hashCode(key);
    }

    @Override
    public int compareTo(Name other) {
      return table == other.table ? compareUnsigned(key, other.key) : table.compareTo(other.table);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Name name && table == name.table && Arrays.equals(key, name.key);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private final Map<Table, Map<Name, Batch.Write>> unwritten = new EnumMap<>(Table.class);

  /** Rows that were looked up, as the writes that would make them what they are. */
  private final Map<Name, Batch.Write> known = new HashMap<>();

  private final EmptyRanges empty = new EmptyRanges();
  private long unwrittenBytes;
  private long knownBytes;

  public BufferedEngine(Engine engine) {
    super(engine);
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    Name name = new Name(table, key);
    Batch.Write row = unwritten.getOrDefault(table, Map.of()).get(name);
    if (row == null) {
      row = known.get(name);
    }
    if (row == null && table == Table.PRIVATE && empty.rulesOut(key)) {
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
      Name name = new Name(row.table(), row.key());
      unwritten.computeIfAbsent(row.table(), unused -> new LinkedHashMap<>()).put(name, row);
      unwrittenBytes += ROW_OVERHEAD_BYTES + row.bytes();
      Batch.Write old = known.remove(name);
      if (old != null) {
        knownBytes -= ROW_OVERHEAD_BYTES + old.bytes();
        remember(name, row);
      }
      if (row.table() == Table.PRIVATE) {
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
    empty.clear();
    knownBytes = 0;
  }

  private void forgetUnwritten() {
    unwritten.clear();
    unwrittenBytes = 0;
  }

  private void remember(Name name, Batch.Write row) {
    if (knownBytes > MAX_KNOWN_BYTES) {
      forgetKnown();
    }
    if (row.table() == Table.INDEX
        || (row.table() == Table.PRIVATE && row.bytes() <= MAX_KNOWN_PRIVATE_BYTES)) {
      known.put(name, row);
      knownBytes += ROW_OVERHEAD_BYTES + row.bytes();
    }
  }
}
