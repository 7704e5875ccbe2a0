package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The rules in deploy/alerts.yml. */
class AlertsTest {
  @Test
  void aNodeWithNoRecordOfABackupRaisesOne() throws IOException {
    assertThat(Files.readString(Path.of("../../deploy/alerts.yml")))
        .containsPattern("expr: blindrelay_backup_success_time_seconds == 0\\s+for: 2d");
  }
}
