package org.blindrelay.format;

/** A failure whose message is written for the user: its cause, and what to try next. */
public class BlindrelayException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BlindrelayException(String message) {
    super(message);
  }

  public BlindrelayException(String message, Throwable cause) {
    super(message, cause);
  }
}
