package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpaceNameTest {
  @Test
  void aHandleFollowsASpaceThatGivesUpItsName(@TempDir Path dir) {
    DeviceOptions options = DeviceOptions.defaults().withoutFsync();
    Space doubted;
    try (Device admin =
        Internals.createOrganization(dir.resolve("a"), Unlock.key(new byte[32]), "Tide", options)) {
      Core core = admin.core();
      Core thief = new Office(1).enrol(core, "thief");
      admin.organization().promote("thief");
      Office.deliver(core, Office.items(core, core.organization().directory()), thief);
      Office.revoke(core, "thief");
      Hash forged = thief.createSpace("aurora");
      Office.deliver(thief, Office.items(thief, forged), core);
      doubted = admin.space("aurora");

      assertThat(admin.createSpace("aurora").name()).isEqualTo("aurora");

      assertThat(admin.space(doubted.name()).id()).isEqualTo(forged);
    }
    assertThat(doubted.name()).startsWith("aurora~");
  }
}
