package org.blindrelay.secrets;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.format.FormatException.check;

import java.nio.CharBuffer;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;

/** Locks keys under a passphrase, or under a key from the platform's keystore. */
public final class KeyLock {
  private static final int BY_KEY = 1;
  private static final int BY_PASSPHRASE = 2;
  private static final int SALT_BYTES = 16;
  private static final int MEMORY_KIB = 32 * 1024;
  private static final int PASSES = 2;
  private static final int MAX_MEMORY_KIB = 256 * 1024;
  private static final int MAX_PASSES = 16;

  private final int method;
  private final byte[] secret;

  private KeyLock(int method, byte[] secret) {
    this.method = method;
    this.secret = secret;
  }

  /** The same text opens the lock however a keyboard composes its accents. */
  public static KeyLock ofPassphrase(char[] passphrase) {
    if (passphrase.length == 0) {
      throw new BlindrelayException("The passphrase is empty. Choose one of several words.");
    }
    String text = Normalizer.normalize(CharBuffer.wrap(passphrase), Normalizer.Form.NFC);
    return new KeyLock(BY_PASSPHRASE, text.getBytes(UTF_8));
  }

  public static KeyLock ofKey(byte[] key) {
    return new KeyLock(BY_KEY, ContentKey.fromSecret(key).exportSecret());
  }

  /** Throws if this is a passphrase that nothing should be locked with from now on. */
  public void requireHardToGuess() {
    String weakness = isPassphrase() ? Passphrases.weakness(new String(secret, UTF_8)) : null;
    if (weakness != null) {
      throw new BlindrelayException(
          "That passphrase is too easy to guess: "
              + weakness
              + ". Choose one of several words. Nothing was changed.");
    }
  }

  public boolean isPassphrase() {
    return method == BY_PASSPHRASE;
  }

  /** Returns the bytes to keep on disk. */
  public byte[] lock(List<ContentKey> keys, Random random) {
    Encoder out = new Encoder().u8(method);
    if (method == BY_PASSPHRASE) {
      byte[] salt = new byte[SALT_BYTES];
      random.nextBytes(salt);
      out.varint(MEMORY_KIB).varint(PASSES).raw(salt);
    }
    byte[] header = out.toBytes();
    SecretBox box = box(new Decoder(header));
    return out.raw(box.seal(ContentKey.join(keys), header, random)).toBytes();
  }

  /** Returns the keys. Throws {@link FormatException} if the bytes are no lock at all. */
  public List<ContentKey> unlock(byte[] locked) {
    Decoder in = new Decoder(locked);
    SecretBox box = box(in);
    byte[] header = Arrays.copyOf(locked, in.position());
    byte[] keys = box.open(in.raw(in.remaining()), header);
    if (keys == null) {
      throw new BlindrelayException(
          "Wrong "
              + describe(method)
              + " for this device, or its key file is damaged. Nothing was changed. Try again.");
    }
    check(keys.length >= ContentKey.BYTES, "it holds no key");
    return ContentKey.split(keys);
  }

  private SecretBox box(Decoder header) {
    int used = header.u8();
    check(used == BY_KEY || used == BY_PASSPHRASE, "it is of an unknown kind");
    if (used != method) {
      throw new BlindrelayException(
          "This device is locked with a " + describe(used) + ", not a " + describe(method) + ".");
    }
    return new SecretBox(ContentKey.fromSecret(used == BY_KEY ? secret : stretch(header)), "lock");
  }

  private byte[] stretch(Decoder header) {
    int memory = header.varint(MAX_MEMORY_KIB);
    int passes = header.varint(MAX_PASSES);
    check(memory >= 8 && passes >= 1, "its cost settings are out of range");
    Argon2BytesGenerator argon2 = new Argon2BytesGenerator();
    argon2.init(
        new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
            .withMemoryAsKB(memory)
            .withIterations(passes)
            .withParallelism(1)
            .withSalt(header.raw(SALT_BYTES))
            .build());
    byte[] key = new byte[ContentKey.BYTES];
    argon2.generateBytes(secret, key);
    return key;
  }

  private static String describe(int method) {
    return method == BY_KEY ? "keystore key" : "passphrase";
  }
}
