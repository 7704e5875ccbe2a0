package org.blindrelay.client;

import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.BlindrelayException;

/**
 * The organization's people and teams, for its administrators. They are kept in the encrypted
 * directory, and reach other administrators through syncs. Thread-safe.
 *
 * <pre>{@code
 * Roster roster = new Roster(List.of(
 *     Roster.device("inspector-1", "tablet-1"),
 *     Roster.member("inspector-1", "north"),
 *     Roster.teamRole("north", "aurora", Role.WRITER)));
 * RosterPlan plan = people.plan(roster); // Show its steps to the user.
 * people.apply(roster, plan.code());
 * }</pre>
 */
public final class People {
  private final Core core;
  private final BooleanSupplier syncFirst;
  private final int mostRemoved;

  People(Core core, BooleanSupplier syncFirst) {
    this(core, syncFirst, RosterPlan.USUAL_MOST_REMOVED);
  }

  private People(Core core, BooleanSupplier syncFirst, int mostRemoved) {
    this.mostRemoved = mostRemoved;
    this.core = core;
    this.syncFirst = syncFirst;
  }

  /** The same view, whose {@link #apply} does not sync first. */
  public People withoutSync() {
    return new People(core, () -> true, mostRemoved);
  }

  /**
   * The same view, whose {@link #apply} may remove up to so many devices. Have a person give the
   * number: a script passes a plan's code on unread, even that of a roster which was cut short.
   */
  public People removingUpTo(int devices) {
    return new People(core, syncFirst, devices);
  }

  /**
   * One person.
   *
   * @param devices all that are not revoked, whether the last roster listed them or not
   * @param roles the person's own, by space, without those of their teams
   * @param approves the spaces in which that role is a writer's who may sign off
   */
  public record Person(
      String name,
      Set<String> devices,
      Set<String> teams,
      Map<String, Role> roles,
      Set<String> approves) {}

  /** One team, with its roles by space, as for a person. */
  public record Team(
      String name, Set<String> people, Map<String, Role> roles, Set<String> approves) {}

  /** What was done, and the invite of each device that had a request, by its name. */
  public record Applied(RosterPlan plan, Map<String, String> invites) {}

  /** Everyone who has a device, a team or a role, in order of name. */
  public List<Person> list() {
    return core.with(parts -> parts.staffing().people());
  }

  /** Every team that has a member or a role, in order of name. */
  public List<Team> teams() {
    return core.with(parts -> parts.staffing().teams());
  }

  /**
   * Works out what applying a roster would do, and changes nothing. A person's devices are to have
   * exactly the roles that it gives. Devices that are nobody's, and administrators of the
   * organization, keep theirs.
   */
  public RosterPlan plan(Roster roster) {
    return core.with(parts -> parts.staffing().plan(roster));
  }

  /**
   * Applies all of a roster or nothing. It first tries to sync, as {@link Space#remove} does, and
   * throws if that fails and the roster removes a device or an approver.
   *
   * @param code that of the plan which was confirmed. If the steps now differ, it throws.
   */
  public Applied apply(Roster roster, String code) {
    if (!syncFirst.getAsBoolean()
        && plan(roster).steps().stream()
            .anyMatch(
                step ->
                    step.kind() == RosterPlan.Kind.REMOVE
                        || step.kind() == RosterPlan.Kind.WITHDRAW)) {
      throw new BlindrelayException(
          "this device could not sync, so a removal might hold saved work; nothing was changed."
              + " Try again, or use withoutSync()");
    }
    return core.with(
        parts -> {
          Applied applied = parts.staffing().apply(roster, code, mostRemoved);
          core.publishStandardForms(
              applied.plan().steps().stream()
                  .filter(step -> step.kind() == RosterPlan.Kind.CREATE_SPACE)
                  .map(step -> core.spaceId(step.space()))
                  .collect(toList()));
          return applied;
        });
  }

  /**
   * Takes a person off everything: {@linkplain OrganizationView#revoke(String, Erase) revokes} each
   * device that was ever theirs, and ends their teams and roles. Returns those devices.
   */
  public List<EnrolledDevice> revoke(String person, Erase erase) {
    return core.with(parts -> parts.staffing().revoke(person, erase));
  }

  /** Changes a person's name, in the history of their earlier edits too. */
  public void rename(String person, String newName) {
    core.run(() -> core.workspace().staffing().rename(person, newName));
  }
}
