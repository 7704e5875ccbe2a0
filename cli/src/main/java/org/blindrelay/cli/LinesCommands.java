package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.blindrelay.client.Device;
import org.blindrelay.client.ExportResult;
import org.blindrelay.client.ImportOptions;
import org.blindrelay.client.ImportResult;
import org.blindrelay.client.Space;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that move a space's documents as JSON Lines. */
final class LinesCommands {
  private LinesCommands() {}

  @Command(
      name = "export",
      description = "Print a space's documents and attachments as JSON Lines, unencrypted.")
  static final class Export implements Callable<Integer> {
    @Parameters(paramLabel = "SPACE", description = IndexCommand.SPACE_HELP)
    String space;

    private final Home home;

    Export(Home home) {
      this.home = home;
    }

    @Override
    public Integer call() {
      ExportResult result = home.get(device -> device.space(space).exportJsonLines(Output.RESULTS));
      result.warnings().forEach(Output::warn);
      result.problems().forEach(Exit::complain);
      Output.note(
          ("Exported " + Output.count(result.documents(), "document"))
              + (" and " + Output.count(result.attachments(), "attachment") + "."));
      return result.problems().isEmpty() ? Exit.OK : Exit.FAILED;
    }
  }

  @Command(
      name = "import",
      description = {
        "Add documents from JSON Lines.",
        "A file is checked first, and with a bad line nothing is imported. From a pipe, the good"
            + " lines are imported as they come."
      })
  static final class Import implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "SPACE", description = IndexCommand.SPACE_HELP)
    String spaceName;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "FILE",
        description = "Default: standard input.")
    @Nullable Path file;

    @Option(
        names = "--name-at",
        paramLabel = "POINTER",
        description = "Each line is a whole document, named by this field, such as /id.")
    @Nullable String namePointer;

    @Option(names = "--replace", description = "Overwrite documents that differ from their lines.")
    boolean replace;

    @Option(names = "--skip-bad", description = "Import a file's good lines despite bad ones.")
    boolean skipBad;

    @Option(names = "--check", description = "Only say what would happen.")
    boolean check;

    @Mixin Report report;

    private final Home home;

    Import(Home home) {
      this.home = home;
    }

    @Override
    public Integer call() throws IOException {
      ImportOptions options = ImportOptions.defaults().withReplace(replace);
      options = namePointer == null ? options : options.withNameAt(namePointer);
      boolean checksFirst = !check && !skipBad && file != null && Files.isRegularFile(file);
      boolean wrote = !check && !checksFirst;
      ImportResult result;
      try (Input input = Input.open(file)) {
        input.await();
        try (Device device = home.open()) {
          Space space = device.space(spaceName);
          result = space.importJsonLines(input.stream(), options.withCheckOnly(!wrote));
          if (checksFirst && result.refused() == 0) {
            try (Input again = Input.open(file)) {
              result = space.importJsonLines(again.stream(), options);
            }
            wrote = true;
          }
        }
        for (ImportResult.Problem problem : result.problems()) {
          Exit.complain(
              "line " + problem.line() + " of " + input.name() + ": " + problem.message());
        }
      }
      if (wrote || check) {
        report.print(result, summary(result));
      } else {
        report.print(
            new ImportResult(0, result.unchanged(), result.refused(), result.problems()),
            List.of());
        Output.note(
            (Output.count(result.refused(), "bad line") + ", so nothing was imported.")
                + " Correct them, or add --skip-bad.");
      }
      return result.refused() == 0 ? Exit.OK : Exit.FAILED;
    }

    private String summary(ImportResult result) {
      return (check ? "Would import " : "Imported ")
          + Output.count(result.imported(), "document")
          + ("; " + result.unchanged() + " already there, " + result.refused() + " refused.");
    }
  }
}
