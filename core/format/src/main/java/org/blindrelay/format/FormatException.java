package org.blindrelay.format;

/** Bytes that are malformed, over a limit, not in their one encoding, or wrongly signed. */
public class FormatException extends BlindrelayException {
  private static final long serialVersionUID = 1;

  public FormatException(String message) {
    super(message);
  }

  public FormatException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Throws unless the condition holds. */
  public static void check(boolean condition, String problem) {
    if (!condition) {
      throw new FormatException(problem);
    }
  }
}
