package org.blindrelay.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;

/** The cases on which Ed25519 libraries disagree. */
class PublicKeyTest {
  private static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

  private final Signer signer = Signer.generate(new Random(3));
  private final Hash message = Domain.BUNDLE.begin().hash();
  private final byte[] signature = signer.sign(message);

  @Test
  void aSignatureMustHaveExactly64Bytes() {
    assertThat(signer.publicKey().signed(message, signature)).isTrue();
    assertThat(signer.publicKey().signed(message, Arrays.copyOf(signature, 65))).isFalse();
    assertThat(signer.publicKey().signed(message, Arrays.copyOf(signature, 63))).isFalse();
  }

  @Test
  void aKeyOfSmallOrderSignsNothing() {
    byte[] identity = new byte[32];
    identity[0] = 1;
    // R is the identity and S is zero, which satisfies the equation for every message.
    byte[] universal = Arrays.copyOf(identity, 64);
    assertThat(PublicKey.fromBytes(identity).signed(message, universal)).isFalse();
    assertThat(PublicKey.fromBytes(new byte[32]).signed(message, universal)).isFalse();
  }

  @Test
  void onlyAKeyOfFullOrderIsRememberedAsValid() {
    Set<PublicKey> keys = new HashSet<>();
    ValidKeys valid =
        new ValidKeys() {
          @Override
          public boolean contains(PublicKey key) {
            return keys.contains(key);
          }

          @Override
          public void add(PublicKey key) {
            assertThat(keys.add(key)).as("validated once").isTrue();
          }
        };
    byte[] key = signer.publicKey().toBytes();
    for (int run = 0; run < 2; run++) {
      Verifier verifier = new Verifier(valid);
      assertThat(verifier.signed(PublicKey.fromBytes(key), message, signature)).isTrue();
      assertThat(verifier.signed(PublicKey.fromBytes(key), Hash.ZERO, signature)).isFalse();
      assertThat(verifier.signed(plusPointOfOrderTwo(key), message, signature)).isFalse();
    }
    assertThat(keys).containsExactly(signer.publicKey());
  }

  /** Adding (0, -1) negates both coordinates. */
  private static PublicKey plusPointOfOrderTwo(byte[] key) {
    BigInteger prime = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    BigInteger point = new BigInteger(1, org.bouncycastle.util.Arrays.reverse(key));
    BigInteger y = prime.subtract(point.clearBit(255));
    byte[] sum = BigIntegers.asUnsignedByteArray(32, point.testBit(255) ? y : y.setBit(255));
    return PublicKey.fromBytes(org.bouncycastle.util.Arrays.reverse(sum));
  }

  @Test
  void addingTheGroupOrderDoesNotGiveASecondSignature() {
    byte[] bigEndian = org.bouncycastle.util.Arrays.reverse(Arrays.copyOfRange(signature, 32, 64));
    BigInteger larger = new BigInteger(1, bigEndian).add(GROUP_ORDER);
    byte[] malleated = signature.clone();
    for (int i = 0; i < 32; i++) {
      malleated[32 + i] = larger.shiftRight(8 * i).byteValue();
    }
    assertThat(signer.publicKey().signed(message, malleated)).isFalse();
  }
}
