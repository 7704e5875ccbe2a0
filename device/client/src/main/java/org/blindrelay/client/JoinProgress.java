package org.blindrelay.client;

/**
 * How far a device has got with its invitation.
 *
 * @param message says so in words for the user, with what to do
 */
public record JoinProgress(State state, String message) {
  /** After the first three, the invitation is refused. */
  public enum State {
    JOINED("Joined."),
    WAITING("The request is with the cluster, and waits for an administrator's device."),
    UNREACHABLE("The cluster cannot be reached yet."),
    USED("This invitation was already used by another device. Tell your administrator."),
    EXPIRED("This invitation has expired. Ask your administrator for a new one."),
    WITHDRAWN("This invitation was withdrawn or replaced. Ask your administrator for a new one."),
    MAKER_REVOKED("The device that made this invitation was revoked. Ask for a new invitation."),
    NAME_TAKEN("Another device already has this name. Tell your administrator."),
    REVOKED("This device was revoked. Keep it if it has unsent work, and ask your administrator.");

    private final String message;

    State(String message) {
      this.message = message;
    }
  }

  /** With the usual words. */
  public JoinProgress(State state) {
    this(state, state.message);
  }

  /** Whether it is worth asking again. */
  public boolean isPending() {
    return state == State.WAITING || state == State.UNREACHABLE;
  }
}
