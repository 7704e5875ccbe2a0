package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.blindrelay.fleet.bench.restart.RebuildBench;
import org.blindrelay.fleet.host.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench rebuild}. */
@Command(name = "rebuild", description = "Empty one server's store, and time its rebuilding.")
final class RebuildCommand implements Callable<Integer> {
  @Option(names = "--changes", required = true, paramLabel = "N", description = "The store's size.")
  long changes;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "Where to make the cluster. It is deleted afterwards.")
  Path dir;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException {
    RestartCommand.print(report, RebuildBench.run(changes, dir, new Progress(System.err)));
    return Exit.OK;
  }
}
