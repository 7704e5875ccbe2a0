package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Unlock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs in a network namespace with only loopback, so that no multicast reaches a real network. */
class NearbyTest {
  private static final String ISOLATED = "unshare --net --map-root-user ";

  @Test
  void aTabletFindsItsShipmateAndSyncsWithIt(@TempDir Path dir) throws IOException {
    Shell shell = new Shell(dir);
    assumeTrue(shell.run(ISOLATED + "ip link set lo up").status() == 0, "no network namespaces");
    Unlock lock = Unlock.passphrase("correct horse battery staple".toCharArray());
    DeviceOptions options = DeviceOptions.defaults().withoutFsync();
    try (Device admin = Device.createOrganization(dir.resolve("admin"), lock, "o", options);
        Device tablet = Device.request(dir.resolve("tablet"), lock, "tablet", options)) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.createSpace("aurora").add("tablet", Role.WRITER);
      admin.space("aurora").document("survey").put("{}");
    }
    Files.writeString(
        dir.resolve("ship"),
        """
        ip link set lo up multicast on
        blindrelay --home admin peer serve --port 7000 --announce > serving &
        trap "kill $!" EXIT
        until grep -q Listening serving; do kill -0 $!; sleep 0.1; done
        for attempt in 1 2 3; do blindrelay --home tablet sync --nearby 127.0.0.1 && break; done
        """);
    assertThat(shell.ok(ISOLATED + "bash -eu ship"))
        .contains("127.0.0.1:7000, not with the cluster", "received 1 change");
  }
}
