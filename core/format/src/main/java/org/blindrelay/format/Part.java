package org.blindrelay.format;

import java.util.Arrays;
import java.util.List;

/**
 * A content-addressed piece of something too large for an item: an attachment's chunk, a snapshot's
 * body, a sheet of wrapped keys. It may name further parts. Parts are outside the reconciled set,
 * and travel because an item names them.
 */
public final class Part {
  public static final int MAX_BYTES = 64 * 1024;

  private final byte[] encoded;
  private final List<Hash> children;
  private final int payloadOffset;
  private final Hash id;

  private Part(byte[] encoded) {
    FormatException.check(encoded.length <= MAX_BYTES, "a part is larger than 64 KiB");
    Decoder in = new Decoder(encoded);
    this.encoded = encoded;
    this.children = in.hashes();
    this.payloadOffset = in.position();
    this.id = idOf(encoded);
  }

  public static Part of(List<Hash> children, byte[] payload) {
    return new Part(
        new Encoder(Hash.BYTES * children.size() + payload.length + 10)
            .ids(children)
            .raw(payload)
            .toBytes());
  }

  /** Takes ownership of the array. */
  public static Part decode(byte[] encoded) {
    return new Part(encoded);
  }

  /** The id that these bytes would have, if they are a part. */
  public static Hash idOf(byte[] encoded) {
    return Hash.of(Domain.PART, encoded);
  }

  /** Whether these bytes are the part with that id. */
  public static boolean isEncodingOf(Hash id, byte[] encoded) {
    try {
      return decode(encoded).id.equals(id);
    } catch (FormatException e) {
      return false;
    }
  }

  public Hash id() {
    return id;
  }

  public List<Hash> children() {
    return children;
  }

  public byte[] payload() {
    return Arrays.copyOfRange(encoded, payloadOffset, encoded.length);
  }

  /** Callers must not change the array. */
  public byte[] encoded() {
    return encoded;
  }
}
