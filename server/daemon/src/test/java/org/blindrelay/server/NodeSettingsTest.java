package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.host.QuotaPolicy;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSettingsTest {
  @TempDir Path dir;

  private NodeSettings read(String text) {
    Disk.write(dir.resolve("node.json"), text);
    return new NodeDirectory(dir).settings();
  }

  @Test
  void aNewNodeScrubsWeeklyAndServesNoMetrics() {
    ScrubPolicy weekly =
        new ScrubPolicy(8 << 20, Duration.ofDays(7).toMillis(), Duration.ofDays(30).toMillis());
    assertThat(read(NodeSettings.initial("h:1")))
        .isEqualTo(
            new NodeSettings(
                "h:1",
                null,
                new QuotaPolicy(16L << 30, 16L << 30, NodeSettings.WALL_CLOCK),
                weekly,
                Long.MAX_VALUE));
  }

  @Test
  void aPaceOfZeroTurnsTheScrubOff() {
    assertThat(read("{\"listen\": \"h:1\", \"scrub_mib_per_second\": 0}").scrub()).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                                            | holds no JSON object
          {"listen": "h:1",}                            | is not valid JSON at line 1
          {}                                            | 'listen' is missing
          {"listen": 7400}                              | in 'listen', '7400' is not an address
          {"listen": "h:1", "monitor": true}            | in 'monitor', 'true' is not an address
          {"listen": "h:1", "moniter": "h:2"}           | no setting 'moniter'; choose from listen,
          {"listen": "h:1", "reclaim_after_days": -1}   | is -1; give a number from 0 to 100000
          {"listen": "h:1", "device_quota_bytes": "1G"} | 'device_quota_bytes' is "1G"; give a number
          """)
  void aMistakeIsNamedWithItsFile(String text, String message) {
    assertThatThrownBy(() -> read(text))
        .isInstanceOf(BlindrelayException.class)
        .hasMessageContainingAll("node.json", message);
  }
}
