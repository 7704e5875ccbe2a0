package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.junit.jupiter.api.Test;

class BoringSslTest {
  @Test
  void aNodeSignsToTheSameBytesAsADevice() {
    BoringSsl.load();
    Signer signer = Signer.generate(new Random(1));
    for (int value = 0; value < 8; value++) {
      Hash hash = new Encoder().varint(value).hash();
      byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
      Ed25519.sign(signer.exportSeed(), 0, hash.toBytes(), 0, Hash.BYTES, signature, 0);

      assertThat(signer.sign(hash)).isEqualTo(signature);
    }
  }
}
