package org.blindrelay.server;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The node's log, on standard error: a time and a message on each line. */
final class Log {
  private Log() {}

  /** A message may quote a client, which must not be able to forge a line. */
  static void line(String message) {
    System.err.println(
        Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message.replaceAll("\\p{Cntrl}", " "));
  }

  @SuppressWarnings("CatchAndPrintStackTrace") // Standard error is the log.
  static void bug(String message, Throwable cause) {
    line(message);
    cause.printStackTrace();
  }
}
