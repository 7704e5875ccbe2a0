package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.File;
import java.io.FileOutputStream;
import java.io.FileReader;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks on the controlling terminal. {@code System.console()} will not do: it is absent as soon as
 * standard input or output is redirected, as in {@code org create NAME > org.json}.
 */
final class Terminal {
  private static final File DEVICE = new File("/dev/tty");

  private Terminal() {}

  /** Reads a line without showing it. Returns null if there is no terminal, or its input ends. */
  static @Nullable String readSecret(String prompt) {
    try (BufferedReader in = new BufferedReader(new FileReader(DEVICE, UTF_8));
        OutputStream out = new FileOutputStream(DEVICE)) {
      if (!stty("-echo")) {
        return null;
      }
      Thread onInterrupt = new Thread(() -> stty("echo"));
      Runtime.getRuntime().addShutdownHook(onInterrupt);
      try {
        out.write(prompt.getBytes(UTF_8));
        return in.readLine();
      } finally {
        stty("echo");
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
        out.write('\n');
      }
    } catch (IOException e) {
      return null;
    }
  }

  /** Whether standard output is a terminal, whatever standard input is. */
  static boolean isOutput() {
    return succeeds(new ProcessBuilder("sh", "-c", "test -t 1").inheritIO());
  }

  private static boolean stty(String setting) {
    return succeeds(new ProcessBuilder("stty", setting).redirectInput(DEVICE));
  }

  private static boolean succeeds(ProcessBuilder command) {
    try {
      return command.start().waitFor() == 0;
    } catch (IOException e) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
