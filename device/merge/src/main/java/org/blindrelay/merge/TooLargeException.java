package org.blindrelay.merge;

import org.blindrelay.format.BlindrelayException;

/**
 * Something would take more than {@link Footprint#LIMIT} of this process's memory. Nothing is lost,
 * and a process with a larger heap can do it.
 */
public final class TooLargeException extends BlindrelayException {
  private static final long serialVersionUID = 1;

  /** Says what is too large, such as "the document", and what to do besides using more memory. */
  public TooLargeException(String what, String advice) {
    super(
        (what + " is too large for this device's heap of ")
            + (Runtime.getRuntime().maxMemory() >> 20)
            + (" MB; " + advice + ", or use a device with more memory"));
  }

  public static TooLargeException ofDocument() {
    return new TooLargeException("the document", "have it split into several");
  }
}
