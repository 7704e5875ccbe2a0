package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.blindrelay.access.Role;
import org.blindrelay.app.App;
import org.blindrelay.app.Browser;
import org.blindrelay.app.Caller;
import org.blindrelay.cli.port.Port;
import org.blindrelay.client.Device;
import org.blindrelay.client.FleetDevice.Trait;
import org.blindrelay.client.Unlock;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Devices' statuses on real nodes, through the page, the local API and the command. */
@Tag("slow")
class FleetStatusTest {
  private static final String LIST = "blindrelay --home admin device list ";

  @Test
  void eachInterfaceShowsWhoHasNotHeardOfARevocation(@TempDir Path dir) {
    try (Port port = new Port(dir)) {
      Port.sync(port.admin);
      Device inPort = port.newcomer("aurora", Role.WRITER);
      Device atSea = port.newcomer("aurora", Role.WRITER);
      port.newcomer("aurora", Role.WRITER);
      port.newcomer("aurora", Role.WRITER);
      syncUntil(port, atSea, Trait.KNOWN, 2);
      port.admin.organization().revoke("aurora-4", false);
      syncUntil(port, inPort, Trait.LACKS_REVOCATION, 2);

      Path folder = dir.resolve("admin/app");
      try (App app = new App(port.admin, folder, new App.Options(null, true, List.of()));
          Browser browser = new Browser(dir)) {
        Caller api = new Caller(folder);
        assertThat(api.get("/v1/devices?only=known,lacks_revocation").toString())
            .contains("aurora-2", "\"revocations\":\"not_all\"", "\"gaps\":[]")
            .doesNotContain("aurora-1", "aurora-3");
        assertThat(api.get("/v1/devices?silent_since=2020-01-01T00:00:00Z").toString())
            .contains("aurora-3")
            .doesNotContain("aurora-2", "aurora-4");

        browser.driver.get(app.folder().openingPage().toUri().toString());
        browser.press("Devices");
        browser.awaitText("dialog", "5 devices, 1 unknown");
        browser.screenshot("fleet");
        browser.find("dialog select").sendKeys("Has not heard of a rev");
        browser.awaitText("dialog", "2 devices, 1 unknown");
        browser.awaitText("dialog .fleet-device", "Had not heard of a revocation");
      }

      port.admin.changeUnlock(Unlock.passphrase("correct horse battery staple".toCharArray()));
      port.admin.close();
      Shell shell = new Shell(dir);
      assertThat(shell.ok(LIST + "--only lacks-revocation"))
          .containsPattern("aurora-2 .*Z .* synced; lacks a revocation\naurora-3 .* unknown\n")
          .doesNotContain("aurora-1");
      shell.fails(1, LIST + "--only late", "'late' is not one of", "unsent_work");
      shell.fails(1, LIST + "--silent-since May", "14d");
    }
  }

  /** Nothing acks a status, so a list may overtake one. */
  private static void syncUntil(Port port, Device device, Trait trait, int count) {
    Browser.eventually(
        () -> {
          Port.sync(device);
          assertThat(port.admin.organization().fleet().only(Set.of(trait)).devices())
              .hasSize(count);
        });
  }
}
