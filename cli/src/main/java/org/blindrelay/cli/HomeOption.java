package org.blindrelay.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code --home} option, which every command inherits. */
final class HomeOption {
  @Option(
      names = "--home",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "The device's folder. Default: BLINDRELAY_HOME.")
  @Nullable String option;

  Path dir() {
    String dir = option != null ? option : System.getenv("BLINDRELAY_HOME");
    if (dir == null || dir.isEmpty()) {
      throw new Exit.UsageException(
          "which device? Name its folder with --home DIR, or set BLINDRELAY_HOME.");
    }
    return Path.of(dir);
  }
}
