package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.blindrelay.fleet.bench.QueryBench;
import org.blindrelay.server.Disk;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times indexes and queries on one device. */
@Command(name = "query", description = "Time indexing, queries and searches on one device.")
final class BenchQueryCommand implements Callable<Integer> {
  @Option(
      names = "--documents",
      paramLabel = "N",
      converter = Converters.Positive.class,
      description = "The size of the space. Default: ${DEFAULT-VALUE}.")
  int documents = 100_000;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException {
    Path dir = Files.createTempDirectory("blindrelay-query");
    try {
      QueryBench.Result result = QueryBench.run(documents, dir, Output::note);
      report.print(result, describe(result));
    } finally {
      Disk.deleteTree(dir);
    }
    return Exit.OK;
  }

  private static List<String> describe(QueryBench.Result result) {
    Table table = new Table("MS", "MEDIAN", "P95", "MAX");
    result
        .queries()
        .forEach(each -> table.row(each.query(), each.medianMs(), each.p95Ms(), each.maxMs()));
    List<String> lines = new ArrayList<>(table.lines());
    lines.addAll(
        new Table("import, ms", result.importMs())
            .row("index, ms", result.indexMs())
            .row("list every name, ms", result.listMs())
            .row("reopen and query, ms", result.reopenAndQueryMs())
            .row("documents, MB", result.documentBytes() / 1_000_000)
            .row("indexes, MB", result.indexBytes() / 1_000_000)
            .lines());
    return lines;
  }
}
