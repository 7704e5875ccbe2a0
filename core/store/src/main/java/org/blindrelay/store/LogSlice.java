package org.blindrelay.store;

import java.util.Arrays;
import org.blindrelay.format.Hash;

/** A view of the last entries of a log. It is good until the store is next written. */
public final class LogSlice {
  public final int count;
  private final byte[] ids;
  private final int[] sizes;
  private final int[] partCounts;
  private final int first;

  LogSlice(byte[] ids, int[] sizes, int[] partCounts, int first, int count) {
    this.ids = ids;
    this.sizes = sizes;
    this.partCounts = partCounts;
    this.first = first;
    this.count = count;
  }

  public byte[] ids() {
    return Arrays.copyOfRange(ids, first * Hash.BYTES, (first + count) * Hash.BYTES);
  }

  public int bytes(int index) {
    return sizes[first + index];
  }

  public int partCount(int index) {
    return partCounts[first + index];
  }
}
