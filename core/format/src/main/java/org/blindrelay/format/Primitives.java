package org.blindrelay.format;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Security;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Native Ed25519, for a process that has it. It changes only speed: signing is deterministic, and
 * {@link PublicKey} takes a provider's word only where its own verifier would say the same.
 */
public final class Primitives {
  private static final String ED25519 = "Ed25519";

  /** What precedes the seed in an Ed25519 key's PKCS #8 encoding, by RFC 8410. */
  private static final String KEY_PREFIX = "302e020100300506032b657004220420";

  /** The same for a public key, in X.509. */
  private static final String PUBLIC_KEY_PREFIX = "302a300506032b6570032100";

  private static final ThreadLocal<Signature> CHECKING =
      ThreadLocal.withInitial(Primitives::newSignature);

  private static volatile @Nullable Provider provider;

  private static volatile boolean signs;

  private Primitives() {}

  /**
   * Takes Ed25519 from this provider, unless the process has one. It must compare a signature's R,
   * as bytes, with the encoding of [S]B - [k]A, and refuse an S that is not reduced. BoringSSL and
   * AWS-LC do. See journal/native-verifier.md.
   */
  public static synchronized void use(Provider faster) {
    if (provider == null) {
      provider = faster;
    }
    signs = true;
  }

  /**
   * Has AWS-LC or BoringSSL check signatures, if the application has installed a provider of it
   * that has Ed25519. It does not sign, so that no thread keeps the key of a closed device.
   */
  public static synchronized void checkWithInstalledProvider() {
    for (String name : List.of("AmazonCorrettoCryptoProvider", "Conscrypt")) {
      Provider installed = provider == null ? Security.getProvider(name) : null;
      if (installed != null
          && installed.getService("Signature", ED25519) != null
          && installed.getService("KeyFactory", ED25519) != null) {
        provider = installed;
      }
    }
  }

  static boolean signs() {
    return signs;
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static boolean hasProvider() {
    return provider != null;
  }

  private static Signature newSignature() {
    try {
      return Signature.getInstance(ED25519, provider);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static java.security.PublicKey parse(byte[] key) {
    byte[] encoded = new Encoder().raw(FixedBytes.unhex(PUBLIC_KEY_PREFIX)).raw(key).toBytes();
    try {
      return KeyFactory.getInstance(ED25519, provider)
          .generatePublic(new X509EncodedKeySpec(encoded));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static boolean accepts(java.security.PublicKey key, Hash hash, byte[] signature) {
    Signature checking = CHECKING.get();
    try {
      checking.initVerify(key);
      checking.update(hash.bytes);
      return checking.verify(signature);
    } catch (GeneralSecurityException e) {
      CHECKING.remove(); // It may have kept the hash.
      return false;
    }
  }

  static Signature signing(byte[] seed) {
    byte[] encoded = new Encoder().raw(FixedBytes.unhex(KEY_PREFIX)).raw(seed).toBytes();
    try {
      PrivateKey key =
          KeyFactory.getInstance(ED25519, provider)
              .generatePrivate(new PKCS8EncodedKeySpec(encoded));
      Signature signature = newSignature();
      signature.initSign(key);
      return signature;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
