package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules in deploy/alerts.yml, and the unit that they watch. */
class AlertsTest {
  private static String deployed(String file) throws IOException {
    return Files.readString(Path.of("../../deploy", file));
  }

  @Test
  void aNodeWithNoRecordOfABackupRaisesOneThoughScrapesFail() throws IOException {
    String rule = "last_over_time(blindrelay_backup_success_time_seconds[1d]) == 0";
    assertThat(deployed("alerts.yml")).containsPattern(Pattern.quote(rule) + "\\s+for: 2d");
  }

  @Test
  void theRunbookGivesEachAlertItsSeverity() throws IOException {
    String runbook = Files.readString(Path.of("../../docs/operations/runbook.md"));
    assertThat(Stream.of(deployed("alerts.yml").split("- alert: ", -1)).skip(1))
        .isNotEmpty()
        .allSatisfy(
            rule -> {
              Matcher labelled = Pattern.compile("(?s)(\\w+)\n.*severity: (\\w+)").matcher(rule);
              assertThat(labelled.lookingAt()).as(rule).isTrue();
              assertThat(runbook)
                  .containsPattern("`" + labelled.group(1) + "`[^|]*\\| " + labelled.group(2));
            });
  }

  @Test
  void theUnitAllowsAllTheLinksThatTheAlertExpects() throws IOException {
    Matcher limit = Pattern.compile("LimitNOFILE=(\\d+)").matcher(deployed("blindrelay.service"));
    assertThat(limit.find()).isTrue();
    int links = new LinkBudget(() -> Long.parseLong(limit.group(1))).maxLinks();

    assertThat(links).isEqualTo(LinkBudget.MAX_LINKS);
    assertThat(deployed("alerts.yml")).contains("blindrelay_links_max < " + links + "\n");
  }
}
