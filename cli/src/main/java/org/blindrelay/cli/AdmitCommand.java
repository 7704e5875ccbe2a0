package org.blindrelay.cli;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.Space;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Gives effect to held edits. */
@Command(name = "admit", description = "Give effect to held edits, on every device.")
final class AdmitCommand implements Runnable {
  @Mixin SpaceCommand.Name name;

  @Parameters(index = "1..*", paramLabel = "BUNDLE", description = "Ids from 'space held'.")
  List<String> ids = new ArrayList<>();

  @Option(names = "--author", paramLabel = "DEVICE", description = "All that this device wrote.")
  @Nullable String author;

  @Option(names = "--all", description = "All that is held.")
  boolean all;

  private final Home home;

  AdmitCommand(Home home) {
    this.home = home;
  }

  @Override
  public void run() {
    if (Stream.of(!ids.isEmpty(), author != null, all).filter(given -> given).count() != 1) {
      throw new Exit.UsageException("admit what? Give one of: bundle ids, --author, --all.");
    }
    home.run(device -> admit(device.space(name.space)));
  }

  private void admit(Space space) {
    space.warnings().forEach(Output::warn);
    Collection<HeldEdits> admitted = all ? space.admitAll() : admitChosen(space);
    String changes = Output.count(admitted.stream().mapToLong(HeldEdits::changes).sum(), "change");
    Output.note("Admitted " + changes + "." + SpaceCommand.SYNC_NEXT);
  }

  private Set<HeldEdits> admitChosen(Space space) {
    List<HeldEdits> held = space.held();
    Set<HeldEdits> chosen = new LinkedHashSet<>();
    String by = author;
    if (by != null) {
      chosen.addAll(space.heldBy(by));
    }
    ids.forEach(id -> chosen.add(only(held, id)));
    if (chosen.isEmpty()) {
      throw new BlindrelayException("nothing by " + author + " is held. See 'space held'.");
    }
    space.admit(chosen.stream().map(HeldEdits::bundle).toList());
    return chosen;
  }

  private static HeldEdits only(List<HeldEdits> held, String id) {
    List<HeldEdits> matches =
        held.stream().filter(each -> each.bundle().toString().startsWith(id)).toList();
    if (matches.size() != 1) {
      throw new BlindrelayException(
          matches.size() + " held bundles start with '" + id + "'. Copy an id from 'space held'.");
    }
    return matches.get(0);
  }
}
