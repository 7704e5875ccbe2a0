package org.blindrelay.client.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.format.FormatLevel.NEWEST;
import static org.blindrelay.format.FormatLevel.V0_5;
import static org.blindrelay.format.FormatLevel.V0_6;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.util.List;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.FormatFeature;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.store.MemoryEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FormatLevelTest {
  @Test
  void aNewOrganizationIsAtTheNewestLevel() {
    assertThat(new Office(1).admin.level()).isEqualTo(NEWEST);
  }

  @ParameterizedTest
  @EnumSource
  void invitesAndTheRecoveryFileCarryTheFoundingLevel(FormatLevel level) {
    Office office = new Office(1, level);
    Core tablet = office.enrol(office.administrator("deputy"), "tablet");
    String kit = office.admin.with(parts -> parts.administration.exportRecoveryKey());
    Core recovered = Core.recover(new MemoryEngine(), office.fork(), 1, kit);

    assertThat(tablet.level()).isEqualTo(level);
    assertThat(recovered.level()).isEqualTo(level);
  }

  @ParameterizedTest
  @EnumSource
  void onlyAnAdministratorsStatusAsksForARaise(FormatLevel level) {
    Office office = new Office(1, level);
    Core tablet = office.enrol(office.admin, "tablet");

    assertThat(notices(office.admin))
        .filteredOn(notice -> notice.contains("'org level " + NEWEST + "'"))
        .hasSize(level == NEWEST ? 0 : 1);
    assertThat(notices(tablet)).isEmpty();
  }

  private static List<String> notices(Core device) {
    return device.with(parts -> new LevelRaiser(parts).notices());
  }

  @Test
  void anInvitesLevelCannotBeTakenOut() {
    Office office = new Office(1, V0_6);
    Core tablet = Core.request(new MemoryEngine(), office.fork(), 1, "tablet");
    JsonObject invite =
        JsonParser.parseString(office.admin.enroll(tablet.enrolmentRequest())).getAsJsonObject();
    invite.remove("level");
    invite.addProperty("format", "blindrelay invite 1");

    assertThatThrownBy(() -> tablet.join(invite.toString())).hasMessageContaining("was changed");
  }

  @Test
  void aFeatureAboveTheLevelIsRefusedWithTheCommandToRun() {
    assertThatThrownBy(() -> new Office(1, V0_5).admin.level().require(FormatFeature.LEVEL_RECORD))
        .hasMessageContainingAll("needs format level 0.6", "is at 0.5", "'org level 0.6'");
  }
}
