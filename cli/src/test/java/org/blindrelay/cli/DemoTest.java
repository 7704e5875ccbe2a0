package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
  private static final String DEMO =
      "BLINDRELAY_JAVA_OPTS=-Djava.io.tmpdir=$PWD/tmp exec blindrelay demo";

  @TempDir Path dir;

  @Test
  void showsOneMergedReportOnThreeTabletsAndCleansUp() throws IOException {
    Files.createDirectory(dir.resolve("tmp"));
    String story = new Shell(dir).ok(DEMO);
    assertThat(story)
        .contains(
            "kill -9",
            "ciphertext",
            "Rudder anode worn out",
            "sees 11.5 as signed, and 7.9 as an amendment");
    assertThat(story.lines().filter(line -> line.matches(" +defects +3"))).hasSize(3);
    assertNothingIsLeft(story);
  }

  @Test
  void cleansUpWhenInterrupted() throws IOException, InterruptedException {
    Files.createDirectory(dir.resolve("tmp"));
    Shell.Job demo = new Shell(dir).start(DEMO);
    try {
      demo.awaitOutput("At sea");
    } finally {
      demo.process().destroy();
    }
    Shell.Result result = demo.await();
    assertThat(result.err()).isEmpty();
    assertNothingIsLeft(result.out());
  }

  private void assertNothingIsLeft(String story) {
    List<Long> servers =
        Pattern.compile("pid (\\d+)")
            .matcher(story)
            .results()
            .map(pid -> Long.valueOf(pid.group(1)))
            .toList();
    assertThat(servers).hasSize(3).allMatch(pid -> ProcessHandle.of(pid).isEmpty());
    assertThat(dir.resolve("tmp")).isEmptyDirectory();
  }
}
