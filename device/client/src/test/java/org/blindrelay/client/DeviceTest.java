package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.tooling.Internals;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withLockWait(Duration.ZERO);

  @TempDir Path dir;

  @Test
  void nothingOnDiskIsReadableWithoutTheKey() throws IOException {
    byte[] seed;
    try (Device device = Internals.createOrganization(dir, KEY, "org-marker", OPTIONS)) {
      device.createSpace("space-marker").document("doc-marker").put("{\"a-marker\":\"b-marker\"}");
      seed = device.core().identity().secrets().seed().exportSecret();
    }
    try (Stream<Path> files = Files.list(dir)) {
      for (Path file : files.toList()) {
        assertThat(Files.readString(file, ISO_8859_1))
            .doesNotContain("marker", new String(seed, ISO_8859_1));
      }
    }
    try (Device device = Device.open(dir, KEY, OPTIONS)) {
      assertThat(device.space("space-marker").document("doc-marker").json()).contains("b-marker");
    }
  }

  @Test
  void aChangedPassphraseReplacesTheOldOne() {
    Unlock words = Unlock.passphrase("correct horse".toCharArray());
    try (Device device = Device.request(dir, KEY, "tablet", OPTIONS)) {
      device.changeUnlock(words);
    }
    assertThatThrownBy(() -> Device.open(dir, KEY, OPTIONS)).hasMessageContaining("passphrase");
    try (Device device = Device.open(dir, words, OPTIONS)) {
      assertThat(device.name()).isEqualTo("tablet");
    }
  }

  @Test
  void aDirectoryHasOneUserAtATime() {
    Device first = Internals.createOrganization(dir, KEY, "Tidewater", OPTIONS);
    assertThatThrownBy(() -> Device.open(dir, KEY, OPTIONS)).hasMessageContaining("in use");
    first.close();
    try (Device second = Device.open(dir, KEY, OPTIONS)) {
      first.close();
      assertThatThrownBy(first::spaces).hasMessageContaining("closed");
      assertThatThrownBy(() -> Device.open(dir, KEY, OPTIONS)).hasMessageContaining("in use");
      assertThat(second.spaces()).isEmpty();
    }
  }

  @Test
  void anExistingDeviceIsNeverOverwritten() throws IOException {
    String request;
    try (Device device = Device.request(dir, KEY, "tablet", OPTIONS)) {
      request = device.enrolmentRequest();
    }
    assertThatThrownBy(() -> Internals.createOrganization(dir, KEY, "x", OPTIONS))
        .hasMessageContaining("already holds");
    try (Device again = Device.request(dir, KEY, "tablet", OPTIONS)) {
      assertThat(again.enrolmentRequest()).isEqualTo(request);
      assertThatThrownBy(again::spaces).hasMessageContaining("has not joined");
    }
    Files.writeString(dir.resolve("key"), "junk");
    assertThatThrownBy(() -> Device.open(dir, KEY, OPTIONS)).hasMessageContaining("damaged");
    Files.delete(dir.resolve("key"));
    assertThatThrownBy(() -> Device.request(dir, KEY, "tablet", OPTIONS))
        .hasMessageContaining("lost its key file");
  }

  @Test
  void aDeviceThatServesPeersOnDemandCanBeUsedBetweenTheirVisits() {
    Path office = dir.resolve("office");
    DeviceOptions patient = DeviceOptions.defaults();
    try (Device admin = Internals.createOrganization(office, KEY, "Tidewater", patient);
        Device tablet = Device.request(dir.resolve("tablet"), KEY, "tablet", patient)) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.createSpace("aurora").add("tablet", Role.WRITER);
      InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      try (PeerServer server = admin.closeAndServePeers(anyPort)) {
        for (String report : List.of("{\"round\":1}", "{\"round\":2}")) {
          try (Device meanwhile = Device.open(office, KEY, patient)) {
            meanwhile.space("aurora").document("report").put(report);
          }
          tablet.syncWithPeer("127.0.0.1:" + server.port(), SyncOptions.defaults());
          assertThat(tablet.space("aurora").document("report").read().toString()).isEqualTo(report);
        }
      }
    }
  }
}
