package org.blindrelay.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.blindrelay.client.Conflict;
import org.blindrelay.merge.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** The verbs of {@code doc} that show and settle conflicts. */
final class DocConflictCommands {
  private static final Pattern CONTROLS = Pattern.compile("\\p{Cc}");

  private DocConflictCommands() {}

  @Command(
      name = "conflicts",
      description = "Show concurrent edits that do not add up, each with its choices.")
  static final class Conflicts implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;
    @Mixin Report report;

    @Override
    public void run() {
      List<Conflict> conflicts = parent.read(target, document -> document.conflicts());
      report.print(conflicts, describe(conflicts));
    }
  }

  @Command(name = "resolve", description = "Settle a conflict in favour of one of its choices.")
  static final class Resolve implements Runnable {
    @ParentCommand DocCommand parent;
    @Mixin DocCommand.Target target;

    @Parameters(index = "2", paramLabel = "CONFLICT", description = "Its id, from 'doc conflicts'.")
    String conflict;

    @Parameters(index = "3", paramLabel = "CHOICE", description = "Its number; 0 keeps what shows.")
    int choice;

    @Override
    public void run() {
      parent.home.run(device -> target.in(device).resolve(conflict, choice));
    }
  }

  private static List<String> describe(List<Conflict> conflicts) {
    List<String> lines = new ArrayList<>();
    for (Conflict conflict : conflicts) {
      String place = conflict.pointer().isEmpty() ? "the document" : conflict.pointer();
      lines.add(place + "  (" + explain(conflict) + ")  " + conflict.id());
      for (int i = 0; i < conflict.values().size(); i++) {
        Conflict.Value value = conflict.values().get(i);
        if (conflict.kind() == Conflict.Kind.ATTACHMENT && value.value().isJsonArray()) {
          lines.add("  " + i + "  keep all of them");
          continue;
        }
        lines.add(
            ("  " + i + (i == 0 ? "  shown  " : "  other  "))
                + (value.removed() ? "removed" : Json.print(value.value()))
                + (value.merged() ? "  as merged" : "  by " + value.author()));
      }
    }
    lines.replaceAll(DocConflictCommands::escaped);
    return lines;
  }

  /** Keys and values come from other devices, and must not steer a terminal or start a line. */
  private static String escaped(String line) {
    return CONTROLS
        .matcher(line)
        .replaceAll(control -> "\\\\u%04x".formatted((int) control.group().charAt(0)));
  }

  private static String explain(Conflict conflict) {
    return switch (conflict.kind()) {
      case VALUE -> "written at once";
      case ATTACHMENT -> "different files attached at once";
      case TEXT -> "the same sentence changed at once";
      case REMOVED ->
          (conflict.index() < 0 ? "" : "item " + conflict.index() + " ") + "removed while edited";
    };
  }
}
