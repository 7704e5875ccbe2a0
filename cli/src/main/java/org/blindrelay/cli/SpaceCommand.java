package org.blindrelay.cli;

import java.util.List;
import java.util.Objects;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.Member;
import org.blindrelay.client.Space;
import org.blindrelay.client.names.Names;
import org.blindrelay.client.runtime.MemberRemoval;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Spaces and their members. Each of these works offline, and reaches others with a sync. */
@Command(
    name = "space",
    description = "Make spaces, and decide who is in them.",
    addMethodSubcommands = false)
@Verbs({HeldCommand.class, AdmitCommand.class})
final class SpaceCommand {
  static final String SYNC_NEXT = " Others learn of it after 'sync'.";

  /** The argument that names a space. */
  static final class Name {
    @Parameters(index = "0", paramLabel = "SPACE", description = "The space's name.")
    String space;
  }

  /** A role of null means that this device was removed. */
  record Summary(String name, Hash id, @Nullable Role role, boolean followed) {}

  private final Home home;

  SpaceCommand(Home home) {
    this.home = home;
  }

  @Command(
      description = {
        "Make a space. Only the organization's administrators can.",
        "If the roster gives anyone every space, it syncs first."
      })
  void create(@Mixin Name name, @Mixin SyncFirst sync) {
    home.run(
        device -> {
          if (Internals.core(device).with(parts -> parts.staffing().mayBeOutdated())
              && !sync.trySync(device)) {
            Output.warn(
                "this device has not just synced, so the space may lack a form or an administrator, or go to someone who has left. Sync before you write there.");
          }
          device.createSpace(name.space);
        });
    Output.note("Created " + name.space + ".");
  }

  @Command(description = "Give an enrolled device a role in a space, or change its role.")
  void add(
      @Mixin Name name,
      @Parameters(index = "1", paramLabel = "DEVICE", description = "Its name.") String member,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "reader, writer or admin.")
          Role role) {
    home.run(device -> device.space(name.space).add(member, role));
    Output.note(member + " has the role " + role + " in " + name.space + "." + SYNC_NEXT);
  }

  @Command(
      description = {
        "Remove devices, and start a key that they do not have.",
        "It syncs first: their edits that this device has not seen are held, without effect."
      })
  void remove(
      @Mixin Name name,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "DEVICE",
              description = "Their names.")
          List<String> members,
      @Mixin Removal removal,
      @Option(
              names = "--hostile",
              description = "Ignore removals of theirs that have yet to arrive.")
          boolean hostile) {
    try (Device device = home.open()) {
      Hash space = device.space(name.space).id();
      MemberRemoval steps =
          new MemberRemoval(Internals.core(device), space, removal.erase, hostile);
      if (removal.offline) {
        steps.runWithoutSync(members);
      }
      if (removal.offline || !steps.run(members, () -> removal.trySync(device))) {
        Output.warn(
            "this device has not just synced. Saved edits that it has not seen will be held until"
                + " admitted; see 'space held'.");
      }
    }
    Output.note("Removed " + String.join(", ", members) + " from " + name.space + "." + SYNC_NEXT);
  }

  @Command(description = "Delete this device's copy of a space from which it was removed.")
  void erase(
      @Mixin Name name,
      @Option(names = "--force", description = "Even if that destroys unsaved changes.")
          boolean force) {
    home.run(device -> device.space(name.space).erase(force));
    Output.note("Erased " + name.space + " from this device.");
  }

  @Command(description = "Stop downloading a space's documents. Waiting work is still uploaded.")
  void unfollow(
      @Mixin Name name,
      @Option(
              names = "--free",
              description = "Also delete them here, after a sync. Refused if any are unsaved.")
          boolean free,
      @Mixin SyncFirst first) {
    try (Device device = home.open()) {
      Space space = device.space(name.space);
      if (!free) {
        space.unfollow();
      } else if (first.trySyncWithoutHistories(device) || first.offline) {
        space.withoutSync().freeStorage();
      } else {
        throw new BlindrelayException(
            "could not sync, so this device may hold the last copy of saved work, and nothing was"
                + " deleted. Unfollow it first, raise --timeout, or go on with --offline.");
      }
    }
    Output.note((free ? "Freed " : "Unfollowed ") + name.space + ". 'space follow' undoes this.");
  }

  @Command(description = "Follow a space again.")
  void follow(@Mixin Name name) {
    home.run(device -> device.space(name.space).follow());
    Output.note("Following " + name.space + ". 'sync' brings what is missing.");
  }

  @Command(description = "List this device's spaces.")
  void list(@Mixin Report report) {
    List<Summary> spaces =
        home.get(
            device ->
                device.spaces().stream()
                    .map(
                        space ->
                            new Summary(space.name(), space.id(), space.role(), space.isFollowed()))
                    .toList());
    Table table = new Table("SPACE", "ROLE", "FOLLOWED");
    spaces.forEach(
        space ->
            table.row(
                Names.shown(space.name),
                space.role == null ? "removed" : space.role,
                space.followed ? "yes" : "no"));
    report.print(spaces, table.lines());
  }

  @Command(description = "List a space's members.")
  void members(@Mixin Name name, @Mixin Report report) {
    List<Member> members = home.get(device -> device.space(name.space).members());
    Table table = new Table("DEVICE", "ROLE", "GRANTED BY", "PERSON");
    members.forEach(
        member ->
            table.row(
                Names.shown(member.name()),
                member.role(),
                Names.shown(member.grantedBy()),
                Names.shown(Objects.toString(member.person(), ""))));
    report.print(members, table.lines());
  }
}
