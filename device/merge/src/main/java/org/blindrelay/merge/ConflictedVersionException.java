package org.blindrelay.merge;

import org.blindrelay.format.BlindrelayException;

/** Going back would write, as if it were settled, something that only a merge had made. */
public final class ConflictedVersionException extends BlindrelayException {
  private static final long serialVersionUID = 1;

  private final String pointer;

  public ConflictedVersionException(String pointer) {
    super(
        ("that version had a conflict at " + Json.abbreviate(pointer) + ", so what it shows there")
            + " may be nobody's words; go back to another version, or confirm this one");
    this.pointer = pointer;
  }

  /** Where the conflict was in that version. */
  public String pointer() {
    return pointer;
  }
}
