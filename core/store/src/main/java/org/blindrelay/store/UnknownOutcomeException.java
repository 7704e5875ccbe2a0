package org.blindrelay.store;

import java.nio.file.Path;

/** A commit failed, and so did taking it back. It does not show now, but may after a restart. */
public final class UnknownOutcomeException extends StoreException {
  private static final long serialVersionUID = 1;

  public UnknownOutcomeException(Path store, Throwable cause) {
    super(
        ("the disk that holds " + store + " failed in mid-write (" + cause.getMessage() + "), and")
            + " that write may yet show after a restart; check the disk, and look before you"
            + " repeat it",
        cause);
  }
}
