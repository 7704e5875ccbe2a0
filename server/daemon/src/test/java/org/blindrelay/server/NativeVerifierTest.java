package org.blindrelay.server;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.bouncycastle.util.Arrays.concatenate;
import static org.bouncycastle.util.Arrays.reverse;

import java.math.BigInteger;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.Provider;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FixedBytes;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A node, which asks native code first, must accept just the signatures that a device does. */
class NativeVerifierTest {
  private static final BigInteger P = TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger L =
      TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final BigInteger D =
      divide(BigInteger.valueOf(-121665), BigInteger.valueOf(121666));
  private static final Point NEUTRAL = new Point(ZERO, ONE);
  private static final Point OF_ORDER_EIGHT =
      Point.decode(
          FixedBytes.unhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"));

  /** A node or a device may ask either of them first. */
  private static final List<Provider> libraries = new ArrayList<>();

  private final Random random = new Random(1);

  private record Point(BigInteger x, BigInteger y) {
    static Point decode(byte[] encoded) {
      BigInteger y = number(encoded).clearBit(255);
      BigInteger square = divide(y.pow(2).subtract(ONE), D.multiply(y.pow(2)).add(ONE));
      BigInteger x = square.modPow(P.shiftRight(3).add(ONE), P);
      if (!x.pow(2).mod(P).equals(square)) {
        x = x.multiply(TWO.modPow(P.shiftRight(2), P)).mod(P);
      }
      return new Point(x.testBit(0) == number(encoded).testBit(255) ? x : P.subtract(x), y);
    }

    Point plus(Point other) {
      BigInteger t = D.multiply(x).multiply(other.x).multiply(y).multiply(other.y);
      return new Point(
          divide(x.multiply(other.y).add(other.x.multiply(y)), ONE.add(t)),
          divide(y.multiply(other.y).add(x.multiply(other.x)), ONE.subtract(t)));
    }

    byte[] encode() {
      return bytes(x.testBit(0) ? y.setBit(255) : y);
    }
  }

  @BeforeAll
  static void loadAsANodeDoes() {
    libraries.add(BoringSsl.load());
    AwsLc.load().ifPresent(libraries::add);
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
  void bothLibrariesAreCompared() {
    assertThat(libraries).hasSize(2);
  }

  @Test
  void everyLibraryTakesAnHonestSignatureOnlyWithItsReducedS() throws Exception {
    Signer author = Signer.generate(random);
    byte[] key = author.publicKey().toBytes();
    byte[] honest = author.sign(Hash.ZERO);
    BigInteger s = number(Arrays.copyOfRange(honest, 32, 64));
    for (int multiple = 0; s.bitLength() <= 256; multiple++, s = s.add(L)) {
      byte[] signature = concatenate(Arrays.copyOf(honest, 32), bytes(s));
      assertThat(author.publicKey().signed(Hash.ZERO, signature)).isEqualTo(multiple == 0);
      for (Provider library : libraries) {
        assertThat(accepts(library, key, Hash.ZERO, signature)).isEqualTo(multiple == 0);
      }
    }
  }

  @Test
  void signaturesOnWhichLibrariesDisagreeGetADevicesVerdict() throws Exception {
    for (int i = 0; i < 25; i++) {
      Signer author = Signer.generate(random);
      Signer nonce = Signer.generate(random);
      List<Boolean> verdicts = new ArrayList<>();
      Point small = NEUTRAL;
      for (int multiple = 0; multiple < 8; multiple++, small = small.plus(OF_ORDER_EIGHT)) {
        Point mixed = Point.decode(nonce.publicKey().toBytes()).plus(small);
        verdicts.add(compare(author, mixed.encode(), secret(nonce)));
        verdicts.add(compare(author, small.encode(), ZERO));
      }
      assertThat(verdicts).containsOnly(true);
      // Two encodings of the neutral point that are not canonical.
      assertThat(compare(author, bytes(P.add(ONE)), ZERO)).isFalse();
      assertThat(compare(author, bytes(ONE.setBit(255)), ZERO)).isFalse();
    }
  }

  @Test
  void aKeyOfSmallOrderSignsNothing() {
    PublicKey key = PublicKey.fromBytes(NEUTRAL.encode());
    assertThat(key.signed(Hash.ZERO, concatenate(NEUTRAL.encode(), bytes(ZERO)))).isFalse();
  }

  /** Signs with a given R, compares the verdicts on that and on variants, and returns the first. */
  private boolean compare(Signer author, byte[] r, BigInteger nonce) throws Exception {
    Hash hash = new Encoder().varint(random.nextLong()).hash();
    byte[] key = author.publicKey().toBytes();
    BigInteger s =
        number(sha512(concatenate(r, key, hash.toBytes())))
            .multiply(secret(author))
            .add(nonce)
            .mod(L);
    byte[] plain = concatenate(r, bytes(s));
    byte[] flipped = plain.clone();
    flipped[random.nextInt(flipped.length)] ^= (byte) (1 << random.nextInt(8));
    for (byte[] signature : List.of(plain, flipped, concatenate(r, bytes(s.add(L))))) {
      boolean isValid = Ed25519.verify(signature, 0, key, 0, hash.toBytes(), 0, Hash.BYTES);
      assertThat(author.publicKey().signed(hash, signature)).isEqualTo(isValid);
      for (Provider library : libraries) {
        assertThat(isValid || !accepts(library, key, hash, signature)).isTrue();
      }
    }
    return author.publicKey().signed(hash, plain);
  }

  private static boolean accepts(Provider provider, byte[] key, Hash hash, byte[] signature)
      throws Exception {
    byte[] encoded = concatenate(FixedBytes.unhex("302a300506032b6570032100"), key);
    Signature checking = Signature.getInstance("Ed25519", provider);
    checking.initVerify(
        KeyFactory.getInstance("Ed25519", provider)
            .generatePublic(new X509EncodedKeySpec(encoded)));
    checking.update(hash.toBytes());
    return checking.verify(signature);
  }

  private static BigInteger secret(Signer signer) throws Exception {
    BigInteger half = number(Arrays.copyOf(sha512(signer.exportSeed()), 32));
    return half.shiftRight(3).shiftLeft(3).clearBit(255).setBit(254);
  }

  private static byte[] sha512(byte[] bytes) throws Exception {
    return MessageDigest.getInstance("SHA-512").digest(bytes);
  }

  private static BigInteger divide(BigInteger dividend, BigInteger divisor) {
    return dividend.multiply(divisor.modInverse(P)).mod(P);
  }

  private static BigInteger number(byte[] littleEndian) {
    return new BigInteger(1, reverse(littleEndian));
  }

  private static byte[] bytes(BigInteger number) {
    return reverse(BigIntegers.asUnsignedByteArray(32, number));
  }
}
