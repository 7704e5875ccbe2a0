package org.blindrelay.fleet.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.blindrelay.format.BlindrelayException;

/** Runs other programs. */
public final class Programs {
  private Programs() {}

  public static boolean isInstalled(String program) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }

  public static Process start(ProcessBuilder program) {
    try {
      return program.start();
    } catch (IOException e) {
      throw new BlindrelayException("cannot run " + program.command().get(0) + ": " + e, e);
    }
  }

  /** Returns all that it printed, or throws that if it fails. */
  public static String run(List<String> command) {
    Process process = start(new ProcessBuilder(command).redirectErrorStream(true));
    try {
      process.getOutputStream().close();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
      if (process.onExit().join().exitValue() != 0) {
        throw new BlindrelayException("'" + String.join(" ", command) + "' failed: " + output);
      }
      return output;
    } catch (IOException e) {
      throw new BlindrelayException("cannot hear " + command.get(0) + ": " + e, e);
    }
  }

  public static String run(String... command) {
    return run(List.of(command));
  }
}
