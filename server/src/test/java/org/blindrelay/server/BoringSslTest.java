package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Signer;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.junit.jupiter.api.Test;

class BoringSslTest {
  @Test
  void aNodeHashesAndSignsToTheSameBytesAsADevice() throws Exception {
    BoringSsl.load();
    Random random = new Random(1);
    Signer signer = Signer.generate(random);
    for (int size : new int[] {0, 1, 55, 56, 64, 65, 70_000}) {
      byte[] value = new byte[size];
      random.nextBytes(value);
      Hash hash =
          CompletableFuture.supplyAsync(
                  new Encoder().raw(value)::hash, task -> new Thread(task).start())
              .join();
      byte[] digest = MessageDigest.getInstance("SHA-256", "SUN").digest(value);
      byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
      Ed25519.sign(signer.exportSeed(), 0, digest, 0, digest.length, signature, 0);

      assertThat(hash.toBytes()).isEqualTo(digest);
      assertThat(signer.sign(hash)).isEqualTo(signature);
    }
  }
}
