package org.blindrelay.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.blindrelay.fleet.bench.HistoryBench;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times a long document. */
@Command(
    name = "history",
    description = "Time loading, merging into and replaying a document of 100,000 changes.")
final class BenchHistoryCommand implements Runnable {
  @Option(
      names = "--trace",
      required = true,
      paramLabel = "FILE",
      description = "The text's edits, such as traces/automerge-paper.json.gz.")
  Path trace;

  @Mixin Report report;

  @Override
  public void run() {
    HistoryBench.Result result =
        HistoryBench.run(trace, HistoryBench.Settings.STANDARD, Output::note);
    report.print(result, List.of(line("fields", result.fields()), line("text", result.text())));
  }

  private static String line(String name, HistoryBench.Figures figures) {
    return String.format(
        Locale.ROOT,
        "%-6s  load %.2f ms, merge %.1f ms, apply %.0f ms, verify %.0f ms, snapshot %,d bytes",
        name,
        figures.loadMs(),
        figures.mergeMs(),
        figures.applyMs(),
        figures.verifyMs(),
        figures.snapshotBytes());
  }
}
