package org.blindrelay.secrets;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.blindrelay.format.FormatException;
import org.jspecify.annotations.Nullable;

/** The platform's AES-256-GCM, for callers that choose their own nonces. Not thread-safe. */
final class Gcm {
  static final int KEY_BYTES = 32;
  static final int NONCE_BYTES = 12;
  static final int TAG_BYTES = 16;

  private final Cipher cipher;

  Gcm() {
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static SecretKey key(byte[] bytes) {
    FormatException.check(bytes.length == KEY_BYTES, "a key must have 32 bytes");
    return new SecretKeySpec(bytes, "AES");
  }

  byte[] encrypt(SecretKey key, byte[] nonce, byte[] associatedData, byte[] plaintext) {
    return encrypt(key, nonce, associatedData, plaintext, 0);
  }

  /** The same, with room for so many bytes in front. */
  byte[] encrypt(SecretKey key, byte[] nonce, byte[] associatedData, byte[] plaintext, int room) {
    byte[] out = new byte[room + plaintext.length + TAG_BYTES];
    try {
      begin(Cipher.ENCRYPT_MODE, key, nonce, associatedData);
      cipher.doFinal(plaintext, 0, plaintext.length, out, room);
      return out;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns null unless the bytes are authentic. */
  byte @Nullable [] decrypt(SecretKey key, byte[] nonce, byte[] associatedData, byte[] ciphertext) {
    return decrypt(key, nonce, associatedData, ciphertext, 0);
  }

  /** The same, for the ciphertext that starts at an offset. */
  byte @Nullable [] decrypt(
      SecretKey key, byte[] nonce, byte[] associatedData, byte[] bytes, int from) {
    if (bytes.length - from < TAG_BYTES) {
      return null; // Providers differ in what they throw for this.
    }
    try {
      begin(Cipher.DECRYPT_MODE, key, nonce, associatedData);
      return cipher.doFinal(bytes, from, bytes.length - from);
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private void begin(int mode, SecretKey key, byte[] nonce, byte[] associatedData)
      throws GeneralSecurityException {
    cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
    cipher.updateAAD(associatedData);
  }
}
