package org.blindrelay.cli;

import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Device;
import org.blindrelay.client.Document;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.Version;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Reads and edits documents. Input is awaited before the device is opened, and JSON is printed
 * after it is closed, so that {@code doc get | jq | doc put} works on one device.
 */
@Command(
    name = "doc",
    description = "Read and edit documents, online or not.",
    addMethodSubcommands = false)
@Verbs({
  DocConflictCommands.Conflicts.class,
  DocConflictCommands.Resolve.class,
  DocEditCommands.Status.class,
  DocEditCommands.Undo.class,
  DocEditCommands.Redo.class,
  ReviewCommands.Start.class,
  ReviewCommands.Submit.class,
  ReviewCommands.Comment.class,
  ReviewCommands.Return.class,
  SignOffCommands.Show.class,
  SignOffCommands.Sign.class,
  SignOffCommands.Read.class,
  SignOffCommands.Issue.class,
  DocPastCommands.Export.class,
  DocPastCommands.Verify.class,
  DocPastCommands.Snapshots.class
})
final class DocCommand {
  private static final String FILE_HELP = "Default: standard input.";

  /** The two arguments that name a document. */
  static final class Target {
    @Parameters(index = "0", paramLabel = "SPACE", description = "The space's name.")
    String space;

    @Parameters(index = "1", paramLabel = "DOC", description = "The document's name.")
    String name;

    Document in(Device device) {
      return device.space(space).document(name);
    }
  }

  final Home home;

  DocCommand(Home home) {
    this.home = home;
  }

  @Command(description = "Create or save a JSON object, as one change of only what differs.")
  void put(
      @Mixin Target target,
      @Parameters(index = "2", arity = "0..1", paramLabel = "FILE", description = FILE_HELP)
          @Nullable Path file)
      throws IOException {
    JsonObject value = Input.parse(file, Json::parseObject);
    home.run(device -> target.in(device).overwrite(value));
  }

  @Command(
      description = {
        "Apply JSON Patches (RFC 6902), one a line, each as one change.",
        "Each applies whole or not at all, and the first that fails stops the rest. Two more"
            + " operations edit a string as shared text and a number as a counter:",
        "  {\"op\":\"splice\",\"path\":P,\"at\":N,\"delete\":N,\"insert\":S}",
        "  {\"op\":\"increment\",\"path\":P,\"by\":N}"
      })
  void edit(
      @Mixin Target target,
      @Parameters(index = "2", arity = "0..1", paramLabel = "FILE", description = FILE_HELP)
          @Nullable Path file)
      throws IOException {
    try (Input input = Input.open(file)) {
      input.await();
      try (Device device = home.open()) {
        patchByLine(target.in(device), input);
      }
    }
  }

  @Command(description = "Print a document. Equal states print equal bytes.")
  void get(
      @Mixin Target target,
      @Option(names = "--pretty", description = "Indent the JSON.") boolean pretty,
      @Option(names = "--json", description = "Changes nothing: it is always JSON.") boolean json,
      @Option(names = "--fetch", description = "First get just this document from the cluster.")
          boolean fetch,
      @Option(
              names = "--timeout",
              paramLabel = "SECONDS",
              converter = Converters.Seconds.class,
              defaultValue = "60",
              description = "For --fetch. Default: 60.")
          Duration timeout,
      @Option(
              names = "--at",
              paramLabel = "CHANGE",
              split = ",",
              description = "Print it as of these changes from 'doc history'.")
          @Nullable List<String> at) {
    JsonObject value =
        home.get(
            device -> {
              if (fetch) {
                SyncOptions options = SyncOptions.defaults().withTimeout(timeout);
                device.fetch(target.space, target.name, options).warnings().forEach(Output::warn);
              }
              return read(
                  target.in(device),
                  document ->
                      at == null
                          ? presentValue(document)
                          : pastValue(document.versionAt(DocPastCommands.resolve(document, at))));
            });
    Output.print(pretty ? Json.pretty(value) : Json.print(value));
  }

  @Command(description = "List a space's documents.")
  void list(
      @Parameters(paramLabel = "SPACE", description = "The space's name.") String space,
      @Option(names = "--deleted", description = "List the deleted ones instead, latest first.")
          boolean deleted,
      @Option(names = "--with-space", description = "Print a list for 'erasure'.")
          boolean withSpace,
      @Mixin Report report) {
    Listing listing = new Listing(report, null);
    try (Device device = home.open()) {
      Consumer<String> print =
          name ->
              listing.add(
                  name,
                  () ->
                      withSpace
                          ? DocumentList.line(device.space(space), name, JsonNull.INSTANCE)
                          : name);
      if (!device.space(space).isFollowed()) {
        Output.warn(space + " is not followed, so this list may lack documents.");
      }
      device.space(space).warnings().forEach(Output::warn);
      if (deleted) {
        device.space(space).deletedDocuments().forEach(print);
      } else {
        device.space(space).documents(print);
      }
    }
    if (withSpace) {
      listing.addText(DocumentList.END);
    }
    listing.end(new JsonObject());
  }

