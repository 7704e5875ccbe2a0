package org.blindrelay.store;

import java.util.Arrays;
import java.util.function.Predicate;

/** Arithmetic on keys. */
public final class Keys {
  private Keys() {}

  public static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length && Arrays.equals(Arrays.copyOf(key, prefix.length), prefix);
  }

  /** The first key that follows all keys with this prefix. */
  public static byte[] after(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return end;
  }

  /** The first key that follows this one. */
  public static byte[] successor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  static boolean anyOneBitAway(byte[] key, Predicate<byte[]> test) {
    for (int bit = 0; bit < key.length * Byte.SIZE; bit++) {
      byte[] other = key.clone();
      other[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      if (test.test(other)) {
        return true;
      }
    }
    return false;
  }
}
