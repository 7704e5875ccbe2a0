package org.blindrelay.format;

import java.util.Arrays;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.encoders.Hex;
import org.jspecify.annotations.Nullable;

/** An immutable identifier of a fixed length, ordered as unsigned bytes and printed in hex. */
public abstract class FixedBytes<T extends FixedBytes<T>> implements Comparable<T> {
  final byte[] bytes;

  /** Kept here, so that a lookup passes over other ids without loading their arrays. */
  private final int hashCode;

  /** Takes ownership of the array. */
  FixedBytes(byte[] bytes, int length) {
    if (bytes.length != length) {
      throw new FormatException("an id has " + bytes.length + " bytes instead of " + length);
    }
    this.bytes = bytes;
    this.hashCode = bytes[4] << 24 | byteAt(5) << 16 | byteAt(6) << 8 | byteAt(7);
  }

  /**
   * By hand, since Java 17's optimizing compiler can read a library's copy of a copied range from
   * the wrong offset. See journal/bugs/a-copy-of-a-copy-was-miscompiled.md.
   */
  static byte[] copy(byte[] bytes) {
    byte[] copy = new byte[bytes.length];
    for (int i = 0; i < copy.length; i++) {
      copy[i] = bytes[i];
    }
    return copy;
  }

  public static String hex(byte[] bytes) {
    return Hex.toHexString(bytes);
  }

  /** Decodes hexadecimal text. */
  public static byte[] unhex(String hex) {
    try {
      return Hex.decodeStrict(hex);
    } catch (DecoderException e) {
      throw new FormatException("not hexadecimal: " + hex, e);
    }
  }

  /** Returns a copy of the bytes. */
  public final byte[] toBytes() {
    return Arrays.copyOf(bytes, bytes.length);
  }

  /** Returns one byte, unsigned. */
  public final int byteAt(int index) {
    return bytes[index] & 0xff;
  }

  /** Returns eight bytes from {@code offset}, big-endian. */
  public final long longAt(int offset) {
    long value = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      value = value << 8 | byteAt(offset + i);
    }
    return value;
  }

  /** Returns the first hex digits, for messages. */
  public final String brief() {
    return Hex.toHexString(bytes, 0, 6);
  }

  @Override
  public final int compareTo(T other) {
    return org.bouncycastle.util.Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  @SuppressWarnings("EqualsGetClass") // Every subclass is final.
  public final boolean equals(@Nullable Object other) {
    return other instanceof FixedBytes<?> that
        && hashCode == that.hashCode
        && getClass() == that.getClass()
        && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public final int hashCode() {
    return hashCode;
  }

  @Override
  public final String toString() {
    return Hex.toHexString(bytes);
  }
}
