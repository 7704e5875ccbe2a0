package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.blindrelay.app.Caller;
import org.blindrelay.cli.port.Port;
import org.blindrelay.client.FleetDevice.Trait;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.transport.TlsDialer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the times in journal/device-statuses.md. It runs only by name. Each tablet leaves its
 * status by a real sync.
 */
class FleetStatusBenchmark {
  private static final int TABLETS = Integer.getInteger("tablets", 2000);
  private static final String COMMAND = "unset BLINDRELAY_JAVA_OPTS; exec blindrelay --home admin ";

  private final SecureRandom random = new SecureRandom();

  @Test
  void listing(@TempDir Path dir) throws InterruptedException {
    try (Port port = new Port(dir)) {
      enrolAndSync(port);
      time(
          "library",
          () -> port.admin.organization().fleet().only(Set.of(Trait.KNOWN)).devices().size());
      port.admin.changeUnlock(Unlock.passphrase("correct horse battery staple".toCharArray()));
      port.admin.close();

      Shell shell = new Shell(dir);
      for (String options : List.of("--offline", "--only known")) {
        time(options, () -> (int) shell.ok(COMMAND + "device list " + options).lines().count() - 1);
      }
      Shell.Job app = shell.start(COMMAND + "app");
      try {
        app.awaitOutput("Open ");
        Caller api = new Caller(dir.resolve("admin/app"));
        time("api", () -> api.get("/v1/devices?only=known").getAsJsonArray("devices").size());
      } finally {
        app.process().destroy();
        app.await();
      }
    }
  }

  private void enrolAndSync(Port port) {
    List<ContentKey> seeds =
        IntStream.range(0, TABLETS).mapToObj(unused -> ContentKey.generate(random)).toList();
    List<String> invites =
        port.admin
            .organization()
            .enroll(
                IntStream.range(0, TABLETS)
                    .parallel()
                    .mapToObj(number -> tablet(number, seeds).enrolmentRequest())
                    .toList());
    Port.sync(port.admin);
    IntStream.range(0, TABLETS)
        .parallel()
        .forEach(
            number -> {
              Core tablet = tablet(number, seeds);
              tablet.join(invites.get(number));
              assertThat(new Syncer(tablet, new TlsDialer(null)).sync(Port.SYNC).problems())
                  .isEmpty();
            });
  }

  private Core tablet(int number, List<ContentKey> seeds) {
    return Core.request(new MemoryEngine(), random, 1000, "tablet-" + number, seeds.get(number));
  }

  private static void time(String what, IntSupplier listing) {
    for (int run = 0; run < 3; run++) {
      long start = System.nanoTime();
      int listed = listing.getAsInt();
      System.out.printf(
          "%s: %d of %d in %.2f s%n", what, listed, TABLETS + 1, (System.nanoTime() - start) / 1e9);
    }
  }
}
