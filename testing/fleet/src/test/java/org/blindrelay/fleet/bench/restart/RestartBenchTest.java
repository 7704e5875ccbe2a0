package org.blindrelay.fleet.bench.restart;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.blindrelay.fleet.bench.restart.RestartBench.Kind;
import org.blindrelay.fleet.bench.restart.RestartBench.Result;
import org.blindrelay.fleet.bench.restart.RestartBench.Settings;
import org.blindrelay.fleet.host.Progress;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The benchmark itself throws on a wrong answer after the restart. */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class RestartBenchTest {
  @TempDir Path dir;

  private Result run(Kind store, long changes, int bundleLimit) throws IOException {
    Settings settings = new Settings(store, changes, bundleLimit, Duration.ZERO);
    return RestartBench.run(settings, dir, new Progress(System.err));
  }

  @Test
  void aKilledServerComesBackWithEveryAckedBundle() throws IOException {
    Result result = run(Kind.SERVER, 10_000, 1);
    assertThat(result.changes()).isEqualTo(10_000).isEqualTo(result.bundles());
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aKilledArchiveReadsAndSyncsAgain() throws IOException {
    Result result = run(Kind.DEVICE, 10_000, Integer.MAX_VALUE);
    assertThat(result.changes()).isEqualTo(10_000).isGreaterThan(result.bundles());
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void anImpossibleSizeIsRefusedAtOnce() {
    assertThatThrownBy(() -> run(Kind.SERVER, 5, 1)).hasMessageContaining("choose from");
  }
}
