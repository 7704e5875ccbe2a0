package org.blindrelay.client.query;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;

/**
 * One node of a {@link Tree}: keys in order, each with a value. In a branch the values are page
 * numbers and each key is the least that its page may hold, but for the first, which is ignored.
 */
final class Page {
  private static final int SPLIT_BYTES = 8 << 10;
  private static final int HEAP_BYTES_PER_ENTRY = 60;

  final int number;
  final boolean isLeaf;
  final List<byte[]> keys = new ArrayList<>();
  final List<byte[]> values = new ArrayList<>();
  private int bytes;

  Page(int number, boolean isLeaf) {
    this.number = number;
    this.isLeaf = isLeaf;
  }

  static Page decode(int number, byte[] encoded) {
    Decoder in = new Decoder(encoded);
    Page page = new Page(number, in.u8() == 1);
    byte[] key = {};
    while (in.remaining() > 0) {
      int shared = in.varint(key.length);
      byte[] rest = in.bytes();
      key = Arrays.copyOf(key, shared + rest.length);
      System.arraycopy(rest, 0, key, shared, rest.length);
      page.insert(page.size(), key, in.bytes());
    }
    return page;
  }

  /** Each key is written without the start that it shares with the one before. */
  byte[] encode() {
    Encoder out = new Encoder(bytes).u8(isLeaf ? 1 : 0);
    for (int i = 0; i < size(); i++) {
      byte[] key = keys.get(i);
      int shared = i == 0 ? 0 : Bytes.mismatch(keys.get(i - 1), key, 0);
      out.varint(shared).varint(key.length - shared).raw(key, shared, key.length - shared);
      out.bytes(values.get(i));
    }
    return out.toBytes();
  }

  int size() {
    return keys.size();
  }

  long heapBytes() {
    return bytes + (long) HEAP_BYTES_PER_ENTRY * size();
  }

  /** The place of the first key that is not less than this one. */
  int ceiling(byte[] key) {
    int low = isLeaf ? 0 : 1;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (Bytes.compare(keys.get(middle), key, 0) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean hasAt(int place, byte[] key) {
    return place < size() && Arrays.equals(keys.get(place), key);
  }

  /** The place of the child that would hold a key. */
  int childFor(byte[] key) {
    int place = ceiling(key);
    return hasAt(place, key) ? place : place - 1;
  }

  int child(int place) {
    return new Decoder(values.get(place)).varint(Integer.MAX_VALUE);
  }

  void insertChild(int place, byte[] key, Page child) {
    insert(place, key, new Encoder(10).varint(child.number).toBytes());
  }

  void insert(int place, byte[] key, byte[] value) {
    keys.add(place, key);
    values.add(place, value);
    bytes += key.length + value.length;
  }

  void remove(int place) {
    bytes -= keys.remove(place).length + values.remove(place).length;
  }

  /** A few long keys may overfill a page: branches must keep forking. */
  boolean isOverfull() {
    return bytes > SPLIT_BYTES && size() >= (isLeaf ? 2 : 4);
  }

  /** Moves the later half to an empty page, and returns a key that parts the two. */
  byte[] splitInto(Page right) {
    int half = size() / 2;
    for (int i = half; i < size(); i++) {
      right.insert(right.size(), keys.get(i), values.get(i));
    }
    while (size() > half) {
      remove(size() - 1);
    }
    byte[] first = right.keys.get(0);
    return isLeaf ? between(keys.get(half - 1), first) : first;
  }

  /** The shortest start of the higher key that is above the lower. */
  static byte[] between(byte[] lower, byte[] higher) {
    return Arrays.copyOf(higher, Bytes.mismatch(lower, higher, 0) + 1);
  }

  /** Returns whether it was another. */
  boolean replaceKey(int place, byte[] key) {
    byte[] old = keys.set(place, key);
    bytes += key.length - old.length;
    return !Arrays.equals(old, key);
  }
}
