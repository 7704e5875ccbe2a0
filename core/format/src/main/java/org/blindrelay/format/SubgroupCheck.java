package org.blindrelay.format;

import java.util.Arrays;
import org.bouncycastle.math.ec.rfc7748.X25519Field;

/**
 * Decides what BouncyCastle's full validation of an Ed25519 key does, with three exponentiations in
 * place of a multiplication by the group's order. It handles only public values.
 *
 * <p>The curve's group is cyclic, of order 8L, so a point has order L if it is a multiple of 8 and
 * not zero. In Montgomery form, a multiple of 2 is the image of a point on the 2-isogenous curve.
 * There a Tate pairing of order 4 tells the multiples of 8 from the rest. The derivation is in
 * journal/subgroup-check.md.
 */
final class SubgroupCheck {
  /** The Montgomery curve is v^2 = u^3 + A u^2 + u. */
  private static final int A = 486_662;

  /**
   * On Y^2 = X (X - A - 2)(X - A + 2), the slope of the tangent at the point of order 4 whose
   * pairing is 1 on the isogeny's kernel. It is a root of A + 2, less 2.
   */
  private static final int[] SLOPE =
      decode(FixedBytes.unhex("1344889cef48a2e963934a28c7115a63efa6f4d77aa71fc2afc2a9f997f4e46b"));

  private SubgroupCheck() {}

  /** Whether the bytes are the canonical encoding of a point of order L. */
  static boolean isOfFullOrder(byte[] key) {
    int[] edwardsY = decode(key);
    if (!isCanonical(key, edwardsY)) {
      return false;
    }
    // The point is on the curve, and a multiple of 2, if both factors of v^2 are squares.
    int[] rootOfU = X25519Field.create();
    if (!X25519Field.sqrtRatioVar(sum(of(1), edwardsY), difference(of(1), edwardsY), rootOfU)) {
      return false;
    }
    int[] u = product(rootOfU, rootOfU);
    int[] otherRoot = X25519Field.create();
    if (!X25519Field.sqrtRatioVar(sum(product(u, sum(u, of(A))), of(1)), of(1), otherRoot)) {
      return false;
    }
    int[] x = sum(product(of(2), sum(u, otherRoot)), of(A));
    int[] y = product(of(2), product(x, rootOfU));
    int[] vertical = difference(x, of(A + 2));
    int[] tangent = difference(y, product(SLOPE, vertical));
    // Miller's function is tangent^2 / vertical. This differs from it by a fourth power.
    int[] both = product(tangent, vertical);
    return isFourthPower(product(product(both, both), vertical));
  }

  /** The top bit is the sign of x, on which the order does not depend. */
  private static boolean isCanonical(byte[] key, int[] y) {
    int[] reduced = y.clone();
    X25519Field.normalize(reduced);
    byte[] again = new byte[PublicKey.BYTES];
    X25519Field.encode(reduced, again, 0);
    again[PublicKey.BYTES - 1] |= (byte) (key[PublicKey.BYTES - 1] & 0x80);
    return Arrays.equals(key, again);
  }

  /** Zero is none. The exponent (p - 1) / 4 is 250 ones in binary, and then 011. */
  private static boolean isFourthPower(int[] t) {
    int[] power = product(squared(toOnes(t, 250), 3), toOnes(t, 2));
    X25519Field.normalize(power);
    return X25519Field.isOneVar(power);
  }

  /** Raises to the power 2^count - 1. */
  private static int[] toOnes(int[] t, int count) {
    if (count == 1) {
      return t;
    }
    int[] half = toOnes(t, count / 2);
    int[] even = product(squared(half, count / 2), half);
    return count % 2 == 0 ? even : product(squared(even, 1), t);
  }

  private static int[] decode(byte[] bytes) {
    int[] element = X25519Field.create();
    X25519Field.decode255(bytes, element);
    return element;
  }

  private static int[] of(int small) {
    int[] element = X25519Field.create();
    element[0] = small;
    return element;
  }

  private static int[] sum(int[] a, int[] b) {
    int[] sum = X25519Field.create();
    X25519Field.add(a, b, sum);
    X25519Field.carry(sum);
    return sum;
  }

  private static int[] difference(int[] a, int[] b) {
    int[] difference = X25519Field.create();
    X25519Field.sub(a, b, difference);
    X25519Field.carry(difference);
    return difference;
  }

  private static int[] product(int[] a, int[] b) {
    int[] product = X25519Field.create();
    X25519Field.mul(a, b, product);
    return product;
  }

  private static int[] squared(int[] a, int times) {
    int[] power = X25519Field.create();
    X25519Field.sqr(a, times, power);
    return power;
  }
}
