package org.blindrelay.secrets;

import javax.crypto.SecretKey;
import org.blindrelay.format.Topic;
import org.jspecify.annotations.Nullable;

/**
 * The key to one document's changes in one epoch. It opens nothing else, so it can be handed over
 * with the document's exported history.
 */
public final class DocumentKey {
  final SecretKey secret;

  /** Null in a key that was handed over, which only decrypts. */
  final @Nullable ContentKey epochKey;

  private DocumentKey(byte[] bytes, @Nullable ContentKey epochKey) {
    secret = Gcm.key(bytes);
    this.epochKey = epochKey;
  }

  public static DocumentKey of(ContentKey epochKey, Topic document) {
    return new DocumentKey(epochKey.derive("changes " + document), epochKey);
  }

  public static DocumentKey fromSecretBytes(byte[] bytes) {
    return new DocumentKey(bytes, null);
  }

  public byte[] exportSecretBytes() {
    return secret.getEncoded();
  }
}
