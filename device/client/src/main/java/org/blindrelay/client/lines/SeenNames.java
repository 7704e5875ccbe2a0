package org.blindrelay.client.lines;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.blindrelay.client.storage.ScratchFile;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * The line on which an import first met each name, in bounded memory.
 *
 * <p>The first names stay in the heap. The rest go to hash tables in a temporary file, each four
 * times as large as the one before and at most half full. The file holds only salted hashes.
 */
final class SeenNames implements Closeable {
  private static final long HEAP_BYTES = Math.min(16 << 20, Footprint.LIMIT / 16);
  private static final int ENTRY_BYTES = 112;
  private static final long FIRST_TABLE_SLOTS = 1 << 18;

  /** 128 bits of a hash, and a line's number, which is 0 in an empty slot. */
  private static final int SLOT_BYTES = 3 * Long.BYTES;

  private final Map<String, Long> inHeap = new HashMap<>();
  private final String salt = UUID.randomUUID().toString();
  private final ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
  private @Nullable RandomAccessFile file;
  private long lastTableSlots;
  private long room;
  private long heapLeft;

  SeenNames() {
    this(HEAP_BYTES);
  }

  SeenNames(long heapBytes) {
    heapLeft = heapBytes;
  }

  /** Returns the name's earlier line. If it has none, this records the given one, and returns 0. */
  long putIfAbsent(String name, long line) throws IOException {
    Long earlier = inHeap.get(name);
    if (earlier != null) {
      return earlier;
    } else if (heapLeft > 0) {
      heapLeft -= ENTRY_BYTES + 2L * name.length();
      inHeap.put(name, line);
      return 0;
    }
    RandomAccessFile tables = withRoom();
    ByteBuffer hash =
        ByteBuffer.wrap(new Encoder().raw((salt + name).getBytes(UTF_8)).hash().toBytes());
    long start = 0;
    long free = 0;
    for (long slots = FIRST_TABLE_SLOTS; slots <= lastTableSlots; start += slots, slots *= 4) {
      free = probe(tables, start, slots, hash);
      if (lineInSlot() != 0) {
        return lineInSlot();
      }
    }
    slot.putLong(0, hash.getLong(0)).putLong(8, hash.getLong(8)).putLong(16, line);
    tables.seek(free);
    tables.write(slot.array());
    room--;
    return 0;
  }

  /** Reads the slot of a table that has the hash or would get it, and returns where that is. */
  private long probe(RandomAccessFile tables, long start, long slots, ByteBuffer hash)
      throws IOException {
    for (long i = hash.getLong(16); ; i++) {
      long at = (start + (i & (slots - 1))) * SLOT_BYTES;
      tables.seek(at);
      tables.readFully(slot.array());
      if (lineInSlot() == 0
          || (slot.getLong(0) == hash.getLong(0) && slot.getLong(8) == hash.getLong(8))) {
        return at;
      }
    }
  }

  private long lineInSlot() {
    return slot.getLong(16);
  }

  private RandomAccessFile withRoom() throws IOException {
    if (file == null) {
      file = ScratchFile.open();
    }
    if (room == 0) {
      lastTableSlots = Math.max(FIRST_TABLE_SLOTS, 4 * lastTableSlots);
      file.setLength(file.length() + lastTableSlots * SLOT_BYTES);
      room = lastTableSlots / 2;
    }
    return file;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
