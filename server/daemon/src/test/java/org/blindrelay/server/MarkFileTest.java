package org.blindrelay.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.condition.OS.LINUX;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.ReceiptDigests;
import org.blindrelay.replica.notary.FsyncWatermark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(LINUX)
class MarkFileTest {
  @Test
  void theNextProcessFindsTheLastFsyncAndTheLongestLease(@TempDir Path dir) throws IOException {
    NodeDirectory node = new NodeDirectory(dir);
    Files.createFile(node.lock());
    PublicKey key = Signer.generate(new SecureRandom()).publicKey();
    long start = Alarms.nowMillis();
    try (MarkFile first = requireNonNull(MarkFile.open(node, key))) {
      assertThat(first.leaseMillisLeft()).isZero();
      first.set(new FsyncWatermark.Fsync(7, 3));
      first.leased(ReceiptDigests.LEASE_CAP_MILLIS);
      first.leased(1);
    }

    try (MarkFile next = requireNonNull(MarkFile.open(node, key))) {
      assertThat(next.get()).isEqualTo(new FsyncWatermark.Fsync(7, 3));
      assertThat(next.leaseMillisLeft())
          .isBetween(
              ReceiptDigests.LEASE_CAP_MILLIS - (Alarms.nowMillis() - start),
              (long) ReceiptDigests.LEASE_CAP_MILLIS);
    } finally {
      Files.delete(MarkFile.path(node, key));
    }
  }
}
