package org.blindrelay.merge;

import org.blindrelay.format.BlindrelayException;

/**
 * A snapshot's root or one of its sections is damaged or could not be read. A document that has
 * thrown this while applying a change refuses further use: load it again, or replay its history.
 */
public final class SnapshotException extends BlindrelayException {
  private static final long serialVersionUID = 1;

  public SnapshotException(RuntimeException cause) {
    super(
        "a snapshot cannot be used ("
            + cause.getMessage()
            + "); sync, so that the document can be built from its history",
        cause);
  }
}