  @Command(description = "Delete a document. 'doc restore' undoes this.")
  void delete(@Mixin Target target) {
    home.run(device -> target.in(device).delete());
  }

  @Command(description = "Bring back a deleted document, with any edits made meanwhile.")
  void restore(@Mixin Target target) {
    home.run(device -> target.in(device).restore());
  }

  @Command(description = {"Show who changed what and when, oldest first.", HistoryText.WHOSE_WORD})
  void history(
      @Mixin Target target,
      @Option(names = "--values", description = "Also show the values before and after.")
          boolean values,
      @Mixin Report report) {
    Listing listing = new Listing(report, null);
    read(
        target,
        document -> {
          if (values) {
            document.historyWithDisputes(each -> HistoryText.add(listing, each));
          } else {
            document.history(
                revision -> listing.add(revision, () -> HistoryText.describe(revision)));
          }
          return listing;
        });
    listing.end(new JsonObject());
  }

  @Command(description = "Attach a file to a document, or replace the attachment of that name.")
  void attach(
      @Mixin Target target,
      @Parameters(index = "2", paramLabel = "NAME", description = "The attachment's name.")
          String name,
      @Parameters(index = "3", paramLabel = "FILE", description = "Or - for standard input.")
          Path file,
      @Option(
              names = "--preview",
              paramLabel = "FILE",
              description = "A thumbnail of up to 65 kB, which travels first.")
          @Nullable Path previewFile)
      throws IOException {
    byte[] preview = previewFile == null ? new byte[0] : readPreview(previewFile);
    try (Input input = Input.open(file)) {
      input.await();
      home.run(
          device -> {
            if (Input.isRegularFile(file) && previewFile == null) {
              target.in(device).attach(name, file);
            } else {
              target.in(device).attach(name, input.stream(), preview);
            }
          });
    }
  }

  private static byte[] readPreview(Path file) throws IOException {
    try (Input input = Input.open(file)) {
      return input.stream().readNBytes(Document.MAX_PREVIEW_BYTES + 1);
    }
  }

  @Command(description = "Print an attachment's bytes.")
  void attachment(
      @Mixin Target target,
      @Parameters(index = "2", paramLabel = "NAME", description = "The attachment's name.")
          String name,
      @Option(names = "--fetch", description = "First download it, if it is not here.")
          boolean fetch) {
    try (Device device = home.open()) {
      if (fetch) {
        device.fetchAttachment(target.space, target.name, name, SyncOptions.defaults());
      }
      read(target.in(device), document -> document.attachment(name, Output.RESULTS));
    }
  }

  @Command(description = "List a document's attachments.")
  void attachments(
      @Mixin Target target,
      @Option(
              names = "--long",
              description = "With each one's size and status, and whether it is here.")
          boolean isLong,
      @Mixin Report report) {
    if (isLong) {
      List<AttachmentInfo> files = read(target, Document::attachmentInfo);
      report.print(files, files.stream().map(DocCommand::lineOf).toList());
    } else {
      List<String> names = read(target, Document::attachments);
      report.print(names, names);
    }
  }

  private static String lineOf(AttachmentInfo file) {
    return String.format(
        Locale.ROOT,
        "%-9s  %-8s  %,13d  %s",
        Output.word(file.status()),
        file.downloaded() ? "here" : "not here",
        file.bytes(),
        file.name());
  }

  private static JsonObject pastValue(Version version) {
    if (!version.disputed().isEmpty()) {
      Output.warn(
          "that version had conflicts, so its value may be disputed at '"
              + HistoryText.printable(String.join("', '", version.disputed()))
              + "'");
    }
    return version.value();
  }

  private static JsonObject presentValue(Document document) {
    JsonObject value = document.read();
    try {
      if (!document.conflicts().isEmpty()) {
        Output.warn("this document has conflicts, so a value may be disputed; see 'doc conflicts'");
      }
    } catch (BlindrelayException e) {
      Output.warn("this document may have conflicts: " + e.getMessage());
    }
    return value;
  }

  <T> T read(Target target, Function<Document, T> reader) {
    return home.get(device -> read(target.in(device), reader));
  }

  private static <T> T read(Document document, Function<Document, T> reader) {
    T result = reader.apply(document);
    document.warnings().forEach(Output::warn);
    return result;
  }

  private static void patchByLine(Document document, Input input) throws IOException {
    long number = 1;
    long applied = 0;
    try {
      for (String line = input.line(); line != null; number++, line = input.line()) {
        if (!line.isBlank()) {
          document.patch(Json.parseLine(line));
          applied++;
        }
      }
    } catch (BlindrelayException e) {
      String kept = applied == 0 ? "Nothing was changed" : "The lines before it were applied";
      throw new BlindrelayException(
          "line " + number + " of " + input.name() + ": " + e.getMessage() + "\n" + kept + ".", e);
    }
  }
}
