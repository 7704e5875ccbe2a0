package org.blindrelay.cli;

import java.nio.file.Path;
import java.util.List;
import org.blindrelay.fleet.bench.restart.PowerCutTrial;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bench power-cut}. */
@Command(
    name = "power-cut",
    description = "Check that a server's store, on this disk, keeps what it synced.")
final class PowerCutCommand {
  @Command(
      name = "write",
      description = "Write numbered batches, and print the number of each that is synced.")
  int write(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "D",
              description = "A new directory, or that of an earlier trial.")
          Path dir,
      @Option(
              names = "--until",
              defaultValue = "10000000",
              paramLabel = "N",
              description = "The last batch. Default: ${DEFAULT-VALUE}.")
          long until) {
    PowerCutTrial.write(dir, until, synced -> Output.print(List.of(Long.toString(synced))));
    return Exit.OK;
  }

  @Command(name = "check", description = "Check every batch, once the power is back.")
  int check(
      @Option(names = "--dir", required = true, paramLabel = "D", description = "The trial's.")
          Path dir,
      @Option(
              names = "--synced",
              required = true,
              paramLabel = "N",
              description = "The last number that the writer printed.")
          long synced) {
    long kept = PowerCutTrial.check(dir, synced);
    Output.print(List.of("All " + kept + " batches are whole."));
    return Exit.OK;
  }
}
