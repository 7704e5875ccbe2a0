package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.blindrelay.fleet.FleetRun;
import org.blindrelay.fleet.SpreadRun;
import org.blindrelay.fleet.kit.Kit;
import org.blindrelay.fleet.report.FleetReport;
import org.blindrelay.fleet.report.LatencyChart;
import org.blindrelay.fleet.run.Share;
import org.blindrelay.fleet.run.Worker;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.ClusterLayout;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** Drives the fleet simulator, on this machine or on many. */
@Command(
    name = "fleet",
    subcommands = FleetShipCommand.class,
    description = "Put a cluster under a simulated fleet's reconnect storm.")
final class FleetCommand {
  private static final PrintStream PROGRESS = new PrintStream(System.err, true, UTF_8);

  /** A workload and its overrides. */
  static final class Subject {
    @Parameters(paramLabel = "WORKLOAD", description = "Such as workloads/smoke.json.")
    Path workload;

    @Option(names = "--seed", paramLabel = "N", description = "Replace the workload's seed.")
    @Nullable Long seed;

    @Option(names = "--no-faults", description = "Leave out the workload's faults.")
    boolean noFaults;
  }

  static final class KitDir {
    @Option(
        names = "--kit",
        required = true,
        paramLabel = "D",
        description = "The folder that 'fleet prepare' makes.")
    Path path;
  }

  /** Where a run's results go. */
  static final class Results {
    @Option(names = "--out", paramLabel = "FILE", description = "Write the JSON report here.")
    @Nullable Path out;

    @Mixin Report report;

    int publish(Supplier<FleetReport> run) throws IOException {
      if (out != null) {
        requireWritable(out);
      }
      FleetReport result = run.get();
      if (out != null) {
        Files.writeString(out, result.toJson());
      }
      report.print(result.json(), result.summary());
      return result.violations() == 0 ? Exit.OK : Exit.FAILED;
    }
  }

  static final class ShareConverter implements ITypeConverter<Share> {
    @Override
    public Share convert(String text) {
      try {
        return Share.parse(text);
      } catch (BlindrelayException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  /** What one worker takes on. */
  static final class Part {
    @Option(
        names = "--servers",
        paramLabel = "I/N",
        converter = ShareConverter.class,
        description = "Run the servers whose number is I modulo N.")
    Share servers = Share.NONE;

    @Option(
        names = "--ships",
        paramLabel = "I/N",
        converter = ShareConverter.class,
        description = "Run the devices of the ships whose number is I modulo N.")
    Share ships = Share.NONE;

    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "A new folder for stores, logs and the record.")
    Path dir;

    @Option(
        names = "--start",
        paramLabel = "TIME",
        description = "The earliest time 0, such as 2027-03-01T12:00:00Z.")
    @Nullable Instant start;

    @Option(
        names = "--resume",
        description = "Restart the servers and rejoin, after this machine lost power.")
    boolean resume;
  }

  @Command(description = "Run a workload on this machine. Exits with 1 if any check fails.")
  int run(
      @Mixin Subject subject,
      @Option(
              names = "--work-dir",
              paramLabel = "D",
              description = "Keep stores and logs here. Default: a temporary folder.")
          @Nullable Path dir,
      @Mixin Results results)
      throws IOException {
    FleetRun.Options options = new FleetRun.Options(subject.seed, subject.noFaults, dir);
    return results.publish(() -> FleetRun.run(subject.workload, options, PROGRESS));
  }

  @Command(description = "Replay real outboxes cheaply, to fill the servers. Checks no promise.")
  void replay(
      @Mixin Subject subject,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "D",
              description = "A new folder for the set-up, or that of an earlier replay.")
          Path dir,
      @Option(
              names = "--speed",
              defaultValue = "100",
              paramLabel = "PERCENT",
              converter = Converters.Positive.class,
              description = "How fast devices come, against the workload. Default: 100.")
          int speed) {
    Object figures = FleetRun.replay(subject.workload, subject.seed, dir, speed / 100.0, PROGRESS);
    Output.print(List.of(Report.toJson(figures)));
  }

  @Command(description = "Make the kit that every machine of a larger run needs a copy of.")
  void prepare(
      @Mixin Subject subject,
      @Mixin KitDir kit,
      @Option(
              names = "--host",
              paramLabel = "HOST:PORT[/ZONE]",
              description = "One for each server. Default: free ports on this machine.")
          @Nullable List<String> hosts) {
    SpreadRun.prepare(
        Kit.Order.of(subject.workload, subject.seed, subject.noFaults),
        hosts == null ? List.of() : hosts.stream().map(ClusterLayout.Host::parse).toList(),
        kit.path,
        PROGRESS);
    Output.note("Copy " + kit.path + " to every machine, then run 'fleet hub' and 'fleet worker'.");
  }

  @Command(description = "Let a run's workers meet, and gather their records.")
  void hub(
      @Mixin KitDir kit,
      @Option(
              names = "--listen",
              required = true,
              paramLabel = "HOST:PORT",
              description = "An address that all workers can reach.")
          String listen,
      @Option(
              names = "--workers",
              required = true,
              paramLabel = "N",
              converter = Converters.Positive.class,
              description = "How many will join.")
          int workers,
      @Option(
              names = "--records",
              required = true,
              paramLabel = "D",
              description = "A new folder for their records.")
          Path records) {
    List<Path> files = SpreadRun.hub(kit.path, listen, workers, records, PROGRESS);
    Output.note(Output.count(files.size(), "record") + " in " + records + "; run 'fleet merge'.");
  }

  @Command(description = "Run this machine's share of the servers, of the devices, or of both.")
  void worker(
      @Mixin KitDir kit,
      @Option(
              names = "--hub",
              required = true,
              paramLabel = "HOST:PORT",
              description = "Where 'fleet hub' listens.")
          String hub,
      @Mixin Part part) {
    SpreadRun.work(
        kit.path,
        hub,
        new Worker.Job(part.servers, part.ships, part.dir, part.start, part.resume),
        PROGRESS);
  }

  @Command(description = "Check all workers' records, and report. Exits with 1 if any check fails.")
  int merge(
      @Mixin KitDir kit,
      @Parameters(paramLabel = "RECORD", arity = "1..*", description = "One from each worker.")
          List<Path> records,
      @Mixin Results results)
      throws IOException {
    return results.publish(() -> SpreadRun.merge(kit.path, records));
  }

  @Command(description = "Draw a report's waits over time, with its faults, as SVG.")
  void chart(
      @Parameters(paramLabel = "REPORT", description = "What --out wrote.") Path report,
      @Option(names = "--out", required = true, paramLabel = "FILE", description = "The picture.")
          Path out)
      throws IOException {
    Files.writeString(out, Input.parse(report, LatencyChart::draw));
  }

  /** Better to learn this before a long run than after it. */
  static void requireWritable(Path file) {
    Path folder = file.toAbsolutePath().resolveSibling(".");
    if (Files.isDirectory(file) || !Files.isWritable(Files.exists(file) ? file : folder)) {
      throw new BlindrelayException("cannot write " + file + ". Name a file in a writable folder.");
    }
  }
}
