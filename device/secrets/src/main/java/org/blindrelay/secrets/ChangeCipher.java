package org.blindrelay.secrets;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.LruMap;
import org.blindrelay.format.Nonces;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts changes, binding each to its context, document and dependencies. Only decrypting is
 * thread-safe.
 *
 * <p>Each context's nonces count up from a random start, so they cost a bundle no bytes. The count
 * is never stored: a crashed, restored or cloned device has nothing to resume, and starts afresh.
 */
public final class ChangeCipher {
  public static final int MAX_PLAINTEXT_BYTES = Change.MAX_CIPHERTEXT_BYTES - Gcm.TAG_BYTES;

  private static final int MAX_COUNTED_CONTEXTS = 4096;
  private static final ThreadLocal<Gcm> DECRYPTING = ThreadLocal.withInitial(Gcm::new);

  private final Gcm gcm = new Gcm();
  private final Random random;
  private final Map<Hash, byte[]> lastNonces = new LruMap<>(MAX_COUNTED_CONTEXTS);
  private final LongAdder decryptions = new LongAdder();

  /** Outside simulations, {@code random} must be a {@code SecureRandom}. */
  public ChangeCipher(Random random) {
    this.random = random;
  }

  public Change encrypt(
      DocumentKey key,
      ChangeContext context,
      Topic document,
      List<Hash> dependencies,
      byte[] plaintext) {
    byte[] nonce = nextNonce(context);
    byte[] associatedData = Change.associatedData(context, document, dependencies);
    byte[] ciphertext = gcm.encrypt(key.secret, nonce, associatedData, plaintext);
    return new Change(context, document, dependencies, nonce, ciphertext);
  }

  /**
   * Gives the same change whenever all its arguments are the same. The nonce is a synthetic IV, as
   * in Rogaway and Shrimpton's SIV: a PRF of all that is encrypted or authenticated, under a key of
   * its own. So two different changes share a nonce no more often than random ones would.
   *
   * @param write keeps apart the equal changes of different writes
   */
  public Change encryptRepeatably(
      DocumentKey key,
      ChangeContext context,
      Topic document,
      List<Hash> dependencies,
      byte[] plaintext,
      String write) {
    byte[] associatedData = Change.associatedData(context, document, dependencies);
    byte[] all = new Encoder().string(write).bytes(associatedData).bytes(plaintext).toBytes();
    byte[] mac = Objects.requireNonNull(key.epochKey).mac("nonces " + document, all);
    byte[] nonce = Arrays.copyOf(mac, Change.NONCE_BYTES);
    // A Cipher refuses the nonce that it last used, which an earlier try may have been.
    byte[] ciphertext = new Gcm().encrypt(key.secret, nonce, associatedData, plaintext);
    return new Change(context, document, dependencies, nonce, ciphertext);
  }

  /** Returns the plaintext, or null if the change was not encrypted with this key. */
  public byte @Nullable [] decrypt(DocumentKey key, Change change) {
    decryptions.increment();
    byte[] associatedData =
        Change.associatedData(change.context(), change.document(), change.dependencies());
    return DECRYPTING
        .get()
        .decrypt(key.secret, change.nonce(), associatedData, change.ciphertext());
  }

  /** How many changes this cipher has been asked to decrypt. */
  public long decryptions() {
    return decryptions.sum();
  }

  private byte[] nextNonce(ChangeContext context) {
    byte[] nonce = lastNonces.get(context.digest());
    if (nonce == null) {
      nonce = new byte[Change.NONCE_BYTES];
      random.nextBytes(nonce);
    }
    nonce = Nonces.next(nonce);
    lastNonces.put(context.digest(), nonce);
    return nonce;
  }
}
