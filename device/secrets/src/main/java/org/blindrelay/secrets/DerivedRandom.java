package org.blindrelay.secrets;

import java.util.Random;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.KDFCounterBytesGenerator;
import org.bouncycastle.crypto.macs.HMac;
import org.bouncycastle.crypto.params.KDFCounterParameters;

/** The bytes that follow from one secret: NIST SP 800-108 in counter mode, with HMAC-SHA256. */
final class DerivedRandom extends Random {
  private static final long serialVersionUID = 1;

  private final transient KDFCounterBytesGenerator stream =
      new KDFCounterBytesGenerator(new HMac(new SHA256Digest()));

  DerivedRandom(byte[] secret) {
    stream.init(new KDFCounterParameters(secret, new byte[0], Integer.SIZE));
  }

  @Override
  public void nextBytes(byte[] bytes) {
    stream.generateBytes(bytes, 0, bytes.length);
  }

  @Override
  protected int next(int bits) {
    throw new UnsupportedOperationException("it gives only bytes");
  }
}
