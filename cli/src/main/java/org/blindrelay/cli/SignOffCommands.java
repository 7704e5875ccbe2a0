package org.blindrelay.cli;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.blindrelay.client.Difference;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.Review;
import org.blindrelay.client.SignOff;
import org.blindrelay.client.SignOffs;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.TooLargeException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** The {@code doc} subcommands that review a report, sign it off and issue it. */
final class SignOffCommands {
  private static final int VERSION_DIGITS = 32;

  private SignOffCommands() {}

  /** A version's heads in one word that can be typed. */
  private static String nameOf(List<Hash> heads) {
    return new Encoder()
        .ids(Document.withoutMarks(heads))
        .hash()
        .toString()
        .substring(0, VERSION_DIGITS);
  }

  private static void warnOfFilesLeftOut(SignOffs all, Hash signOff) {
    List<String> files = all.filesLeftOut(signOff);
    if (!files.isEmpty()) {
      Output.warn(
          HistoryText.printable(
              "the customer's copy lacks these files, which no public field names, or an internal one too: "
                  + String.join(", ", files)));
    }
  }

  /** Which sign-off a command is about. */
  static final class Choice {
    @Option(
        names = "--sign-off",
        paramLabel = "ID",
        description =
            "From 'doc review', or the seal in an issued file. Default: the first that stands.")
    @Nullable String id;

    @Option(names = "--fetch", description = "First download its attachments that are not here.")
    boolean fetch;

    void use(
        DocCommand parent,
        DocCommand.Target target,
        SignOffs.Layout layout,
        BiConsumer<SignOffs, Hash> action) {
      parent.home.run(
          device -> {
            Document document = target.in(device);
            Hash signOff = in(document, layout);
            if (fetch
                && layout == SignOffs.Layout.CUSTOMER
                && document.signOffs().needsCopy(signOff)) {
              device.fetchCopy(target.space, target.name, signOff, SyncOptions.defaults());
            } else if (fetch) {
              device.fetchSigned(target.space, target.name, signOff, SyncOptions.defaults());
            }
            action.accept(document.signOffs(), signOff);
            document.warnings().forEach(Output::warn);
          });
    }

    private Hash in(Document document, SignOffs.Layout layout) {
      if (document.signOffs().state() == SignOff.State.AMENDED) {
        Output.warn("it has amendments that are not signed, and are left out; see 'doc review'");
      }
      List<SignOff> all = document.signOffs().list();
      if (id != null
          && id.matches("[0-9a-f]{64}")
          && all.stream().noneMatch(each -> each.id().toString().equals(id))) {
        return Hash.fromHex(id);
      }
      Hash chosen =
          id == null
              ? document.signOffs().current(layout).id()
              : DocPastCommands.resolve(document, List.of(id)).get(0);
      if (all.stream().anyMatch(each -> each.id().equals(chosen) && each.replaced())) {
        Output.warn("a later sign-off has replaced that one; see 'doc review'");
      } else if (id == null
          && all.stream().filter(each -> !each.replaced() && !each.withdrawn()).count() > 1) {
        Output.warn(
            "this version has several sign-offs; 'doc review' lists them, and --sign-off chooses one");
      }
      return chosen;
    }
  }

  @Command(
      name = "review",
      description =
          "Show a report with its problems, notes, sign-offs and amendments, and name its version.")
  static final class Show implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;
    @Mixin Report report;

    record Signed(SignOff signOff, List<Difference> amendments, @Nullable String warning) {}

    record Outcome(
        String version,
        JsonObject value,
        SignOff.State state,
        int conflicts,
        List<Form.Problem> problems,
        List<Signed> signOffs,
        Review.Summary review) {}

    @Override
    public void run() {
      Outcome found = parent.read(target, Show::read);
      List<String> lines = new ArrayList<>();
      found.problems.forEach(
          each -> lines.add("Problem: " + each.pointer() + " " + each.message()));
      found.review.notes().forEach(note -> lines.add(ReviewCommands.describe(note)));
      if (found.review.state() != Review.State.NONE) {
        lines.add("Review: " + Output.word(found.review.state()) + ".");
      }
      for (Signed signed : found.signOffs) {
        lines.add(describe(signed.signOff));
        signed.amendments.forEach(each -> lines.add("    amended " + HistoryText.describe(each)));
        if (signed.warning != null) {
          lines.add("    " + signed.warning);
        }
      }
      lines.add(
          "Version "
              + found.version
              + " is "
              + Output.word(found.state)
              + ", with "
              + Output.count(found.conflicts, "conflict")
              + ".");
      lines.replaceAll(HistoryText::printable);
      lines.add(0, Json.pretty(found.value));
      report.print(found, lines);
    }

    private static Outcome read(Document document) {
      return new Outcome(
          nameOf(document.heads()),
          document.read(),
          document.signOffs().state(),
          document.conflicts().size(),
          document.problems(),
          document.signOffs().list().stream().map(each -> compare(document, each)).toList(),
          document.review().read());
    }

