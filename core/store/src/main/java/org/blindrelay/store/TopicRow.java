package org.blindrelay.store;

import static org.blindrelay.store.Store.POSITION_BYTES;

import java.util.BitSet;
import java.util.function.LongConsumer;
import org.blindrelay.format.Decoder;

/**
 * A row of the {@link TopicIndex}. Its key ends in the position of an item that has the topic. Its
 * value has a bit for each of the following positions, as far as the end of that block of the log.
 */
final class TopicRow {
  private static final int BLOCK_POSITIONS = 64;

  final long first;
  private final BitSet later;

  TopicRow(long first) {
    this.first = first;
    this.later = new BitSet(0);
  }

  TopicRow(byte[] key, byte[] value) {
    this.first = positionIn(key);
    this.later = BitSet.valueOf(value);
  }

  static long positionIn(byte[] key) {
    return new Decoder(key, key.length - POSITION_BYTES, POSITION_BYTES).fixed(POSITION_BYTES);
  }

  /** No row with an earlier key has this position. */
  static long startOfBlock(long position) {
    return position - position % BLOCK_POSITIONS;
  }

  /** Takes a later position of the same block. */
  void add(long position) {
    later.set((int) (position - first - 1));
  }

  /**
   * Drops the positions after this one, which is not before the first. Returns whether it had any.
   */
  boolean cutAfter(long last) {
    int kept = (int) Math.min(last - first, BLOCK_POSITIONS);
    boolean had = later.length() > kept;
    later.clear(kept, Math.max(kept, later.length()));
    return had;
  }

  void forEach(LongConsumer action) {
    action.accept(first);
    for (int bit = later.nextSetBit(0); bit >= 0; bit = later.nextSetBit(bit + 1)) {
      action.accept(first + 1 + bit);
    }
  }

  byte[] value() {
    return later.toByteArray();
  }
}
