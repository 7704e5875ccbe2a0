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
                Long.MAX_VALUE,
                null,
                3600));
  }

  @Test
  void aPaceOfZeroTurnsTheScrubOff() {
    assertThat(read("{\"listen\": \"h:1\", \"scrub_mib_per_second\": 0}").scrub()).isNull();
  }

  private static String withBuckets(String firstEndpoint, String more) {
    String bucket =
        """
        {"endpoint": "%s", "region": "r", "bucket": "b", "access_key": "a", "secret_key": "hush"}""";
    return "{\"listen\": \"h:1\", \"cold\": {\"buckets\": [%s, %s]%s}}"
        .formatted(bucket.formatted(firstEndpoint), bucket.formatted("https://two.example"), more);
  }

  @Test
  void aColdTierWaitsAMonthAndNeverShowsItsKeys() {
    NodeSettings settings = read(withBuckets("https://One.example/", ""));

    assertThat(settings.cold().policy().afterMillis()).isEqualTo(Duration.ofDays(30).toMillis());
    assertThat(settings.toString()).contains("https://one.example/b").doesNotContain("hush");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          https://TWO.example/       | ``                  | both buckets are at
          one.example                | ``                  | must be https://HOST[:PORT]
          https://a:hush@one.example | ``                  | must be https://HOST[:PORT]
          https://one.example/bucket | ``                  | must be https://HOST[:PORT]
          https://one.example        | `,"after_days": -1` | 'after_days' is -1
          https://one.example        | `,"after": 1`       | no setting 'after'
          """)
  void aMistakeInTheColdTierIsNamed(String endpoint, String more, String message) {
    assertThatThrownBy(() -> read(withBuckets(endpoint, more)))
        .hasMessageContainingAll("node.json", message)
        .hasMessageNotContaining("hush");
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
          {"listen": "h:1", "cold": {"buckets": [{}]}}  | lists exactly two
          {"listen": "h:1", "reclaim_after_days": -1}   | is -1; give a number from 0 to 100000
          {"listen": "h:1", "device_quota_bytes": "1G"} | 'device_quota_bytes' is "1G"; give a number
          """)
  void aMistakeIsNamedWithItsFile(String text, String message) {
    assertThatThrownBy(() -> read(text))
        .isInstanceOf(BlindrelayException.class)
        .hasMessageContainingAll("node.json", message);
  }
}
