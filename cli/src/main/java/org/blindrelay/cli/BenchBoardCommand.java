package org.blindrelay.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.blindrelay.fleet.bench.BoardBench;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures a space that the whole fleet reads. */
@Command(
    name = "board",
    description = "Have every tablet read one notice board, on twelve servers. Prints JSON.")
final class BenchBoardCommand implements Callable<Integer> {
  @Option(
      names = "--tablets",
      paramLabel = "N",
      defaultValue = "2400",
      converter = Converters.Positive.class,
      description = "How many read it. Default: ${DEFAULT-VALUE}.")
  int tablets;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException {
    BoardBench.Result result = BoardBench.run(tablets, Output::note);
    report.print(result, Report.toJson(result));
    return Exit.OK;
  }
}
