package org.blindrelay.client.query;

import java.util.Arrays;
import org.blindrelay.format.Encoder;
import org.jspecify.annotations.Nullable;

/** A byte string as a key of a map, in unsigned order. Nobody may change its array. */
final class Bytes implements Comparable<Bytes> {
  final byte[] array;

  Bytes(byte[] array) {
    this.array = array;
  }

  static Bytes of(Encoder written) {
    return new Bytes(written.toBytes());
  }

  /** Compares what follows the first {@code skipped} bytes of each. */
  static int compare(byte[] a, byte[] b, int skipped) {
    int at = mismatch(a, b, skipped);
    return at < a.length && at < b.length ? (a[at] & 0xff) - (b[at] & 0xff) : a.length - b.length;
  }

  /** The first place from {@code start} where the two differ, or one of them ends. */
  static int mismatch(byte[] a, byte[] b, int start) {
    int end = Math.min(a.length, b.length);
    int at = start;
    while (at < end && a[at] == b[at]) {
      at++;
    }
    return at;
  }

  @Override
  public int compareTo(Bytes other) {
    return compare(array, other.array, 0);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes that && Arrays.equals(array, that.array);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(array);
  }
}
