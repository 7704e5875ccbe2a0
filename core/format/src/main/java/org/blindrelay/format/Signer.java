package org.blindrelay.format;

import java.security.Signature;
import java.security.SignatureException;
import java.util.Random;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** An Ed25519 private key. It signs only hashes, each of which starts from a {@link Domain}. */
public final class Signer {
  public static final int SEED_BYTES = 32;

  private final byte[] seed;
  private final PublicKey publicKey;

  @SuppressWarnings("ThreadLocalUsage") // It holds this key, and only nodes, with one, fill it.
  private final ThreadLocal<Signature> provided;

  public Signer(byte[] seed) {
    FormatException.check(seed.length == SEED_BYTES, "a signing key must have 32 bytes");
    this.seed = seed.clone();
    provided = ThreadLocal.withInitial(() -> Primitives.signing(this.seed));
    byte[] key = new byte[PublicKey.BYTES];
    Ed25519.generatePublicKey(seed, 0, key, 0);
    publicKey = new PublicKey(key);
  }

  /** Makes a key. Outside simulations, {@code random} must be a {@code SecureRandom}. */
  public static Signer generate(Random random) {
    byte[] seed = new byte[SEED_BYTES];
    random.nextBytes(seed);
    return new Signer(seed);
  }

  public PublicKey publicKey() {
    return publicKey;
  }

  public byte[] sign(Hash hash) {
    if (Primitives.signs()) {
      try {
        Signature signing = provided.get();
        signing.update(hash.bytes);
        return signing.sign();
      } catch (SignatureException e) {
        throw new IllegalStateException(e);
      }
    }
    byte[] signature = new byte[PublicKey.SIGNATURE_BYTES];
    Ed25519.sign(seed, 0, publicKey.bytes, 0, hash.bytes, 0, Hash.BYTES, signature, 0);
    return signature;
  }

  /** Returns the secret, for storing it. */
  public byte[] exportSeed() {
    return seed.clone();
  }
}
