package org.blindrelay.client;

import java.util.List;
import org.blindrelay.access.Role;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;

/**
 * The whole wanted position of an organization's people: their devices, their teams, and the roles
 * of both. Whatever it does not state is taken away. See {@link People#plan}.
 */
public record Roster(List<Row> rows) {
  /** In place of a space's name: every space, including those that are founded later. */
  public static final String EVERY_SPACE = "*";

  /** In place of a request: unless the device is enrolled, it is to join by invitation. */
  public static final String BY_INVITATION = "invitation";

  /** The role of a writer who may sign off. A roster that has one states all who may. */
  public static final String APPROVER = "approver";

  /** Takes a copy of the rows. */
  public Roster {
    rows = List.copyOf(rows);
  }

  /**
   * States any of three things: that a person has a device, that a person is in a team, and that a
   * person or a team has a role in a space. Absent text is empty.
   *
   * @param request the device's enrolment request, if it is to be enrolled too; or {@link
   *     #BY_INVITATION}
   * @param approves whether the role, a writer's, includes signing off
   */
  public record Row(
      String person,
      String device,
      String request,
      String team,
      String space,
      @Nullable Role role,
      boolean approves) {

    /** One that makes no approver. */
    public Row(
        String person,
        String device,
        String request,
        String team,
        String space,
        @Nullable Role role) {
      this(person, device, request, team, space, role, false);
    }

    /** One with its role as a roster spells it: empty, a {@link Role}, or {@link #APPROVER}. */
    public static Row of(
        String person, String device, String request, String team, String space, String role) {
      boolean approves = role.trim().equalsIgnoreCase(APPROVER);
      Role parsed = approves ? Role.WRITER : role.isEmpty() ? null : Role.parse(role);
      return new Row(person, device, request, team, space, parsed, approves);
    }

    /** Refuses a row that states nothing, or that could be read in two ways. */
    public Row {
      person = person.isEmpty() ? "" : Names.checked("person", Names.ofPerson(person));
      team = team.isEmpty() ? "" : Names.checked("team", team);
      if (approves && role != Role.WRITER) {
        throw new BlindrelayException("An approver has the role writer.");
      } else if (space.isEmpty() != (role == null)) {
        throw new BlindrelayException("A space needs a role, and a role needs a space.");
      } else if (device.isEmpty() ? !request.isEmpty() : person.isEmpty()) {
        throw new BlindrelayException("A request needs a device, and a device needs a person.");
      } else if (role != null && person.isEmpty() == team.isEmpty()) {
        throw new BlindrelayException(
            "A role goes to either a person or a team. Put who is in a team on rows of its own.");
      } else if (role == null && device.isEmpty() && (person.isEmpty() || team.isEmpty())) {
        throw new BlindrelayException(
            "A row gives a person a device, a team or a role, or gives a team a role.");
      }
    }
  }

  /** The person has an enrolled device. */
  public static Row device(String person, String device) {
    return new Row(person, device, "", "", "", null);
  }

  /** The person has a device that joins, or has joined, by {@linkplain Invitations invitation}. */
  public static Row invited(String person, String device) {
    return new Row(person, device, BY_INVITATION, "", "", null);
  }

  /** The person is in the team. */
  public static Row member(String person, String team) {
    return new Row(person, "", "", team, "", null);
  }

  /** Everyone in the team has at least this role. */
  public static Row teamRole(String team, String space, Role role) {
    return new Row("", "", "", team, space, role);
  }

  /** The person has at least this role. */
  public static Row personRole(String person, String space, Role role) {
    return new Row(person, "", "", "", space, role);
  }
}
