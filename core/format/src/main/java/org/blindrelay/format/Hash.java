package org.blindrelay.format;

import java.security.MessageDigest;
import java.util.Arrays;

/** A SHA-256 value: the id of a space, an item, a part or a change. */
public final class Hash extends FixedBytes<Hash> {
  public static final int BYTES = 32;
  public static final Hash ZERO = new Hash(new byte[BYTES]);

  private static final ThreadLocal<MessageDigest> SHA256 =
      ThreadLocal.withInitial(Primitives::sha256);

  Hash(byte[] bytes) {
    super(bytes, BYTES);
  }

  /** Wraps a copy of 32 bytes that already are a hash. */
  public static Hash fromBytes(byte[] bytes) {
    return new Hash(copy(bytes));
  }

  public static Hash fromHex(String hex) {
    return new Hash(unhex(hex));
  }

  /** Copies one out of many that lie end to end. */
  static Hash at(byte[] hashes, int offset) {
    return new Hash(Arrays.copyOfRange(hashes, offset, offset + BYTES));
  }

  /** Hashes a large value without copying it. */
  static Hash of(Domain domain, byte[] value) {
    MessageDigest digest = threadDigest();
    digest.update((byte) domain.tag);
    return of(digest, value, value.length);
  }

  static MessageDigest threadDigest() {
    return SHA256.get();
  }

  /** Hashes what the encoder holds, which must start with a {@link Domain}. */
  static Hash of(MessageDigest digest, byte[] buffer, int length) {
    digest.update(buffer, 0, length);
    return new Hash(digest.digest());
  }
}
