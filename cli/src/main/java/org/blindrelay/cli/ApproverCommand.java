package org.blindrelay.cli;

import java.util.List;
import org.blindrelay.access.Role;
import org.blindrelay.format.BlindrelayException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Says which writers may sign reports off. */
@Command(
    name = "approver",
    description = "Choose who may sign reports off.",
    addMethodSubcommands = false)
@Verbs({})
final class ApproverCommand {
  private static final String SPACE_HELP = "The space's name.";
  private static final String DEVICE_HELP = "The writer's name.";

  private final Home home;

  ApproverCommand(Home home) {
    this.home = home;
  }

  @Command(description = "Let a writer sign reports off, as admins may. Sync to tell it.")
  void add(
      @Parameters(index = "0", paramLabel = "SPACE", description = SPACE_HELP) String space,
      @Parameters(index = "1", paramLabel = "DEVICE", description = DEVICE_HELP) String name) {
    home.run(device -> device.space(space).appointApprover(name));
  }

  @Command(description = "Withdraw that. Its sign-offs that this device lacks stop counting.")
  void remove(
      @Parameters(index = "0", paramLabel = "SPACE", description = SPACE_HELP) String space,
      @Parameters(index = "1", paramLabel = "DEVICE", description = DEVICE_HELP) String name,
      @Mixin SyncFirst first) {
    home.run(
        device -> {
          if (!first.trySync(device) && !first.offline) {
            throw new BlindrelayException(
                "could not sync, so saved sign-offs might stop counting; try again, or pass --offline");
          }
          device.space(space).withoutSync().withdrawApprover(name);
          String next = first.syncAgain(device);
          if (device.space(space).members().stream()
              .anyMatch(each -> each.name().equals(name) && each.role() == Role.ADMIN)) {
            throw new BlindrelayException(
                name
                    + " is an admin, and so can still sign. Give it the role writer with 'space add'.");
          }
          Output.note(name + " is no approver." + next);
        });
  }

  @Command(description = "List a space's approvers, without its admins.")
  void list(
      @Parameters(paramLabel = "SPACE", description = SPACE_HELP) String space,
      @Mixin Report report) {
    List<String> names = home.get(device -> device.space(space).approvers());
    report.print(names, names);
  }
}
