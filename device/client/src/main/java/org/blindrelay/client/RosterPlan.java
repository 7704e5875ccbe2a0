package org.blindrelay.client;

import java.util.List;
import org.blindrelay.access.Role;
import org.jspecify.annotations.Nullable;

/**
 * The difference between a {@link Roster} and what this device knows.
 *
 * @param warnings what the roster asks for, and applying it will not do
 * @param code names these very steps, for {@link People#apply}
 */
public record RosterPlan(List<Step> steps, List<String> warnings, String code) {
  /** A roster that removes more devices than this needs {@link People#removingUpTo}. */
  public static final int USUAL_MOST_REMOVED = 20;

  /** How many devices it removes from some space. */
  public long devicesRemoved() {
    return steps.stream()
        .filter(step -> step.kind == Kind.REMOVE)
        .map(Step::device)
        .distinct()
        .count();
  }

  /** What a step does. From {@link #GRANT} on, they change what a device can do. */
  public enum Kind {
    ENROL,
    CREATE_SPACE,
    /** A device becomes a person's, or is listed again. */
    ASSIGN,
    /** A person's device is no longer listed. It stays theirs, and has no role. */
    UNLIST,
    /** A device that is not enrolled may be {@linkplain Invitations invited}, as a person's. */
    AWAIT,
    /** It no longer may, and its invitation is withdrawn. */
    STOP_AWAITING,
    JOIN,
    LEAVE,
    /** A person's or a team's role is given, changed or taken away. */
    SET_ROLE,
    /** A person's or a team's role comes to include signing off. */
    MAKE_APPROVER,
    /** It no longer does. */
    UNMAKE_APPROVER,
    /** A device gets a role in a space, or another role. */
    GRANT,
    /** A device is removed from a space. */
    REMOVE,
    /** A device may sign off in a space. */
    APPOINT,
    /** It no longer may, though it stays a writer. */
    WITHDRAW
  }

  /** One difference. Text that does not apply is empty, and null is no role. */
  public record Step(
      Kind kind,
      String person,
      String device,
      String team,
      String space,
      @Nullable Role before,
      @Nullable Role after) {}
}
