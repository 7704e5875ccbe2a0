package org.blindrelay.cli;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.blindrelay.access.Organization;
import org.blindrelay.access.PublicFile;
import org.blindrelay.client.Document;
import org.blindrelay.client.IssuedReport;
import org.blindrelay.client.Revision;
import org.blindrelay.client.SnapshotInfo;
import org.blindrelay.client.VerifiedHistory;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** The {@code doc} subcommands that look into a document's past. */
final class DocPastCommands {
  private DocPastCommands() {}

  /** The changes whose ids start with these digits, as {@code doc history} prints them. */
  static List<Hash> resolve(Document document, List<String> prefixes) {
    List<String> starts = prefixes.stream().map(each -> each.toLowerCase(Locale.ROOT)).toList();
    List<Hash> all = new ArrayList<>();
    document.history(
        revision -> {
          if (starts.stream().anyMatch(revision.id().toString()::startsWith)) {
            all.add(revision.id());
          }
        });
    List<Hash> changes = new ArrayList<>();
    for (String prefix : prefixes) {
      String digits = prefix.toLowerCase(Locale.ROOT);
      List<Hash> matches = all.stream().filter(id -> id.toString().startsWith(digits)).toList();
      if (matches.size() != 1) {
        throw new BlindrelayException(
            Output.count(matches.size(), "change")
                + " of this document start with '"
                + prefix
                + "'. Take an id from 'doc history'.");
      }
      changes.addAll(matches);
    }
    return changes;
  }

  @Command(
      name = "export",
      description = {
        "Print a document's history with its signatures, for 'doc verify'.",
        "Whoever has the file can read this document, but no other."
      })
  static final class Export implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;

    @Override
    public void run() {
      parent.read(
          target,
          document -> {
            document.exportHistory(Output.RESULTS);
            return true;
          });
    }
  }

  @Command(
      name = "verify",
      description = "Check an issued report or an exported history. Needs no device.")
  static final class Verify implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "FILE", description = "Default: standard input.")
    @Nullable Path file;

    @Option(
        names = "--org",
        paramLabel = "FILE",
        description = "The organization's public file, which it must belong to. Required.")
    @Nullable Path organizationFile;

    @Option(
        names = "--originals",
        paramLabel = "FOLDER",
        description = "Also check the report's originals, unpacked here.")
    @Nullable Path originals;

    @Mixin Report report;

    /** What {@code --json} prints. */
    record Outcome(
        String organization,
        boolean organizationChecked,
        Hash space,
        String document,
        String exporter,
        List<Hash> heads,
        boolean deleted,
        Object value,
        List<String> disputed,
        List<Revision> revisions) {}

    @Override
    public Integer call() throws IOException {
      if (organizationFile == null) {
        throw new Exit.UsageException(
            "nothing was checked, since anyone can found an organization of any name. Get the"
                + " organization's public file from the organization, and give it as --org FILE.");
      }
      PublicFile organization = Input.parse(organizationFile, PublicFile::fromJson);
      VerifiedHistory history;
      try (Input input = Input.open(file)) {
        if (input.await() == '<') {
          return show(IssuedReport.verify(input.stream(), organization));
        }
        if (originals != null) {
          throw new Exit.UsageException("only an issued report has originals.");
        }
        history = VerifiedHistory.read(input.stream(), organization);
      }
      Organization named = history.organization();
      List<String> lines = new ArrayList<>();
      history.revisions().forEach(revision -> lines.add(HistoryText.describe(revision)));
      lines.add(Json.print(history.value()));
      if (!history.disputed().isEmpty()) {
        String places = String.join("', '", history.disputed());
        lines.add(HistoryText.printable("It has conflicts, and is disputed at '" + places + "'."));
      }
      lines.add(
          ("Verified " + Output.count(history.revisions().size(), "change") + " to ")
              + (history.document() + (history.deleted() ? " (deleted)" : ""))
              + (" of "
                  + named.name()
                  + ", exported by device "
                  + history.exporter().brief()
                  + "."));
      report.print(
          new Outcome(
              named.name(),
              true,
              history.space(),
              history.document(),
              history.exporter().toString(),
              history.heads(),
              history.deleted(),
              history.value(),
              history.disputed(),
              history.revisions()),
          lines);
      return Exit.OK;
    }

    private int show(IssuedReport issued) {
      if (originals != null) {
        issued.verifyOriginals(originals);
      }
      JsonObject outcome = Report.toTree(issued);
      outcome.addProperty("originals_checked", originals != null);
      outcome.addProperty("organization", issued.organization().name());
      outcome.addProperty("organization_checked", true);
      String verdict =
          ("Verified " + issued.document() + " of " + issued.organization().name() + ", with ")
              + (Output.count(issued.attachments().size(), "attachment")
                  + ". An approver's device, ")
              + (issued.device().brief() + ", signed it off as " + issued.signer() + " at ")
              + (issued.signedAt() + " by its own clock.")
              + (issued.originals().isEmpty()
                  ? ""
                  : originals == null
                      ? " It has previews; no originals were checked."
                      : " The originals are the signed ones.");
      report.print(
          outcome,
          List.of(
              HistoryText.printable(verdict),
              "Seal " + issued.seal(),
              "The file cannot show whether it was amended later, or whether its signer had lost the right."));
      return Exit.OK;
    }
  }

  @Command(
      name = "snapshots",
      description = "List a document's latest published snapshots, and what auditing them found.")
  static final class Snapshots implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;
    @Mixin Report report;

    @Override
    public void run() {
      List<SnapshotInfo> snapshots = parent.read(target, Document::snapshots);
      report.print(snapshots, snapshots.stream().map(Snapshots::describe).toList());
    }

    private static String describe(SnapshotInfo snapshot) {
      return String.join(
          "  ",
          snapshot.id().brief(),
          snapshot.author(),
          Output.count(snapshot.changes(), "change"),
          Output.word(snapshot.verdict()));
    }
  }
}
