package org.blindrelay.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;

class SubgroupCheckTest {
  private static final BigInteger P = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));

  private static boolean compare(byte[] key) {
    boolean verdict = SubgroupCheck.isOfFullOrder(key);
    assertThat(verdict).isEqualTo(Ed25519.validatePublicKeyFull(key, 0));
    return verdict;
  }

  /** Half of all encodings are points, and those fall evenly into the subgroup's eight cosets. */
  @Test
  void randomBytesGetBouncyCastlesVerdict() {
    Random random = new Random(1);
    int valid = 0;
    for (int i = 0; i < 8000; i++) {
      byte[] key = new byte[PublicKey.BYTES];
      random.nextBytes(key);
      valid += compare(key) ? 1 : 0;
    }
    assertThat(valid).isBetween(400, 600);
  }

  /** Among them are the points of order 1, 2 and 4, and every encoding that is not canonical. */
  @Test
  void soDoTheLeastAndTheGreatestEncodings() {
    for (int i = 0; i < 19; i++) {
      BigInteger small = BigInteger.valueOf(i);
      for (BigInteger y : List.of(small, P.subtract(small), P.add(small))) {
        compare(encode(y));
        compare(encode(y.setBit(255)));
      }
    }
  }

  @Test
  void thePointsOfOrderEightAreRefused() {
    BigInteger y =
        new BigInteger("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16);
    for (BigInteger each : List.of(y, P.subtract(y))) {
      assertThat(compare(encode(each)) || compare(encode(each.setBit(255)))).isFalse();
    }
  }

  private static byte[] encode(BigInteger number) {
    return Arrays.reverse(BigIntegers.asUnsignedByteArray(PublicKey.BYTES, number));
  }
}
