package org.blindrelay.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.blindrelay.fleet.bench.FetchBench;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times opening a long document through real servers. */
@Command(name = "fetch", description = "Time new devices opening one long document.")
final class BenchFetchCommand implements Callable<Integer> {
  @Option(
      names = "--changes",
      paramLabel = "N",
      converter = Converters.Positive.class,
      description = "The document's length. Default: ${DEFAULT-VALUE}.")
  int changes = 100_000;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException {
    FetchBench.Result result = FetchBench.run(changes, Output::note);
    Table table = new Table("", "MS", "CHANGES DECRYPTED", "BYTES RECEIVED");
    row(table, "fetch", result.fetch());
    row(table, "fetch with a tail", result.fetchWithTail());
    table.row(
        "load after a sync",
        result.load().ms(),
        result.load().changesDecrypted(),
        result.historyBytes());
    report.print(result, table.lines());
    return Exit.OK;
  }

  private static void row(Table table, String name, FetchBench.Fetch fetch) {
    table.row(name, fetch.medianMs(), fetch.changesReceived(), fetch.bytesReceived());
  }
}
