package org.blindrelay.cli;

import static org.blindrelay.cli.Output.count;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.Courier;
import org.blindrelay.client.Device;
import org.blindrelay.client.FileResult;
import org.blindrelay.client.Space;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sync by file. None of these ever says "up to date". */
@Command(name = "file", description = "Sync by file, with a shipmate or through a courier.")
final class FileCommand {
  private final Home home;

  FileCommand(Home home) {
    this.home = home;
  }

  @Command(description = "Write the work that no complete sync has covered to a new file.")
  int write(
      @Parameters(paramLabel = "FILE", description = "The new file.") Path file,
      @Option(
              names = "--space",
              paramLabel = "SPACE",
              description = "Also all of this space, for a shipmate who lacks its history.")
          @Nullable List<String> spaces,
      @Option(
              names = "--split",
              paramLabel = "SIZE",
              converter = Converters.Size.class,
              description = "Write FILE, FILE.2 and so on, each of at most this size, such as 4GB.")
          @Nullable Long maxBytes,
      @Mixin Report report) {
    try (Device device = home.open()) {
      List<Space> whole = spaces == null ? List.of() : spaces.stream().map(device::space).toList();
      List<String> files = new ArrayList<>();
      FileResult result =
          maxBytes == null
              ? device.files().write(file, whole)
              : device
                  .files()
                  .writeSplit(file, whole, maxBytes, each -> files.add(each.toString()));
      String where =
          files.size() > 1
              ? files.size() + " files, from " + file + " to " + files.get(files.size() - 1)
              : file.toString();
      return finish(report, result, "Wrote " + changes(result) + " to " + where + ".");
    }
  }

  @Command(description = "Take in a shipmate's work, or the receipts that a courier brought back.")
  int read(
      @Parameters(paramLabel = "FILE", description = "From 'file write' or 'file deliver'.")
          Path file,
      @Mixin Report report) {
    FileResult result = home.get(device -> device.files().read(file));
    String verdict =
        result.changes() + result.attachments() == 0
            ? "No new edit in that file concerns this device. 'status' shows any other news."
            : result.kind() == FileResult.Kind.WORK
                ? "Received " + changes(result) + ". That saves nothing on the cluster."
                : "Saved " + changes(result) + ". Only 'sync' brings others' work.";
    return finish(report, result, verdict);
  }

  @Command(description = "As a courier, take a file to the cluster. It needs no device or key.")
  int deliver(
      @Parameters(paramLabel = "FILE", description = "From 'file write'.") Path file,
      @Option(
              names = "--cluster",
              required = true,
              paramLabel = "FILE",
              description = "The host's cluster.json.")
          Path cluster,
      @Option(
              names = "--receipts",
              required = true,
              paramLabel = "FILE",
              description = "A new file, to take back to the device.")
          Path receipts,
      @Option(
              names = "--timeout",
              paramLabel = "SECONDS",
              converter = Converters.Seconds.class,
              description = "Give up after this long. Default: after a minute without progress.")
          @Nullable Duration timeout,
      @Mixin Report report)
      throws IOException {
    FileResult result = Courier.deliver(file, Input.text(cluster), receipts, timeout);
    return finish(
        report, result, "Wrote receipts for " + changes(result) + " to " + receipts + ".");
  }

  private static String changes(FileResult result) {
    return count(result.changes(), "change")
        + (result.attachments() == 0 ? "" : " and " + count(result.attachments(), "attachment"));
  }

  private static int finish(Report report, FileResult result, String verdict) {
    report.print(result, verdict);
    result.problems().forEach(Exit::complain);
    return result.problems().isEmpty() ? Exit.OK : Exit.FAILED;
  }
}
