package org.blindrelay.format;

import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/**
 * An Ed25519 public key, which is also the id of a device, a node or an organization. Libraries
 * disagree on which signatures are valid, so on every node and device the valid ones are those that
 * BouncyCastle accepts. A native library, which accepts only some of those, is asked first.
 */
public final class PublicKey extends FixedBytes<PublicKey> {
  public static final int BYTES = 32;
  public static final int SIGNATURE_BYTES = 64;

  /** Finding that out costs a third of a signature check, so whoever checks many keeps one key. */
  private volatile boolean hasFullOrder;

  private volatile Ed25519.@Nullable PublicPoint decoded;
  private volatile java.security.@Nullable PublicKey parsed;

  /**
   * Kept by {@link Notice#inboxOf}, since each ask and each push needs it. A race only repeats it.
   */
  @Nullable Hash inbox;

  PublicKey(byte[] bytes) {
    super(bytes, BYTES);
  }

  public static PublicKey fromBytes(byte[] bytes) {
    return new PublicKey(copy(bytes));
  }

  public static PublicKey fromHex(String hex) {
    return new PublicKey(unhex(hex));
  }

  /** Whether this key has full order and made that signature of the hash. */
  public boolean signed(Hash hash, byte[] signature) {
    return signed(hash, signature, ValidKeys.NONE);
  }

  boolean signed(Hash hash, byte[] signature, ValidKeys valid) {
    return validate(valid)
        && signature.length == SIGNATURE_BYTES
        && (isAcceptedNatively(hash, signature) || isAcceptedInJava(hash, signature));
  }

  private boolean isAcceptedNatively(Hash hash, byte[] signature) {
    if (!Primitives.hasProvider()) {
      return false;
    }
    java.security.PublicKey key = parsed;
    if (key == null) {
      key = Primitives.parse(bytes);
      parsed = key;
    }
    return Primitives.accepts(key, hash, signature);
  }

  /** The partial validation decodes the point, and leaves out only the test of its order. */
  private boolean isAcceptedInJava(Hash hash, byte[] signature) {
    Ed25519.PublicPoint point = decoded;
    if (point == null) {
      point = Ed25519.validatePublicKeyPartialExport(bytes, 0);
      decoded = point;
    }
    return point != null && Ed25519.verify(signature, 0, point, hash.bytes, 0, Hash.BYTES);
  }

  private boolean validate(ValidKeys valid) {
    if (!hasFullOrder) {
      if (!valid.contains(this)) {
        if (!SubgroupCheck.isOfFullOrder(bytes)) {
          return false;
        }
        valid.add(this);
      }
      hasFullOrder = true;
    }
    return true;
  }
}
