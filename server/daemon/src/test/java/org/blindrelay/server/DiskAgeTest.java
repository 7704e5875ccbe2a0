package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskAgeTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({"1, false", "23, false", "25, true", "-1, true"})
  void aClockThatIsSetAfterTheStartDecidesWhetherTheDiskWasIdle(int hoursOff, boolean idle) {
    ClusterLayout.create(dir.resolve("c"), BackupsTest.HOSTS, LocalClusterTest.ORGANIZATION);
    NodeDirectory node = ClusterLayout.node(dir.resolve("c"), 0);
    Instant lastRun = Instant.now().minus(Duration.ofDays(2));
    Disk.write(node.lastRun(), lastRun.toString());
    DiskAge state = new DiskAge(node, node.trust(0, CharterFile.read(node.path())));
    assertThat(state.wasIdle()).isTrue();

    state.noteRun(lastRun.plus(Duration.ofHours(hoursOff)));

    assertThat(state.wasIdle()).isEqualTo(idle);
  }
}
