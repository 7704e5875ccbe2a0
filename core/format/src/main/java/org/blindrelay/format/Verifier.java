package org.blindrelay.format;

import java.util.Arrays;
import java.util.Map;

/** Checks signatures for one store, remembering which keys it has validated. Thread-safe. */
public final class Verifier {
  /** About 4 MB. A node meets some hundreds of new keys a second at the peak of a storm. */
  private static final int MAX_REMEMBERED_KEYS = 16_384;

  private final Map<PublicKey, PublicKey> keys = new LruMap<>(MAX_REMEMBERED_KEYS);
  private final ValidKeys valid;

  public Verifier() {
    this(ValidKeys.NONE);
  }

  /** Asks {@code valid} about each key that is new to it, and adds those that it validates. */
  public Verifier(ValidKeys valid) {
    this.valid = valid;
  }

  public boolean signed(PublicKey signer, Hash hash, byte[] signature) {
    return remembered(signer).signed(hash, signature, valid);
  }

  private synchronized PublicKey remembered(PublicKey signer) {
    return keys.computeIfAbsent(signer, key -> key);
  }

  /**
   * Parses an item of that space and checks its signature. Whether the author had the right to make
   * it is a separate question, which the space's access records answer.
   */
  public Verified verify(Hash space, byte[] encoded) {
    return verify(Item.parseStored(space, encoded));
  }

  /**
   * Throws {@link FormatException} if the item is not signed by its author. This costs nothing for
   * the very object that signing returned, nor for a notice or a tombstone, which have no author.
   */
  public Verified verify(Item item) {
    if (item instanceof Bundle bundle && !bundle.signedHere) {
      checkSignature(item, bundle.context().author());
    } else if (item instanceof Statement statement && !statement.signedHere) {
      checkSignature(item, statement.author());
    } else if (item instanceof AttachmentHeader header && !header.signedHere) {
      checkSignature(item, header.author());
    }
    return new Verified(item);
  }

  private void checkSignature(Item item, PublicKey author) {
    if (!signed(author, item.id(), signatureOf(item.encoded()))) {
      throw new FormatException("item " + item.id().brief() + " has a bad signature");
    }
  }

  static byte[] signatureOf(byte[] encoded) {
    return Arrays.copyOfRange(encoded, encoded.length - PublicKey.SIGNATURE_BYTES, encoded.length);
  }
}
