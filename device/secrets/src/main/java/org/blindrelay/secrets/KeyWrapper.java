package org.blindrelay.secrets;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.crypto.params.X25519PrivateKeyParameters;
import org.jspecify.annotations.Nullable;

/**
 * Wraps keys to a device with HPKE: base mode, X25519, HKDF-SHA256, AES-256-GCM. Not thread-safe.
 */
public final class KeyWrapper {
  private static final byte[] NO_DATA = {};

  private final HPKE hpke =
      new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);

  /** Returns a wrap that opens only in the same context, or null if the key is of small order. */
  public byte @Nullable [] wrap(
      List<ContentKey> keys, Hash encryptionKey, byte[] context, Random random) {
    AsymmetricCipherKeyPair ephemeral = keyPair(ContentKey.generate(random).exportSecret());
    HPKEContextWithEncapsulation sender;
    try {
      sender =
          hpke.setupBaseS(hpke.deserializePublicKey(encryptionKey.toBytes()), context, ephemeral);
    } catch (IllegalStateException e) {
      return null;
    }
    try {
      byte[] ciphertext = sender.seal(NO_DATA, ContentKey.join(keys));
      return new Encoder().raw(sender.getEncapsulation()).raw(ciphertext).toBytes();
    } catch (InvalidCipherTextException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the keys, or none if the wrap is not for this device and context. */
  public List<ContentKey> unwrap(byte[] wrap, DeviceSecrets device, byte[] context) {
    int split = hpke.getEncSize();
    if (wrap.length < split + ContentKey.BYTES) {
      return List.of();
    }
    try {
      return ContentKey.split(
          hpke.setupBaseR(Arrays.copyOf(wrap, split), device.decryptionKey(), context)
              .open(NO_DATA, Arrays.copyOfRange(wrap, split, wrap.length)));
    } catch (InvalidCipherTextException | IllegalStateException e) {
      return List.of();
    }
  }

  static AsymmetricCipherKeyPair keyPair(byte[] secret) {
    X25519PrivateKeyParameters key = new X25519PrivateKeyParameters(secret);
    return new AsymmetricCipherKeyPair(key.generatePublicKey(), key);
  }
}
