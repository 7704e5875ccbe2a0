package org.blindrelay.cli;

import com.google.gson.JsonObject;
import java.util.List;
import org.blindrelay.client.CarriedOver;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.Review;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/**
 * The {@code doc} subcommands that start a report from the last, and pass it to and from its
 * reviewer.
 */
final class ReviewCommands {
  private ReviewCommands() {}

  static String describe(Review.Note note) {
    String deed =
        switch (note.kind()) {
          case COMMENT -> note.pointer().isEmpty() ? "commented" : "commented on " + note.pointer();
          case SUBMIT -> "submitted it";
          case RETURN -> "returned it";
          case CLOSE -> "ended the review";
        };
    return (note.time()
            + "  "
            + note.author()
            + (note.person() == null ? "" : " (" + note.person() + ")"))
        + (" " + deed + (note.text().isEmpty() ? "" : ": " + note.text()));
  }

  @Command(
      name = "start",
      description = "Create a report with what its form carries over from an earlier one.")
  static final class Start implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;

    @Option(
        names = "--from",
        required = true,
        paramLabel = "DOC",
        description = "The earlier report.")
    String source;

    @Option(
        names = "--form",
        paramLabel = "FORM",
        description = "Default: the latest version of the earlier report's.")
    @Nullable String form;

    @Option(names = "--fetch", description = "First download its photos that are not here.")
    boolean fetch;

    @Mixin Report report;

    @Override
    public void run() {
      JsonObject start = new JsonObject();
      if (form != null) {
        start.addProperty(Form.KEY, form);
      }
      CarriedOver done =
          parent.home.get(
              device ->
                  device
                      .space(target.space)
                      .startFrom(
                          target.name,
                          source,
                          start,
                          photo -> {
                            if (fetch) {
                              device.fetchAttachment(
                                  target.space, source, photo, SyncOptions.defaults());
                            }
                          }));
      done.warnings().forEach(warning -> Output.warn(source + ": " + warning));
      done.leftOut()
          .forEach(
              place ->
                  Output.warn(
                      HistoryText.printable(
                          "not carried over, since the form has no place of the same meaning and secrecy: "
                              + place)));
      report.print(
          done,
          "Started on "
              + done.form()
              + ", with "
              + Output.count(done.attachments(), "photo")
              + ".");
    }
  }

  abstract static class Noting implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;

    abstract void add(Review review, List<Hash> seen);

    @Override
    public final void run() {
      parent.home.run(
          device -> {
            Document document = target.in(device);
            document.read(); // It says why there is no such report.
            add(document.review(), document.heads());
          });
    }
  }

  @Command(name = "comment", description = "Comment on a report. That is no part of its value.")
  static final class Comment extends Noting {
    @Parameters(index = "2", paramLabel = "TEXT", description = "The comment.")
    String text;

    @Option(
        names = "--on",
        paramLabel = "POINTER",
        description = "The field. Default: the whole report.")
    String pointer = "";

    @Override
    void add(Review review, List<Hash> seen) {
      review.comment(seen, pointer, text);
    }
  }

  abstract static class WithRemark extends Noting {
    @Parameters(index = "2", arity = "0..1", paramLabel = "TEXT", description = "A remark.")
    String text = "";
  }

  @Command(
      name = "submit",
      description = "Hand a report in for review. 'doc review' shows its notes.")
  static final class Submit extends WithRemark {
    @Override
    void add(Review review, List<Hash> seen) {
      review.submit(seen, text);
    }
  }

  @Command(
      name = "return",
      description = "Send a report back to its authors. Needs an approver or admin.")
  static final class Return extends WithRemark {
    @Override
    void add(Review review, List<Hash> seen) {
      review.sendBack(seen, text);
    }
  }
}
