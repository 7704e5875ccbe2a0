package org.blindrelay.cli;

import java.util.List;
import java.util.Map;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;

/** The {@code doc} subcommands about this device's own edits: their fate, and taking them back. */
final class DocEditCommands {
  private DocEditCommands() {}

  @Command(name = "status", description = "Print on_device, text_saved, saved or held.")
  static final class Status implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;
    @Mixin Report report;

    @Override
    public void run() {
      DocumentStatus status = parent.read(target, Document::status);
      report.print(Map.of("status", status), Output.word(status));
    }
  }

  @Command(name = "undo", description = "Take back this device's last edit, or say why not.")
  static final class Undo implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;

    @Option(
        names = "--change",
        paramLabel = "CHANGE",
        split = ",",
        description = "Take back these from 'doc history' instead.")
    @Nullable List<String> changes;

    @Override
    public void run() {
      parent.home.run(device -> undo(target.in(device)));
    }

    private void undo(Document document) {
      if (changes == null) {
        document.undo();
      } else {
        document.undo(DocPastCommands.resolve(document, changes));
      }
    }
  }

  @Command(name = "redo", description = "Take back the last 'doc undo'.")
  static final class Redo implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;

    @Override
    public void run() {
      parent.home.run(device -> target.in(device).redo());
    }
  }
}
