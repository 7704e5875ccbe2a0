package org.blindrelay.fleet.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import org.blindrelay.format.BlindrelayException;

/**
 * Halves a process's CPU with no privileges, as a scheduler's quota would: it is stopped for every
 * other 5 ms.
 */
public final class HalfSpeed {
  private static final long TURN_NANOS = 5_000_000;

  private HalfSpeed() {}

  /** Blocks until that time. */
  public static void until(long pid, long end) {
    // One shell sends all the signals, and lets the process go on even if this one dies.
    String script = "while read signal; do kill -$signal $0; done; kill -CONT $0";
    try {
      Process shell =
          new ProcessBuilder("sh", "-c", script, String.valueOf(pid))
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      try (Writer signals = new OutputStreamWriter(shell.getOutputStream(), UTF_8)) {
        for (boolean stop = true; Clock.now() < end; stop = !stop) {
          signals.write(stop ? "STOP\n" : "CONT\n");
          signals.flush();
          Clock.sleepUntil(Clock.now() + 1000L * (stop ? Integer.getInteger("stop") : 10000 - Integer.getInteger("stop")));
        }
      }
      shell.onExit().join();
    } catch (IOException e) {
      throw new BlindrelayException("cannot slow process " + pid + ": " + e, e);
    }
  }
}
