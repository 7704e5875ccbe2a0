package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.blindrelay.client.CsvOptions;
import org.blindrelay.client.CsvResult;
import org.blindrelay.client.Space;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** Spreadsheets, in and out. A query's result is exported by {@code query --csv}. */
@Command(
    name = "csv",
    description = "Import and export spreadsheets.",
    addMethodSubcommands = false)
@Verbs(CsvCommand.Import.class)
final class CsvCommand {
  private final Home home;

  CsvCommand(Home home) {
    this.home = home;
  }

  @Command(
      name = "import",
      description = {
        "Add and update documents, or a table's rows, from CSV. Nothing is removed.",
        "A bad row is reported and left out, and the exit status is then 1."
      })
  static final class Import implements Callable<Integer> {
    @ParentCommand CsvCommand parent;

    @Parameters(index = "0", paramLabel = "SPACE", description = "The space's name.")
    String space;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "FILE",
        description = "Default: standard input.")
    @Nullable Path file;

    @Option(
        names = "--key",
        required = true,
        paramLabel = "COLUMN",
        description = "The column that tells the rows apart, and names the documents.")
    String key;

    @Option(
        names = "--table",
        arity = "2",
        paramLabel = "DOC POINTER",
        hideParamSyntax = true,
        description = "Into this list, such as: survey /readings")
    List<String> table = new ArrayList<>();

    @Option(names = "--form", paramLabel = "FORM", description = "The form of the documents.")
    @Nullable String form;

    @Option(names = "--check", description = "Write nothing, and show what would change.")
    boolean check;

    @Option(
        names = "--confirm",
        paramLabel = "CODE",
        description = "Import only if it changes just what the check that printed this showed.")
    @Nullable String code;

    @Mixin Report report;

    @Override
    public Integer call() throws IOException {
      if (table.size() > 2 || (!table.isEmpty() && form != null)) {
        throw new Exit.UsageException(
            "Give one --table or a --form. A table has its document's form.");
      }
      CsvResult result;
      try (Input input = Input.open(file)) {
        input.await();
        result = parent.home.get(device -> run(device.space(space), input));
      }
      List<String> lines = new ArrayList<>();
      if (check) {
        result.preview().forEach(each -> lines.add(HistoryText.describe(each)));
      }
      result
          .problems()
          .forEach(
              each ->
                  Output.note(
                      HistoryText.printable("line " + each.line() + ": " + each.message())));
      lines.add(
          (Output.count(result.added(), "row") + " added, " + result.changed() + " changed, ")
              + (result.unchanged() + " unchanged and " + result.refused() + " refused.")
              + (check ? " This was a check, so nothing was written." : ""));
      if (check && result.added() + result.changed() > 0) {
        lines.add("To make just these changes, replace --check with --confirm " + result.code());
      }
      result.warnings().forEach(each -> Output.warn(HistoryText.printable(each)));
      report.print(result, lines);
      return result.refused() == 0 ? Exit.OK : Exit.FAILED;
    }

    private CsvResult run(Space target, Input input) {
      CsvOptions options = CsvOptions.keyedBy(key).withCheckOnly(check).withCode(code);
      return table.isEmpty()
          ? target
              .spreadsheets()
              .importDocuments(
                  form == null ? null : target.forms().get(form), input.stream(), options)
          : target.spreadsheets().importTable(table.get(0), table.get(1), input.stream(), options);
    }
  }

  @Command(description = "Print a document's table as CSV. For documents, see 'query --csv'.")
  void export(
      @Mixin DocCommand.Target target,
      @Parameters(index = "2", paramLabel = "POINTER", description = "Such as /readings.")
          String pointer,
      @Option(names = "--partial", description = "Even if some of its edits may not be here.")
          boolean partial) {
    home.run(
        device -> {
          device
              .space(target.space)
              .spreadsheets()
              .withPartialExports(partial)
              .exportTable(target.name, pointer, Output.RESULTS);
          target.in(device).warnings().forEach(Output::warn);
        });
  }
}
