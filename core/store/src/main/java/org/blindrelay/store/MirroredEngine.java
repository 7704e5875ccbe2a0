package org.blindrelay.store;

import static org.blindrelay.store.Engine.Table.BODIES;
import static org.blindrelay.store.Engine.Table.INDEX;
import static org.blindrelay.store.Engine.Table.PRIVATE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.blindrelay.format.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * Makes rot show where nothing is authenticated: in the index, and in the keys of private rows. A
 * row whose key has changed would otherwise just be absent.
 *
 * <p>Each such row has a {@link Mirror} with a checksum. A row of the index is read from its mirror
 * if that is sound. A private row that is absent though it has a mirror stops the call, since
 * nothing may be written through a tree that is out of order. Only a salvage may treat it as
 * damaged. Not thread-safe.
 */
public final class MirroredEngine extends ForwardingEngine {
  private static final int FILL_ROWS = 8192;
  private static final byte[] END = {(byte) 0xff};

  private final Engine rows;

  /** Whether every row has been given its mirror. */
  private boolean filled;

  private boolean salvaging;

  public MirroredEngine(Engine rows) {
    super(rows);
    this.rows = new KeyOrder(rows);
  }

  /** Mirrors the rows that an earlier version wrote, in durable steps, while there is room. */
  public void fill(BooleanSupplier roomToSpare) {
    if (!Mirror.areAllMade(rows)) {
      if (!fill(INDEX, roomToSpare) || !fill(PRIVATE, roomToSpare)) {
        return;
      }
      rows.write(new Batch().put(INDEX, Mirror.FILLED, new byte[0]));
      rows.sync();
    }
    filled = true;
  }

  private boolean fill(Table table, BooleanSupplier roomToSpare) {
    for (byte[] from = {0}; rows.hasRoom() && roomToSpare.getAsBoolean(); ) {
      List<Batch.Write> page = new ArrayList<>();
      rows.scan(
          table,
          from,
          END,
          (key, value) ->
              page.add(new Batch.Write(table, key, table == INDEX ? value : END))
                  && page.size() < FILL_ROWS);
      Batch batch = new Batch();
      for (Batch.Write row : page) {
        if (!Mirror.isOne(table, row.key()) && Mirror.read(rows, table, row.key()) == null) {
          batch.writes().add(Mirror.of(row));
        }
        from = Keys.successor(row.key());
      }
      rows.write(batch);
      if (page.size() < FILL_ROWS) {
        return true;
      }
      rows.sync();
    }
    return false;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    byte[] mirrored = table == INDEX ? Mirror.read(rows, table, key) : null;
    byte[] value = mirrored != null ? mirrored : rows.get(table, key);
    if (value == null && table == PRIVATE && Mirror.read(rows, table, key) != null) {
      throw vanished();
    }
    return mirrored == null && value != null && isStray(table, key, value) ? null : value;
  }

  @Override
  public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    merge(table, from, to, visitor, this::stop);
  }

  @Override
  public void scanKeys(Table table, byte[] from, byte[] to, Predicate<byte[]> visitor) {
    merge(table, from, to, (key, value) -> visitor.test(key), salvaging ? visitor : this::stop);
  }

  private boolean stop(byte[] vanishedKey) {
    throw vanished();
  }

  /**
   * Puts every search tree in order, and returns whether a rotten key had done any harm. A private
   * row that stays away counts as damaged from now on.
   *
   * @param opens whether a body or private row, as it is stored, is authentic under its key
   * @param isIrreplaceable the private rows that are never presumed to have been deleted on purpose
   */
  public boolean beginSalvage(Predicate<Batch.Write> opens, Predicate<byte[]> isIrreplaceable) {
    salvaging = true;
    boolean harmed = new KeySalvage(rows, opens, isIrreplaceable).run();
    filled = Mirror.areAllMade(rows); // A rotten key may have hidden that.
    return harmed;
  }

  private void merge(
      Table table, byte[] from, byte[] to, Visitor visitor, Predicate<byte[]> vanished) {
    if (table == BODIES) {
      rows.scan(table, from, to, visitor);
      return;
    }
    Mirror.Range mirrors = new Mirror.Range(rows, table, from, to);
    Visitor alone = table == INDEX ? visitor : (key, none) -> vanished.test(key);
    boolean[] more = {true};
    rows.scan(
        table,
        from,
        to,
        (key, value) -> {
          if (!Mirror.isOne(table, key)) {
            more[0] = visit(table, key, value, mirrors, visitor, alone);
          }
          return more[0];
        });
    if (more[0]) {
      mirrors.visitBefore(to, alone);
    }
  }

  private boolean visit(
      Table table, byte[] key, byte[] value, Mirror.Range mirrors, Visitor visitor, Visitor alone) {
    if (mirrors.hasPassed(key)) {
      return true;
    }
    byte[] mirrored = mirrors.takeIfNext(key);
    if (mirrored == null) {
      if (isStray(table, key, value)) {
        return true;
      } else if (!mirrors.visitBefore(key, alone)) {
        return false;
      }
      mirrored = mirrors.takeIfNext(key);
    }
    return visitor.row(key, mirrored != null && table == INDEX ? mirrored : value);
  }

  /**
   * Whether a row of the index is another's, one bit of whose key has changed. Once the other has
   * been rewritten or deleted, only a salvage can tell, unless the row's own mirror shows the rot.
   */
  private boolean isStray(Table table, byte[] key, byte[] value) {
    if (!filled || table != INDEX || Mirror.read(rows, table, key) != null) {
      return false;
    } else if (Keys.anyOneBitAway(
        key,
        other ->
            Arrays.equals(value, Mirror.read(rows, table, other))
                && rows.get(table, other) == null)) {
      return true;
    }
    Batch.Write own = Mirror.of(new Batch.Write(table, key, value));
    if (rows.get(INDEX, own.key()) == null
        && !Keys.anyOneBitAway(
            own.key(), other -> Arrays.equals(own.value(), rows.get(INDEX, other)))) {
      throw vanished();
    }
    return false;
  }

  private StoreException vanished() {
    return salvaging
        ? new DamagedException(KeyOrder.DAMAGED, new FormatException("the row has vanished"))
        : new StoreException(KeyOrder.DAMAGED);
  }

  @Override
  public void write(Batch batch) {
    Batch both = batch.isRecomputable() ? Batch.recomputable() : new Batch();
    both.writes().addAll(batch.writes());
    for (Batch.Write write : batch.writes()) {
      if (write.table() != BODIES) {
        both.writes().add(Mirror.of(write));
      }
    }
    rows.write(both);
  }
}
