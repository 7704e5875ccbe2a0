package org.blindrelay.format;

/**
 * Bytes of a kind that this build does not know. A format grows only by new kinds, so that a build
 * that is too old stores none of it, and never takes it for something that has no effect.
 */
public final class NewerFormatException extends FormatException {
  private static final long serialVersionUID = 1;

  public NewerFormatException(String what) {
    super(what + " is in a format that blindrelay " + Build.VERSION + " does not know; upgrade it");
  }
}
