package org.blindrelay.client;

import org.blindrelay.format.BlindrelayException;

/**
 * A document has no attachment of that name. It may have been listed a moment ago: a sync in the
 * background can bring an edit that detaches it, or the removal of its author.
 */
public final class NoSuchAttachmentException extends BlindrelayException {
  private static final long serialVersionUID = 1;

  public NoSuchAttachmentException(String message) {
    super(message);
  }
}
