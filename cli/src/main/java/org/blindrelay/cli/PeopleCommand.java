package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.EnrolledDevice;
import org.blindrelay.client.People;
import org.blindrelay.client.Roster;
import org.blindrelay.client.RosterPlan;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** People and teams, and the rosters that state them. */
@Command(
    name = "people",
    description = "Give people and teams their spaces, from a roster.",
    addMethodSubcommands = false)
@Verbs
final class PeopleCommand {
  private static final String FILE_HELP = "The roster, a CSV file in UTF-8.";
  private static final String NAME_HELP = "The person's name.";

  private final Home home;

  PeopleCommand(Home home) {
    this.home = home;
  }

  @Command(
      description = {
        "Show what a roster would change, and the code that confirms it.",
        "Columns: person, device, team, space (* for all) and role (also approver); request (a file, or the word invitation) and fingerprint."
            + " It states the whole position: people lose whatever it does not give them."
      })
  void plan(
      @Parameters(paramLabel = "FILE", description = FILE_HELP) Path file,
      @Mixin SyncFirst.Patiently sync,
      @Mixin Report report)
      throws IOException {
    Roster roster = read(file, new RosterRequests(file));
    RosterPlan plan =
        home.get(
            device -> {
              if (!sync.trySync(device)) {
                Output.warn("this device has not just synced, so the difference may be outdated.");
              }
              return device.organization().people().plan(roster);
            });
    report.print(plan, plan.steps().stream().map(PeopleCommand::describe).toList());
    plan.warnings().forEach(Output::warn);
    Output.note(
        plan.steps().isEmpty()
            ? "There is nothing to change."
            : ("It would make " + summary(plan) + ".")
                + (" To go ahead, run 'people apply' with --confirm " + plan.code()));
  }

  @Command(description = "Apply a roster, removals included: all of it, or nothing.")
  void apply(
      @Parameters(paramLabel = "FILE", description = FILE_HELP) Path file,
      @Option(
              names = "--confirm",
              required = true,
              paramLabel = "CODE",
              description = "What 'people plan' printed.")
          String code,
      @Option(names = "--invites", paramLabel = "DIR", description = RosterRequests.INVITES_HELP)
          @Nullable Path invites,
      @Option(
              names = "--remove-up-to",
              paramLabel = "DEVICES",
              defaultValue = "" + RosterPlan.USUAL_MOST_REMOVED,
              description =
                  "Refuse if more devices would leave a space. Default: ${DEFAULT-VALUE}.")
          int mostRemoved,
      @Mixin SyncFirst.Patiently sync)
      throws IOException {
    RosterRequests requests = new RosterRequests(file);
    Roster roster = read(file, requests);
    requests.requireFolder(invites);
    try (Device device = home.open()) {
      if (!sync.trySync(device) && !sync.offline) {
        throw new BlindrelayException(
            "this device could not sync, and a removal would hold the saved edits that it lacks."
                + " Nothing was changed. Raise --timeout, or go on with --offline.");
      }
      requests.checkEnrolled(device);
      InviteFolder folder = requests.openFolder(invites);
      People people = device.organization().people().withoutSync().removingUpTo(mostRemoved);
      People.Applied applied = people.apply(roster, code);
      requests.write(applied.invites(), folder);
      applied.plan().warnings().forEach(Output::warn);
      Output.note("Made " + summary(applied.plan()) + "." + sync.syncAgain(device));
      if (applied.plan().steps().stream().anyMatch(step -> step.kind() == RosterPlan.Kind.AWAIT)) {
        Output.note("Invite the awaited devices with 'invitation make'.");
      }
    }
  }

  @Command(description = "List the people, with their devices, teams and own roles.")
  void list(@Mixin Report report) {
    List<People.Person> people = home.get(device -> device.organization().people().list());
    Table table = new Table("PERSON", "DEVICES", "TEAMS", "OWN ROLES");
    people.forEach(
        each ->
            table.row(
                Names.shown(each.name()),
                cell(each.devices()),
                cell(each.teams()),
                cell(each.roles(), each.approves())));
    report.print(people, table.lines());
  }

  @Command(description = "List the teams, with their sizes and roles.")
  void teams(@Mixin Report report) {
    List<People.Team> teams = home.get(device -> device.organization().people().teams());
    Table table = new Table("TEAM", "PEOPLE", "ROLES");
    teams.forEach(
        each ->
            table.row(
                Names.shown(each.name()),
                each.people().size(),
                cell(each.roles(), each.approves())));
    report.print(teams, table.lines());
  }

