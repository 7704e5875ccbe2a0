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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs in a network namespace with only loopback, so that no multicast reaches a real network. */
class NearbyTest {
  private static final String ISOLATED = "unshare --net --map-root-user ";

  @TempDir Path dir;
  private Shell shell;

  @BeforeEach
  void enrol() {
    shell = new Shell(dir);
    assumeTrue(shell.run(ISOLATED + "ip link set lo up").status() == 0, "no network namespaces");
    Unlock lock = Unlock.passphrase("correct horse battery staple".toCharArray());
    DeviceOptions options = DeviceOptions.defaults().withoutFsync();
    try (Device admin = Device.createOrganization(dir.resolve("admin"), lock, "o", options);
        Device tablet = Device.request(dir.resolve("tablet"), lock, "tablet", options)) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.createSpace("aurora").add("tablet", Role.WRITER);
      admin.space("aurora").document("survey").put("{}");
    }
  }

  @Test
  void twoAppsWithNoClusterSeeEachOthersEdits() throws IOException {
    Files.writeString(
        dir.resolve("ship"),
        """
        ip link set lo up multicast on
        trap 'kill $(jobs -p)' EXIT
        api() { curl -sf -H @$1/app/header "$(<$1/app/url)/v1/spaces/aurora/documents/survey" "${@:2}"; }
        for home in admin tablet; do
          blindrelay --home $home app --nearby 127.0.0.1 > $home.out &
          until grep -qs open.html $home.out; do kill -0 $!; sleep 0.1; done
        done
        until api tablet > /dev/null; do sleep 0.2; done
        api tablet -X PUT -d '{"keel": "straight"}' > /dev/null
        until api admin | grep straight; do sleep 0.2; done
        """);
    assertThat(shell.ok(ISOLATED + "bash -eu ship")).contains("\"status\":\"on_device\"");
  }

  @Test
  void aTabletFindsItsShipmateAndSyncsWithIt() throws IOException {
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
