package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.blindrelay.fleet.bench.restart.RestartBench;
import org.blindrelay.fleet.host.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench restart}. */
@Command(
    name = "restart",
    description = "Fill a store, kill its process in mid-write, and reopen it from a cold disk.")
final class RestartCommand implements Callable<Integer> {
  private static final Duration OUTAGE = Duration.ofSeconds(15);

  @Option(
      names = "--store",
      required = true,
      paramLabel = "server|device",
      description = "Whose store.")
  RestartBench.Kind store;

  @Option(names = "--changes", required = true, paramLabel = "N", description = "Its size.")
  long changes;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "Where to make it. It is deleted afterwards.")
  Path dir;

  @Option(
      names = "--bundle-limit",
      paramLabel = "N",
      converter = Converters.Positive.class,
      description = "The most changes under one signature. Default: a burst of edits.")
  int bundleLimit = Integer.MAX_VALUE;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException {
    RestartBench.Settings settings = new RestartBench.Settings(store, changes, bundleLimit, OUTAGE);
    print(report, RestartBench.run(settings, dir, new Progress(System.err)));
    return Exit.OK;
  }

  static void print(Report report, Record result) {
    Table table = new Table("FIGURE", "VALUE");
    Report.toTree(result)
        .asMap()
        .forEach((name, value) -> table.row(name, value.isJsonNull() ? "-" : value.getAsString()));
    report.print(result, table.lines());
  }
}