  @Command(description = "Take a person off everything, by revoking each of their devices.")
  void revoke(
      @Parameters(paramLabel = "PERSON", description = NAME_HELP) String name,
      @Mixin Removal removal) {
    try (Device device = home.open()) {
      if (!removal.trySync(device)) {
        Output.warn(
            "this device has not just synced, and may not know all of their devices. Run this again once it has.");
      }
      Erase erase = removal.erase ? Erase.UNLESS_UNSENT : Erase.NO;
      List<EnrolledDevice> revoked = device.organization().people().revoke(name, erase);
      Output.print(revoked.stream().map(each -> Names.shown(each.name())).toList());
      Output.note(
          "Revoked " + Output.count(revoked.size(), "device") + "." + SpaceCommand.SYNC_NEXT);
      revoked.forEach(
          each ->
              device
                  .organization()
                  .risksOfRevoked(each.name() + "~" + each.id().brief())
                  .forEach(Output::warn));
    }
  }

  @Command(description = "Change a person's name, in the history of their edits too.")
  void rename(
      @Parameters(index = "0", paramLabel = "PERSON", description = NAME_HELP) String name,
      @Parameters(index = "1", paramLabel = "NAME", description = "The new one.") String newName,
      @Mixin SyncFirst sync) {
    try (Device device = home.open()) {
      if (!sync.trySync(device)) {
        Output.warn("this device has not just synced, and may not know who else has that name.");
      }
      device.organization().people().rename(name, newName);
      Output.note("Renamed. Change the roster too." + sync.syncAgain(device));
    }
  }

  private static Roster read(Path file, RosterRequests requests) throws IOException {
    List<RosterFile.Row> rows = Input.parse(file, RosterFile::parseWithPeople);
    requests.read(rows);
    List<Roster.Row> stated = new ArrayList<>();
    for (RosterFile.Row row : rows) {
      String request =
          row.request().isEmpty() || row.request().equals(Roster.BY_INVITATION)
              ? row.request()
              : requests.byDevice.getOrDefault(row.device(), "");
      try {
        stated.add(
            new Roster.Row(
                row.person(),
                row.device(),
                request,
                row.team(),
                row.space(),
                row.role(),
                row.approves()));
      } catch (BlindrelayException e) {
        throw row.problem(String.valueOf(e.getMessage()));
      }
    }
    return new Roster(stated);
  }

  private static String describe(RosterPlan.Step step) {
    String device = step.device() + " of " + step.person();
    String roles =
        Objects.toString(step.before(), "no role")
            + " -> "
            + Objects.toString(step.after(), "no role");
    String holder = step.team().isEmpty() ? step.person() : "team " + step.team();
    return Names.shown(
        switch (step.kind()) {
          case ENROL -> "enrol " + device;
          case CREATE_SPACE -> "create space " + step.space();
          case ASSIGN -> "assign " + step.device() + " to " + step.person();
          case UNLIST -> "unlist " + device;
          case AWAIT -> "await " + device;
          case STOP_AWAITING -> "no longer await " + device;
          case JOIN -> "join " + step.team() + ": " + step.person();
          case LEAVE -> "leave " + step.team() + ": " + step.person();
          case SET_ROLE -> "set " + holder + " in " + step.space() + ": " + roles;
          case MAKE_APPROVER -> "make " + holder + " approver in " + step.space();
          case UNMAKE_APPROVER -> "unmake " + holder + " approver in " + step.space();
          case APPOINT -> "appoint " + device + " approver in " + step.space();
          case WITHDRAW -> "withdraw " + device + " as approver in " + step.space();
          case GRANT -> "grant " + device + " in " + step.space() + ": " + roles;
          case REMOVE -> "remove " + device + " from " + step.space();
        });
  }

  private static String summary(RosterPlan plan) {
    BiFunction<RosterPlan.Kind, String, String> count =
        (kind, noun) ->
            Output.count(plan.steps().stream().filter(step -> step.kind() == kind).count(), noun);
    return (count.apply(RosterPlan.Kind.ENROL, "enrolment") + ", ")
        + (count.apply(RosterPlan.Kind.CREATE_SPACE, "new space") + ", ")
        + (count.apply(RosterPlan.Kind.GRANT, "grant") + " and ")
        + count.apply(RosterPlan.Kind.REMOVE, "removal");
  }

  private static String cell(Collection<String> names) {
    return Names.shown(String.join(", ", names));
  }

  private static String cell(Map<String, Role> roles, Set<String> approves) {
    return cell(
        roles.entrySet().stream()
            .map(
                each ->
                    each.getKey()
                        + ": "
                        + (approves.contains(each.getKey()) ? Roster.APPROVER : each.getValue()))
            .toList());
  }
}
