package org.blindrelay.merge;

import org.blindrelay.format.BlindrelayException;

/** An edit cannot be taken back exactly, so nothing was written. */
public final class UndoRefusedException extends BlindrelayException {
  private static final long serialVersionUID = 1;

  /** Why an undo was refused. */
  public enum Reason {
    /** A place is no longer as the edit left it, or a row that it removed is already back. */
    CHANGED("what it wrote has been changed since; edit the document instead"),
    /** A place that the edit changed has a conflict now. */
    IN_CONFLICT("what it wrote has a conflict; choose a version there"),
    /** The edit settled a conflict, or was made inside one. */
    MADE_IN_CONFLICT("it was made where there was a conflict; edit the document instead"),
    /** The edit replaced work that has been held since, which no undo may bring back. */
    HELD("it replaced work that has since been held; edit the document instead"),
    /** The edit left everything as it was. */
    NO_EFFECT("it changed nothing");

    private final String words;

    Reason(String words) {
      this.words = words;
    }
  }

  private final Reason reason;

  public UndoRefusedException(Reason reason) {
    super("the undo did not take the edit back, because " + reason.words);
    this.reason = reason;
  }

  public Reason reason() {
    return reason;
  }
}
