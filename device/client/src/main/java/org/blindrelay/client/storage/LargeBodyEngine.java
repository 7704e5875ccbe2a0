package org.blindrelay.client.storage;

import static java.util.Objects.requireNonNull;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BinaryOperator;
import org.blindrelay.client.storage.BodyFiles.Place;
import org.blindrelay.store.Batch;
import org.blindrelay.store.DamagedException;
import org.blindrelay.store.Engine;
import org.blindrelay.store.ForwardingEngine;
import org.blindrelay.store.KeyOrder;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.sqlite.SqliteTrouble;
import org.jspecify.annotations.Nullable;

/**
 * Keeps large bodies in {@link BodyFiles}, where they are written once, and only their places in
 * the engine, which would write them to its log and again to its file. Not thread-safe.
 *
 * <ul>
 *   <li>A body is durable before its place is passed on. So a crash leaves at worst unused bytes.
 *   <li>Each place also has a row in the index, which names the key that it was written for.
 *   <li>After {@link #shrink}, no file has a byte that no row uses. A deletion leaves a mark, so
 *       that the next opening sees to this after a crash.
 *   <li>A file is destroyed only once every body that a row uses has been read out of it. Until
 *       then, all but the unreadable ones is overwritten.
 *   <li>Bodies come encrypted, which makes each longer than a place, and shows any damage.
 * </ul>
 */
final class LargeBodyEngine extends ForwardingEngine {
  private static final int PLACE_BYTES = 3 * Integer.BYTES;
  private static final int MIN_BODY_BYTES = 8 << 10;

  /** Fewer bytes than this are not worth another fsync. */
  private static final int MIN_APPEND_BYTES = 128 << 10;

  /** Starts this engine's keys in the index. No store on a device has such a namespace. */
  private static final byte PREFIX = (byte) 0xfe;

  private static final byte[] UNTIDY = {PREFIX};

  /** The engine beneath, in which a large body's row holds its place. */
  final Engine rows;

  private final Path folder;
  private final BodyFiles files;

  LargeBodyEngine(Engine rows, Path folder, boolean fsync) {
    this(rows, folder, new BodyFiles(folder, fsync));
  }

  LargeBodyEngine(Engine rows, Path folder, BodyFiles files) {
    super(rows);
    this.rows = rows;
    this.folder = folder;
    this.files = files;
  }

  /** Whether bodies were deleted since the last {@link #shrink} that came to its end. */
  boolean isUntidy() {
    return rows.get(Table.INDEX, UNTIDY) != null;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    byte[] stored = rows.get(table, key);
    return stored == null ? null : resolve(table, stored);
  }

