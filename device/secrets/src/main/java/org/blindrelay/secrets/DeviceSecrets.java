package org.blindrelay.secrets;

import java.util.Random;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.params.X25519PublicKeyParameters;
import org.jspecify.annotations.Nullable;

/** A device's signing and encryption keys, both derived from one seed. */
public final class DeviceSecrets {
  private final ContentKey seed;
  private final Signer signer;

  /** Derived on first use, since most syncs never need it. */
  private @Nullable AsymmetricCipherKeyPair decryptionKey;

  public DeviceSecrets(ContentKey seed) {
    this.seed = seed;
    this.signer = new Signer(seed.derive("signing key"));
  }

  public ContentKey seed() {
    return seed;
  }

  public Signer signer() {
    return signer;
  }

  /** A key for what the app's page keeps in a browser. It tells nothing of the other keys. */
  public byte[] draftKey() {
    return seed.derive("draft key");
  }

  /**
   * Secret bytes that are the same whenever the inputs are, and otherwise unrelated. So the inputs
   * must hold all that is encrypted with them, and name all who may read it.
   */
  public Random randomFor(byte[] inputs) {
    return new DerivedRandom(seed.mac("derived random", inputs));
  }

  /** The public X25519 key. */
  public Hash encryptionKey() {
    return Hash.fromBytes(((X25519PublicKeyParameters) decryptionKey().getPublic()).getEncoded());
  }

  synchronized AsymmetricCipherKeyPair decryptionKey() {
    if (decryptionKey == null) {
      decryptionKey = KeyWrapper.keyPair(seed.derive("encryption key"));
    }
    return decryptionKey;
  }
}
