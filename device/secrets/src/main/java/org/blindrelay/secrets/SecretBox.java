package org.blindrelay.secrets;

import java.util.Arrays;
import java.util.Random;
import javax.crypto.spec.SecretKeySpec;
import org.blindrelay.format.Nonces;
import org.jspecify.annotations.Nullable;

/**
 * AES-256-GCM under one key and purpose. Each box counts its nonces up from a random 96-bit start,
 * so neither a crash nor a copied disk repeats one. Not thread-safe.
 */
public final class SecretBox {
  private final SecretKeySpec key;
  private final Gcm gcm = new Gcm();
  private byte @Nullable [] lastNonce;

  public SecretBox(ContentKey key, String purpose) {
    this.key = key.aesKey(purpose);
  }

  /** Returns the nonce and the ciphertext, which opens only in the same context. */
  public byte[] seal(byte[] plaintext, byte[] context, Random random) {
    if (lastNonce == null) {
      lastNonce = new byte[Gcm.NONCE_BYTES];
      random.nextBytes(lastNonce);
    }
    lastNonce = Nonces.next(lastNonce);
    byte[] sealed = gcm.encrypt(key, lastNonce, context, plaintext, Gcm.NONCE_BYTES);
    System.arraycopy(lastNonce, 0, sealed, 0, Gcm.NONCE_BYTES);
    return sealed;
  }

  /** Returns the plaintext, or null if the bytes were not sealed with this key and context. */
  public byte @Nullable [] open(byte[] sealed, byte[] context) {
    byte[] nonce = Arrays.copyOf(sealed, Gcm.NONCE_BYTES);
    return gcm.decrypt(key, nonce, context, sealed, Gcm.NONCE_BYTES);
  }
}
