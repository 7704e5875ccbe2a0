package org.blindrelay.store;

import org.blindrelay.format.BlindrelayException;

/** The disk is full or failing. */
public class StoreException extends BlindrelayException {
  private static final long serialVersionUID = 1;

  public StoreException(String message) {
    super(message);
  }

  public StoreException(String message, Throwable cause) {
    super(message, cause);
  }
}
