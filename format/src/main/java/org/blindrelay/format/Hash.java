package org.blindrelay.format;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** A SHA-256 value: the id of a space, an item, a part or a change. */
public final class Hash extends FixedBytes<Hash> {
  public static final int BYTES = 32;
  public static final Hash ZERO = new Hash(new byte[BYTES]);

  private static final ThreadLocal<MessageDigest> SHA256 = ThreadLocal.withInitial(Hash::sha256);

  Hash(byte[] bytes) {
    super(bytes, BYTES);
  }

  /** Wraps a copy of 32 bytes that already are a hash. */
  public static Hash fromBytes(byte[] bytes) {
    return new Hash(bytes.clone());
  }

  public static Hash fromHex(String hex) {
    return new Hash(unhex(hex));
  }

  /** Hashes what the encoder holds, which must start with a {@link Domain}. */
  static Hash of(byte[] buffer, int length) {
    MessageDigest digest = SHA256.get();
    digest.update(buffer, 0, length);
    return new Hash(digest.digest());
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
