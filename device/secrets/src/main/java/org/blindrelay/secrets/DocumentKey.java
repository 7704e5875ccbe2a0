package org.blindrelay.secrets;

import javax.crypto.SecretKey;
import org.blindrelay.format.Topic;

/**
 * The key to one document's changes in one epoch. It opens nothing else, so it can be handed over
 * with the document's exported history.
 */
public final class DocumentKey {
  final SecretKey secret;

  private DocumentKey(byte[] bytes) {
    secret = Gcm.key(bytes);
  }

  public static DocumentKey of(ContentKey epochKey, Topic document) {
    return new DocumentKey(epochKey.derive("changes " + document));
  }

  public static DocumentKey fromSecretBytes(byte[] bytes) {
    return new DocumentKey(bytes);
  }

  public byte[] exportSecretBytes() {
    return secret.getEncoded();
  }
}
