package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.blindrelay.fleet.FleetRun;
import org.blindrelay.fleet.report.FleetReport;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Drives the fleet simulator. */
@Command(name = "fleet", description = "Put a cluster under a simulated fleet's reconnect storm.")
final class FleetCommand {
  @Command(description = "Run a workload on this machine. Exits with 1 if any check fails.")
  int run(
      @Parameters(paramLabel = "WORKLOAD", description = "Such as workloads/smoke.json.")
          Path workload,
      @Option(names = "--out", paramLabel = "FILE", description = "Write the JSON report here.")
          @Nullable Path out,
      @Option(names = "--seed", paramLabel = "N", description = "Replace the workload's seed.")
          @Nullable Long seed,
      @Option(names = "--no-faults", description = "Leave out the workload's faults.")
          boolean noFaults,
      @Option(
              names = "--work-dir",
              paramLabel = "D",
              description = "Keep stores and logs here. Default: a temporary folder.")
          @Nullable Path dir,
      @Mixin Report report)
      throws IOException {
    if (out != null) {
      requireWritable(out);
    }
    FleetReport result =
        FleetRun.run(
            workload,
            new FleetRun.Options(seed, noFaults, dir),
            new PrintStream(System.err, true, UTF_8));
    report.print(result.json(), result.summary());
    if (out != null) {
      Files.writeString(out, result.toJson().stripTrailing() + "\n");
    }
    return result.violations() == 0 ? Exit.OK : Exit.FAILED;
  }

  /** Better to learn this before a long run than after it. */
  static void requireWritable(Path file) {
    Path folder = file.toAbsolutePath().resolveSibling(".");
    if (Files.isDirectory(file) || !Files.isWritable(Files.exists(file) ? file : folder)) {
      throw new BlindrelayException("cannot write " + file + ". Name a file in a writable folder.");
    }
  }
}
