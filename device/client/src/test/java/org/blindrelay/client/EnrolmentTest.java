package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.blindrelay.client.names.Names;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.transport.ClusterMapJson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnrolmentTest {
  private static final Unlock KEY = Unlock.key(new byte[32]);
  private static final DeviceOptions OPTIONS = DeviceOptions.defaults().withoutFsync();

  @TempDir Path dir;
  private final Random random = new Random(1);

  @Test
  void anInviteCannotReplaceTheNodesOfTheClusterThatADeviceHas() {
    PublicKey operator = Signer.generate(random).publicKey();
    ClusterMap real = mapOf(operator);
    try (Device admin = Internals.createOrganization(dir.resolve("admin"), KEY, "o", OPTIONS);
        Device tablet = Device.request(dir.resolve("tablet"), KEY, "tablet", OPTIONS)) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.connect(ClusterMapJson.print(real));
      String honest = admin.enroll(tablet.enrolmentRequest());
      tablet.join(honest);

      admin.connect(ClusterMapJson.print(mapOf(operator).edit().build()));
      String forged = admin.enroll(tablet.enrolmentRequest());
      tablet.join(forged);
      assertThat(tablet.core().map()).isEqualTo(real);
      assertThat(OrganizationView.fingerprintOfInvite(forged))
          .isNotEqualTo(OrganizationView.fingerprintOfInvite(honest));
    }
  }

  @Test
  void aDeviceThatHoldsTheRecoveryKeySaysSoUntilItIsExported() {
    try (Device admin = Internals.createOrganization(dir, KEY, "o", OPTIONS)) {
      assertThat(admin.status().notices()).singleElement().asString().contains("recovery export");
      admin.organization().forgetRecoveryKey();
      assertThat(admin.status().notices()).isEmpty();
    }
  }

  @Test
  void noOrganizationIsMadeUnlessItsRecoveryKeyIsSafelyWritten() throws IOException {
    Path home = dir.resolve("admin");
    RecoveryCode code = RecoveryCode.generate();
    Path taken = Files.writeString(dir.resolve("taken.json"), "another's key");
    for (Path file : List.of(taken, home.resolve("key.json"), dir.resolve("no-stick/key.json"))) {
      assertThatThrownBy(() -> Device.createOrganization(home, KEY, "o", file, code, OPTIONS))
          .hasMessageContaining("recovery key");
    }
    assertThat(taken).hasContent("another's key");

    Path file = dir.resolve("key.json");
    try (Device admin = Device.createOrganization(home, KEY, "o", file, code, OPTIONS);
        Device safe =
            Device.recover(
                dir.resolve("safe"), KEY, Files.readString(file), code.unlock(), OPTIONS)) {
      assertThat(admin.organization().holdsRecoveryKey()).isFalse();
      assertThat(safe.organizationJson()).isEqualTo(admin.organizationJson());
    }
  }

  // plumb-4
  @Test
  void onlyItsCodeOpensARecoveryFile() throws IOException {
    Unlock passphrase = Unlock.passphrase("correct horse battery staple".toCharArray());
    for (Unlock own : List.of(KEY, passphrase)) {
      Path place = Files.createTempDirectory(dir, "");
      Path file = place.resolve("key.json");
      RecoveryCode code = RecoveryCode.generate();
      Device.createOrganization(place.resolve("admin"), own, "o", file, code, OPTIONS).close();
      String json = Files.readString(file);
      for (Unlock other : Arrays.asList(own, RecoveryCode.generate().unlock(), null)) {
        assertThatThrownBy(() -> Device.recover(place.resolve("safe"), own, json, other, OPTIONS))
            .hasMessageContaining("locked with the code");
      }
      String typed = code.text().toLowerCase(Locale.ROOT).replace('-', ' ').replace('0', 'o');
      Device.recover(place.resolve("safe"), own, json, RecoveryCode.parse(typed).unlock(), OPTIONS)
          .close();
    }
  }

  @Test
  void aNameCannotHoldACharacterThatNobodySees() {
    try (Device admin = Internals.createOrganization(dir.resolve("admin"), KEY, "o", OPTIONS)) {
      for (int unseen :
          new int[] {
            0xa0, 0xad, 0x34f, 0x115f, 0x200b, 0x200d, 0x2028, 0x202e, 0x2800, 0x3164, 0xfe0f,
            0xfeff, 0xe0041, 0xe0100
          }) {
        String name = "MV" + Character.toString(unseen) + "Aurora";
        String code = String.format("U+%04X", unseen);
        assertThatThrownBy(() -> admin.createSpace(name)).hasMessageContaining(code);
        assertThatThrownBy(() -> Device.request(dir.resolve("t"), KEY, name, OPTIONS))
            .hasMessageContaining(code);
        assertThat(Names.shown(name)).isEqualTo("MV<" + code + ">Aurora");
      }
      for (String name : List.of("MV Aurora", "Ærø", "極光", "हिन्दी", "🚢")) {
        assertThat(admin.createSpace(name).name()).isEqualTo(name);
      }
    }
  }

  private ClusterMap mapOf(PublicKey operator) {
    List<ClusterMap.Node> nodes = new ArrayList<>();
    for (int node = 0; node < ClusterMap.REPLICAS; node++) {
      PublicKey key = Signer.generate(random).publicKey();
      nodes.add(new ClusterMap.Node("sea.example:7", "a", key, Hash.ZERO));
    }
    return new ClusterMap(operator, nodes, List.of(new ClusterMap.Partition(1, List.of(0, 1, 2))));
  }
}
