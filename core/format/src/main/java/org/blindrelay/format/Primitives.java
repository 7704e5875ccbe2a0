package org.blindrelay.format;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Whose code signs in this process. Signing is deterministic, so the choice changes only its speed.
 * Checking a signature is no such choice, and is always {@link PublicKey}'s.
 */
public final class Primitives {
  private static final String ED25519 = "Ed25519";

  /** What precedes the seed in an Ed25519 key's PKCS #8 encoding, by RFC 8410. */
  private static final String KEY_PREFIX = "302e020100300506032b657004220420";

  private static volatile @Nullable Provider provider;

  private Primitives() {}

  /** Takes Ed25519 signing from this provider, in threads that have yet to sign. */
  public static void signWith(Provider faster) {
    provider = faster;
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static boolean hasSigning() {
    return provider != null;
  }

  static Signature signing(byte[] seed) {
    byte[] encoded = new Encoder().raw(FixedBytes.unhex(KEY_PREFIX)).raw(seed).toBytes();
    try {
      PrivateKey key =
          KeyFactory.getInstance(ED25519, provider)
              .generatePrivate(new PKCS8EncodedKeySpec(encoded));
      Signature signature = Signature.getInstance(ED25519, provider);
      signature.initSign(key);
      return signature;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
