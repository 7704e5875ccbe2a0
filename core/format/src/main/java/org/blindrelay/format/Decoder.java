package org.blindrelay.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.format.FormatException.check;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Reads what {@link Encoder} wrote, strictly: anything truncated or not in its shortest form throws
 * {@link FormatException}, and no length can cause an allocation larger than the input.
 */
public final class Decoder {
  private static final int REPLACEMENT_CHARACTER = 0xfffd;

  private final byte[] buffer;
  private final int end;
  private int position;

  public Decoder(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public Decoder(byte[] buffer, int offset, int length) {
    check(offset >= 0 && length >= 0 && length <= buffer.length - offset, "the data ends early");
    this.buffer = buffer;
    this.position = offset;
    this.end = offset + length;
  }

  public int u8() {
    return buffer[skip(1)] & 0xff;
  }

  /** Reads an unsigned number of up to 64 bits. */
  public long varint() {
    return position < end && buffer[position] >= 0 ? buffer[position++] : longVarint();
  }

  private long longVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = u8();
      check(shift < 63 || next <= 1, "a number is too large");
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        check(next != 0 || shift == 0, "a number is not in its shortest form");
        return value;
      }
    }
  }

  /** Reads a number from 0 to {@code max}. */
  public int varint(int max) {
    long value = varint();
    check(value >= 0 && value <= max, "a count or length is out of range");
    return (int) value;
  }

  /** Reads the number of things that follow, each at least one byte long. */
  public int count() {
    return varint(remaining());
  }

  public long fixed(int width) {
    long value = 0;
    for (int i = 0; i < width; i++) {
      value = value << 8 | u8();
    }
    return value;
  }

  public byte[] raw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public byte[] bytes() {
    return raw(count());
  }

  public String string() {
    int length = count();
    int start = skip(length);
    // The lenient decoder is much the quicker, and marks whatever it could not read.
    String text = new String(buffer, start, length, UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
      return text;
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(buffer, start, length)).toString();
    } catch (CharacterCodingException e) {
      throw new FormatException("text is not valid UTF-8", e);
    }
  }

  public Hash hash() {
    return new Hash(raw(Hash.BYTES));
  }

  public Topic topic() {
    return new Topic(raw(Topic.BYTES));
  }

  public PublicKey publicKey() {
    return new PublicKey(raw(PublicKey.BYTES));
  }

  /** Reads a list of hashes in any order. */
  public List<Hash> hashes() {
    return hashes(varint(remaining() / Hash.BYTES));
  }

  List<Hash> hashes(int count) {
    List<Hash> hashes = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      hashes.add(hash());
    }
    return Collections.unmodifiableList(hashes);
  }

  /** Reads a set of hashes, which must be in ascending order. */
  public List<Hash> sortedHashes() {
    List<Hash> hashes = hashes();
    for (int i = 1; i < hashes.size(); i++) {
      check(hashes.get(i - 1).compareTo(hashes.get(i)) < 0, "hashes are not in order");
    }
    return hashes;
  }

  /** Passes over bytes, and returns the offset of the first. */
  public int skip(int length) {
    check(length >= 0 && length <= end - position, "the data ends early");
    position += length;
    return position - length;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  /** Checks that nothing is left. */
  public void finish() {
    check(position == end, "there are bytes after the end of the data");
  }
}
