package org.blindrelay.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.Role;
import org.blindrelay.client.AllSpaces;
import org.blindrelay.client.Roster;
import org.blindrelay.client.RosterPlan;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Violation;
import org.jspecify.annotations.Nullable;

/** Changes one inspector's role by a roster of the whole position, which must change no other. */
final class Rosters {
  private record Seat(Hash space, String device) {}

  private Rosters() {}

  /** A null role is a removal. */
  static void set(Tablet.Run admin, Hash space, Tablet member, @Nullable Role role) {
    admin.core.run(
        () -> {
          // A space that a clone has just founded has no name here until the spaces are listed.
          admin.core.workspace().spaces().list();
          Map<Seat, Role> wanted = position(admin);
          wanted.compute(new Seat(space, member.name), (seat, old) -> role);
          Roster roster = rosterOf(admin, wanted);
          var staffing = admin.core.workspace().staffing();
          RosterPlan plan = staffing.plan(roster);
          var unused = staffing.apply(roster, plan.code());
          if (plan.warnings().isEmpty() && !position(admin).equals(wanted)) {
            throw new Violation("roster: it gave " + position(admin) + ", not " + wanted);
          } else if (plan.warnings().isEmpty() && !staffing.plan(roster).steps().isEmpty()) {
            throw new Violation("roster: it would still do " + staffing.plan(roster).steps());
          }
        });
    admin.tablet().world.note("roster", member + " in " + space.brief() + " as " + role);
  }

  static void checkPerson(Tablet.Run run, AllSpaces.Author author) {
    if (author.person() == null) {
      return;
    }
    World world = run.tablet().world;
    if (inspectors(world).stream()
        .noneMatch(
            each -> each.id.equals(author.device()) && person(each).equals(author.person()))) {
      throw new Violation("roster: " + run.tablet() + " names the wrong person in " + author);
    }
    world.note("person named", run.tablet());
  }

  private static Map<Seat, Role> position(Tablet.Run admin) {
    World world = admin.tablet().world;
    Map<Seat, Role> roles = new HashMap<>();
    for (Hash space : world.spaces) {
      for (Tablet each : inspectors(world)) {
        roles.compute(
            new Seat(space, each.name),
            (seat, none) -> admin.core.verifiedStore().access(space).rights().role(each.id));
      }
    }
    return roles;
  }

  /** Writers have their role through a space's team, and readers in person. */
  private static Roster rosterOf(Tablet.Run admin, Map<Seat, Role> roles) {
    List<Roster.Row> rows = new ArrayList<>();
    for (Tablet each : inspectors(admin.tablet().world)) {
      rows.add(Roster.device(person(each), each.name));
      for (Hash space : admin.tablet().world.spaces) {
        Role role = roles.get(new Seat(space, each.name));
        if (role == Role.WRITER) {
          String name = admin.core.describe(space);
          rows.add(Roster.member(person(each), "crew of " + name));
          rows.add(Roster.teamRole("crew of " + name, name, role));
        } else if (role != null) {
          rows.add(Roster.personRole(person(each), admin.core.describe(space), role));
        }
      }
    }
    return new Roster(rows);
  }

  private static List<Tablet> inspectors(World world) {
    return world.tablets.subList(1, world.scenario.devices());
  }

  private static String person(Tablet tablet) {
    return "owner of " + tablet.name;
  }
}