    /** A sign-off that cannot be read must not keep an approver from replacing it. */
    private static Signed compare(Document document, SignOff signOff) {
      try {
        return new Signed(
            signOff,
            signOff.replaced() ? List.of() : document.signOffs().amendments(signOff.id()),
            null);
      } catch (BlindrelayException e) {
        return new Signed(signOff, List.of(), e.getMessage());
      }
    }
  }

  private static String describe(SignOff signOff) {
    return (signOff.id().brief() + "  signed off by " + signOff.signer())
        + (signOff.person() == null ? "" : " (" + signOff.person() + ")")
        + (" at " + signOff.signedAt() + " (signer's clock)")
        + (signOff.reason().isEmpty() ? "" : ": " + signOff.reason())
        + (signOff.replaced() ? "  (replaced)" : "")
        + (signOff.withdrawn() ? "  (signer's right withdrawn)" : "");
  }

  @Command(
      name = "sign",
      description = "Sign off the version that 'doc review' showed. Needs an approver or admin.")
  static final class Sign implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;

    @Parameters(index = "2", paramLabel = "VERSION", description = "From 'doc review'.")
    String version;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Needed to take amendments in.")
    String reason = "";

    @Mixin Report report;

    @Override
    public void run() {
      SignOff signed = parent.read(target, this::sign);
      report.print(signed, describe(signed));
    }

    private SignOff sign(Document document) {
      List<Hash> heads = document.heads();
      if (!nameOf(heads).equals(version)) {
        throw new BlindrelayException(
            "that is not the present version, or it has a new note, so nothing was signed; run 'doc review' again");
      }
      SignOff signed = document.signOffs().sign(heads, reason);
      try {
        warnOfFilesLeftOut(document.signOffs(), signed.id());
      } catch (TooLargeException e) {
        Output.warn("it is signed, but issuing it needs a device with more memory");
      }
      return signed;
    }
  }

  @Command(
      name = "signed",
      description = "Print the value that was signed off, or one of its attachments.")
  static final class Read implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;
    @Mixin Choice choice;

    @Option(names = "--attachment", paramLabel = "NAME", description = "Print its bytes instead.")
    @Nullable String attachment;

    @Override
    public void run() {
      String name = attachment;
      if (name == null) {
        choice.use(
            parent,
            target,
            SignOffs.Layout.WHOLE,
            (all, id) -> Output.print(Json.print(all.read(id).value())));
      } else {
        choice.use(
            parent,
            target,
            SignOffs.Layout.WHOLE,
            (all, id) -> all.attachment(id, name, Output.RESULTS));
      }
    }
  }

  @Command(
      name = "issue",
      description = "Print the signed version as one HTML file, which 'doc verify' can check.")
  static final class Issue implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;
    @Mixin Choice choice;

    @Option(
        names = "--first-layout",
        description = "Choose the sign-off and draw tables as 0.4.0 did, to compare with its file.")
    boolean firstLayout;

    @Option(
        names = "--second-layout",
        description =
            "Draw tables as 0.5.0 did, to compare with its file, or for its 'doc verify'.")
    boolean secondLayout;

    @Option(
        names = "--with-other-keys",
        description = "Issue it whole, with the keys that its form lacks. The customer reads them.")
    boolean withOtherKeys;

    @Option(names = "--whole", description = "Put the original photos in the file, however large.")
    boolean whole;

    @Option(
        names = "--originals",
        description = "Print instead the ZIP file that goes with a file of previews.")
    boolean originals;

    @Override
    public void run() {
      if (Stream.of(firstLayout, secondLayout, originals, whole).filter(is -> is).count() > 1
          || (originals && withOtherKeys)) {
        throw new Exit.UsageException("give only one layout.");
      } else if (originals) {
        choice.use(
            parent,
            target,
            SignOffs.Layout.WHOLE,
            (all, id) -> all.issueOriginals(id, Output.RESULTS));
        return;
      }
      SignOffs.Layout layout =
          firstLayout
              ? SignOffs.Layout.FIRST
              : secondLayout
                  ? SignOffs.Layout.SECOND
                  : whole || withOtherKeys ? SignOffs.Layout.WHOLE : SignOffs.Layout.CUSTOMER;
      choice.use(
          parent,
          target,
          layout,
          (all, id) -> {
            all.issue(id, layout, withOtherKeys, Output.RESULTS);
            if (layout == SignOffs.Layout.CUSTOMER && all.needsCopy(id)) {
              warnOfFilesLeftOut(all, id);
              List<String> withheld = all.otherKeys(id);
              Output.note(
                  HistoryText.printable(
                      "This is the customer's copy. Its photos are previews, and --originals gives the rest."
                          + (withheld.isEmpty()
                              ? ""
                              : " It leaves out " + String.join(", ", withheld) + ".")));
            }
          });
    }
  }
}
