package org.blindrelay.fleet.trial;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;

/**
 * The first cells of a rateless invertible Bloom lookup table. An id is in cell i with probability
 * 1 / (1 + i / 2). A keyed SipHash gives both its checksum and its choice of cells.
 */
final class Sketch {
  static final int CELLS = 2048;
  private static final int CHECKSUM = 4;
  private static final int COUNT = 5;
  private static final int WORDS = 6;

  /** What peeling found: ids that only the source has, and ids that only the reader has. */
  record Difference(Set<Hash> missing, Set<Hash> extra) {}

  private final long[] words = new long[CELLS * WORDS];
  private final SipHash mac = new SipHash();
  private final BitSet touched = new BitSet();

  Sketch(byte[] key) {
    mac.init(new KeyParameter(key));
  }

  /** Adds an id, or with a sign of -1 takes it out. */
  void add(Hash id, int sign) {
    byte[] bytes = id.toBytes();
    ByteBuffer longs = ByteBuffer.wrap(bytes);
    long checksum = checksum(bytes);
    SplittableRandom gaps = new SplittableRandom(checksum);
    for (long cell = 0; cell < CELLS; ) {
      int at = (int) cell * WORDS;
      for (int word = 0; word < CHECKSUM; word++) {
        words[at + word] ^= longs.getLong(word * Long.BYTES);
      }
      words[at + CHECKSUM] ^= checksum;
      words[at + COUNT] += sign;
      touched.set((int) cell);
      cell +=
          Math.max(1, (long) Math.ceil((cell + 1.5) * (1 / Math.sqrt(1 - gaps.nextDouble()) - 1)));
    }
  }

  boolean touches(int from, int to) {
    return !touched.get(from, to).isEmpty();
  }

  byte[] encode(int from, int to) {
    Encoder out = new Encoder();
    for (int at = from * WORDS; at < to * WORDS; at += WORDS) {
      for (int word = 0; word < COUNT; word++) {
        out.fixed(words[at + word], Long.BYTES);
      }
      out.varint(words[at + COUNT]);
    }
    return out.toBytes();
  }

  /** Adds or subtracts encoded cells. */
  void merge(int from, byte[] cells, int sign) {
    Decoder in = new Decoder(cells);
    for (int at = from * WORDS; in.remaining() > 0; at += WORDS) {
      for (int word = 0; word < COUNT; word++) {
        words[at + word] ^= in.fixed(Long.BYTES);
      }
      words[at + COUNT] += sign * in.varint();
    }
  }

  /** How many ids are left to find, at the least. */
  int imbalance() {
    return (int) Math.abs(words[COUNT]);
  }

  /** Peels the cells received so far, and returns whether that explained everything. */
  boolean peel(int received, Difference found) {
    for (boolean progress = true; progress; ) {
      progress = false;
      for (int at = (received - 1) * WORDS; at >= 0; at -= WORDS) {
        long count = words[at + COUNT];
        if (Math.abs(count) == 1) {
          ByteBuffer id = ByteBuffer.allocate(Hash.BYTES);
          id.asLongBuffer().put(words, at, CHECKSUM);
          if (checksum(id.array()) == words[at + CHECKSUM]) {
            Hash pure = Hash.fromBytes(id.array());
            (count > 0 ? found.missing : found.extra).add(pure);
            add(pure, (int) -count);
            progress = true;
          }
        }
      }
    }
    return Arrays.stream(words, 0, WORDS).allMatch(word -> word == 0);
  }

  private long checksum(byte[] id) {
    mac.update(id, 0, id.length);
    return mac.doFinal();
  }
}
