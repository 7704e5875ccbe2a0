package org.blindrelay.secrets;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import org.blindrelay.format.Change;
import org.blindrelay.format.ChangeContext;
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
