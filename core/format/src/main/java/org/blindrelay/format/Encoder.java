package org.blindrelay.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Collection;

/** Builds a byte string. {@link Decoder} reads it back. */
public final class Encoder {
  private byte[] buffer;
  private int size;

  public Encoder() {
    this(128);
  }

  public Encoder(int capacity) {
    buffer = new byte[capacity];
  }

  public Encoder u8(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  /** Writes an unsigned LEB128 number. */
  public Encoder varint(long value) {
    reserve(10);
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      buffer[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  /** Writes the low {@code width} bytes of a number, big-endian, so that they sort. */
  public Encoder fixed(long value, int width) {
    for (int i = width - 1; i >= 0; i--) {
      u8((int) (value >>> (8 * i)));
    }
    return this;
  }

  /** Writes bytes without their length. */
  public Encoder raw(byte[] bytes) {
    return raw(bytes, 0, bytes.length);
  }

  public Encoder raw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  /** Writes bytes after their length. */
  public Encoder bytes(byte[] bytes) {
    return varint(bytes.length).raw(bytes);
  }

  public Encoder string(String text) {
    return bytes(text.getBytes(UTF_8));
  }

  public Encoder id(FixedBytes<?> id) {
    return raw(id.bytes);
  }

  /** Writes ids after their count. */
  public Encoder ids(Collection<? extends FixedBytes<?>> ids) {
    varint(ids.size());
    for (FixedBytes<?> id : ids) {
      id(id);
    }
    return this;
  }

  public int size() {
    return size;
  }

  /** Forgets all but the first {@code length} bytes, to reuse the buffer. */
  public Encoder truncate(int length) {
    size = Math.min(size, length);
    return this;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer, size);
  }

  /** Returns the SHA-256 of the bytes so far. Start them with {@link Domain#begin}. */
  public Hash hash() {
    return Hash.of(Hash.threadDigest(), buffer, size);
  }

  void feed(MessageDigest digest) {
    digest.update(buffer, 0, size);
  }

  private void reserve(int more) {
    if (more > buffer.length - size) {
      grow(more);
    }
  }

  /** Apart, so that the quick compiler finds {@link #reserve} small enough to inline. */
  private void grow(int more) {
    buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, Math.addExact(size, more)));
  }
}
