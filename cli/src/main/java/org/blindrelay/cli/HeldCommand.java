package org.blindrelay.cli;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.Space;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Lists and shows held edits. */
@Command(
    name = "held",
    description = "List edits that are stored but without effect, since their author was removed.")
final class HeldCommand implements Runnable {
  /** The edits are null unless they were asked for. */
  record Entry(Hash bundle, String author, int changes, @Nullable List<String> edits) {}

  @Mixin SpaceCommand.Name name;

  @Option(names = "--show", description = "Also show what each edit would do.")
  boolean show;

  @Mixin Report report;

  private final Home home;

  HeldCommand(Home home) {
    this.home = home;
  }

  @Override
  public void run() {
    List<Entry> entries = home.get(device -> entries(device.space(name.space)));
    List<String> lines = new ArrayList<>();
    for (Entry entry : entries) {
      String changes = Output.count(entry.changes, "change");
      lines.add(entry.bundle.brief() + "  " + changes + " by " + entry.author);
      if (entry.edits != null) {
        entry.edits.forEach(edit -> lines.add("  " + edit));
      }
    }
    report.print(entries, lines);
    if (entries.isEmpty()) {
      Output.note("Nothing is held in " + name.space + ".");
    }
  }

  private List<Entry> entries(Space space) {
    space.warnings().forEach(Output::warn);
    List<Entry> entries = new ArrayList<>();
    for (HeldEdits held : space.held()) {
      List<String> edits = show ? space.inspect(held.bundle()) : null;
      entries.add(new Entry(held.bundle(), held.author(), held.changes(), edits));
    }
    return entries;
  }
}
