package org.blindrelay.secrets;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.InvalidKeyException;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Topic;

/** A 256-bit secret, such as an epoch's key. It is only ever used through keys derived from it. */
public final class ContentKey {
  public static final int BYTES = 32;

  private static final ThreadLocal<Mac> HMAC = ThreadLocal.withInitial(ContentKey::newHmac);

  private final byte[] secret;

  private ContentKey(byte[] secret) {
    FormatException.check(secret.length == BYTES, "a key must have 32 bytes");
    this.secret = secret;
  }

  /** Makes a key. Outside simulations, {@code random} must be a {@code SecureRandom}. */
  public static ContentKey generate(Random random) {
    byte[] secret = new byte[BYTES];
    random.nextBytes(secret);
    return new ContentKey(secret);
  }

  public static ContentKey fromSecret(byte[] secret) {
    return new ContentKey(secret.clone());
  }

  /** Returns the secret, for wrapping it or storing it under another key. */
  public byte[] exportSecret() {
    return secret.clone();
  }

  /** Several secrets end to end, for wrapping or sealing together. */
  public static byte[] join(List<ContentKey> keys) {
    Encoder out = new Encoder();
    keys.forEach(key -> out.raw(key.secret));
    return out.toBytes();
  }

  /** The whole keys in what {@link #join} made. */
  public static List<ContentKey> split(byte[] joined) {
    List<ContentKey> keys = new ArrayList<>();
    for (Decoder in = new Decoder(joined); in.remaining() >= BYTES; ) {
      keys.add(new ContentKey(in.raw(BYTES)));
    }
    return keys;
  }

  /** A public value that only this key has. */
  public Hash commitment() {
    return Domain.KEY_COMMITMENT.begin().raw(derive("commitment")).hash();
  }

  /** A key for one purpose, which tells nothing of this one. */
  public ContentKey subkey(String purpose) {
    return new ContentKey(derive("subkey " + purpose));
  }

  /** A keyed hash of a name, which tells nothing of the name to anyone without this key. */
  public Topic blind(String name) {
    return Topic.fromBytes(Arrays.copyOf(derive("name " + name), Topic.BYTES));
  }

  /** The AES-256 key for one purpose. Deriving takes about a microsecond, so keep the result. */
  SecretKeySpec aesKey(String purpose) {
    return new SecretKeySpec(derive("aes " + purpose), "AES");
  }

  /** HKDF-Expand with SHA-256, whose first block is one HMAC. The platform's is in hardware. */
  byte[] derive(String label) {
    Mac hmac = hmac();
    hmac.update(label.getBytes(UTF_8));
    return hmac.doFinal(new byte[] {1});
  }

  /** HMAC-SHA256 of a message, under the key for one purpose. */
  byte[] mac(String purpose, byte[] message) {
    return new ContentKey(derive("mac " + purpose)).hmac().doFinal(message);
  }

  private Mac hmac() {
    Mac hmac = HMAC.get();
    try {
      hmac.init(new SecretKeySpec(secret, hmac.getAlgorithm()));
    } catch (InvalidKeyException e) {
      throw new IllegalStateException(e);
    }
    return hmac;
  }

  private static Mac newHmac() {
    try {
      return Mac.getInstance("HmacSHA256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
