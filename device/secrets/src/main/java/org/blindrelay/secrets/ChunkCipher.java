package org.blindrelay.secrets;

import java.util.Random;
import javax.crypto.SecretKey;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.FormatException;

/**
 * Encrypts the numbered chunks of one byte string. Not thread-safe.
 *
 * <p>A chunk's number is its nonce, so chunks cannot be reordered, and a key must never meet a
 * second string. Each factory says how it ensures that.
 */
public final class ChunkCipher {
  public static final int KEY_BYTES = Gcm.KEY_BYTES;

  private static final byte[] NO_ASSOCIATED_DATA = {};

  private final Gcm gcm = new Gcm();
  private final SecretKey key;

  private ChunkCipher(byte[] key) {
    this.key = Gcm.key(key);
  }

  /** A new random key, for one attachment. */
  public static ChunkCipher generate(Random random) {
    byte[] key = new byte[KEY_BYTES];
    random.nextBytes(key);
    return new ChunkCipher(key);
  }

  /** The key for the one string with this digest. All members get the same ciphertext for it. */
  public static ChunkCipher forContent(ContentKey epochKey, FixedBytes<?> digest) {
    return new ChunkCipher(epochKey.derive("content " + digest));
  }

  /** An exported key, only for decrypting. */
  public static ChunkCipher fromSecretBytes(byte[] key) {
    return new ChunkCipher(key);
  }

  public byte[] exportSecretBytes() {
    return key.getEncoded();
  }

  public byte[] encrypt(int number, byte[] chunk) {
    return gcm.encrypt(key, nonce(number), NO_ASSOCIATED_DATA, chunk);
  }

  /** Throws {@link FormatException} unless this is the chunk with that number. */
  public byte[] decrypt(int number, byte[] ciphertext) {
    byte[] chunk = gcm.decrypt(key, nonce(number), NO_ASSOCIATED_DATA, ciphertext);
    if (chunk == null) {
      throw new FormatException("chunk " + number + " does not decrypt");
    }
    return chunk;
  }

  private static byte[] nonce(int number) {
    return new Encoder(Gcm.NONCE_BYTES).fixed(0, 8).fixed(number, 4).toBytes();
  }
}
