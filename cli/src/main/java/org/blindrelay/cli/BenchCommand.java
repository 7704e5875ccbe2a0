package org.blindrelay.cli;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;
import org.blindrelay.fleet.bench.RelayBench;
import org.blindrelay.fleet.bench.RelayFigures;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The benchmarks. */
@Command(
    name = "bench",
    description = "Measure one job, checking every value.",
    subcommands = {
      BenchHistoryCommand.class,
      BenchMembersCommand.class,
      BenchBoardCommand.class,
      BenchFetchCommand.class,
      BenchQueryCommand.class,
      RestartCommand.class,
      PowerCutCommand.class,
      RebuildCommand.class
    })
final class BenchCommand {
  @Command(
      description = {
        "One device uploads 2,000 field edits to three servers, and another downloads them.",
        "The servers share two cores. Each figure is the median of three means of five devices."
      })
  void relay(
      @Option(
              names = "--warm-up",
              paramLabel = "N",
              converter = Converters.Positive.class,
              defaultValue = "" + RelayBench.DEFAULT_WARM_UP_DEVICES,
              description = "Devices before the main figures. Default: ${DEFAULT-VALUE}.")
          int warmUp,
      @Option(
              names = "--bundle-limit",
              paramLabel = "N",
              converter = Converters.Positive.class,
              description = "The most changes under one signature. Default: as many as fit.")
          @Nullable Integer bundleLimit,
      @Mixin Report report)
      throws IOException {
    RelayBench.Result result = RelayBench.run(warmUp, bundleLimit, Output::note);
    JsonObject json = Report.toTree(result.figures());
    Report.toTree(result).asMap().forEach(json::add);
    json.remove("figures");
    report.print(json, describe(result));
  }

  private static List<String> describe(RelayBench.Result result) {
    Table table =
        new Table("", "AFTER " + result.warmUpDevices() + " DEVICES", "WORST RUN", "AFTER FIVE");
    BiConsumer<String, ToDoubleFunction<RelayFigures>> row =
        (name, figure) ->
            table.row(
                name,
                figure.applyAsDouble(result.figures()),
                figure.applyAsDouble(result.worstRun()),
                figure.applyAsDouble(result.afterFiveDevices()));
    row.accept("upload, ms", RelayFigures::uploadMs);
    row.accept("download, ms", RelayFigures::downloadMs);
    row.accept("upload, server CPU ms", RelayFigures::uploadServerCpuMs);
    row.accept("download, server CPU ms", RelayFigures::downloadServerCpuMs);
    row.accept("wire bytes a change", RelayFigures::wireBytesPerChange);
    return table.lines();
  }
}