  @Override
  public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
    rows.scan(table, from, to, (key, stored) -> visitor.row(key, resolve(table, stored)));
  }

  /** The value for what the engine beneath has stored. */
  byte[] resolve(Table table, byte[] stored) {
    try {
      return table == Table.BODIES && stored.length == PLACE_BYTES
          ? files.read(decode(stored, 0))
          : stored;
    } catch (FileNotFoundException e) {
      throw failed(e);
    } catch (IOException e) {
      // It may be a bad sector, which a fetched copy must be able to replace.
      throw new DamagedException(SqliteTrouble.OTHER.explain(folder, e.getMessage()), e);
    }
  }

  @Override
  public void write(Batch batch) {
    Iterator<Place> places = appendLarge(batch).iterator();
    Batch small = new Batch();
    boolean deletes = false;
    for (Batch.Write write : batch.writes()) {
      if (places.hasNext() && isLarge(write)) {
        Place place = places.next();
        small.put(Table.BODIES, write.key(), encode(place));
        small.put(Table.INDEX, indexKey(place), write.key());
      } else {
        small.writes().add(write);
        deletes |= write.table() == Table.BODIES && write.value() == null;
      }
    }
    rows.write(deletes ? small.put(Table.INDEX, UNTIDY, new byte[0]) : small);
  }

  /** Appends all the large bodies, or none. */
  private List<Place> appendLarge(Batch batch) {
    List<byte[]> large = new ArrayList<>();
    long bytes = 0;
    for (Batch.Write write : batch.writes()) {
      if (isLarge(write)) {
        large.add(requireNonNull(write.value()));
        bytes += write.bytes();
      }
    }
    try {
      return bytes < MIN_APPEND_BYTES ? List.of() : files.append(large);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  private static boolean isLarge(Batch.Write write) {
    return write.table() == Table.BODIES && write.bytes() >= MIN_BODY_BYTES;
  }

  @Override
  public void shrink() {
    emptyFiles(false, (key, body) -> body);
  }

  /** Replaces every body in the files, a file at a time so as to need little room, and shrinks. */
  void rewriteFiles(BinaryOperator<byte[]> fromKeyAndBody) {
    emptyFiles(true, fromKeyAndBody);
  }

  /** Files that are all unused go first, since that takes next to no room. */
  private void emptyFiles(boolean all, BinaryOperator<byte[]> replacement) {
    rows.sync();
    boolean isTidy = true;
    try {
      if (!files.numbers().isEmpty()) {
        KeyOrder.require(rows); // A body that a search misses would count as unused.
      }
      List<Integer> stillUsed = new ArrayList<>();
      for (int file : files.numbers()) {
        long used = used(file, new Batch()).stream().mapToLong(row -> place(row).length()).sum();
        if (used == 0) {
          empty(file, all, replacement);
        } else if (all || used != files.length(file)) {
          stillUsed.add(file);
        }
      }
      if (!stillUsed.isEmpty()) {
        files.startAnother();
      }
      for (int file : stillUsed) {
        isTidy &= empty(file, all, replacement);
      }
    } catch (IOException e) {
      throw failed(e);
    }
    if (isTidy) {
      rows.write(new Batch().delete(Table.INDEX, UNTIDY));
    }
    rows.shrink();
  }

  /** Returns whether the file is gone. Unless all bodies must move, an unreadable one stays. */
  private boolean empty(int file, boolean all, BinaryOperator<byte[]> replacement)
      throws IOException {
    Batch batch = new Batch();
    List<Place> unreadable = new ArrayList<>();
    for (Batch.Write row : used(file, batch)) {
      try {
        batch.put(Table.BODIES, row.key(), replacement.apply(row.key(), files.read(place(row))));
      } catch (IOException e) {
        if (all || e instanceof FileNotFoundException) {
          throw e;
        }
        unreadable.add(place(row));
        batch.put(Table.INDEX, indexKey(place(row)), row.key());
      }
    }
    write(batch);
    rows.sync();
    files.destroy(file, unreadable);
    return unreadable.isEmpty();
  }

  /** Returns the rows whose bodies lie in a file, and adds the deletion of its index to a batch. */
  private List<Batch.Write> used(int file, Batch batch) {
    List<Batch.Write> used = new ArrayList<>();
    rows.scan(
        Table.INDEX,
        ByteBuffer.allocate(1 + Integer.BYTES).put(PREFIX).putInt(file).array(),
        (indexKey, key) -> {
          byte[] place = encode(decode(indexKey, 1));
          if (Arrays.equals(place, rows.get(Table.BODIES, key))) {
            used.add(new Batch.Write(Table.BODIES, key, place));
          }
          batch.delete(Table.INDEX, indexKey);
          return true;
        });
    return used;
  }

  private static Place place(Batch.Write row) {
    return decode(requireNonNull(row.value()), 0);
  }

  private static byte[] indexKey(Place place) {
    return ByteBuffer.allocate(1 + PLACE_BYTES).put(PREFIX).put(encode(place)).array();
  }

  private static byte[] encode(Place place) {
    ByteBuffer out = ByteBuffer.allocate(PLACE_BYTES);
    return out.putInt(place.file()).putInt(place.offset()).putInt(place.length()).array();
  }

  private static Place decode(byte[] bytes, int from) {
    ByteBuffer in = ByteBuffer.wrap(bytes, from, PLACE_BYTES);
    return new Place(in.getInt(), in.getInt(), in.getInt());
  }

  private StoreException failed(IOException cause) {
    SqliteTrouble trouble = hasRoom() ? SqliteTrouble.OTHER : SqliteTrouble.FULL;
    return new StoreException(trouble.explain(folder, cause.getMessage()), cause);
  }
}
