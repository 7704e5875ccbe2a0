package org.blindrelay.server;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Starts another JVM from this one's class path, and from its archive of classes if it has one. */
public final class ChildJvm {
  private ChildJvm() {}

  /**
   * Returns the process, yet to be started. It inherits no device's passphrase.
   *
   * @param wrappers programs that run the JVM, with their arguments
   * @param arguments the JVM's options, the main class, and its arguments
   */
  public static ProcessBuilder of(List<String> wrappers, List<String> arguments) {
    List<String> command = new ArrayList<>(wrappers);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Arrays.stream(ProcessHandle.current().info().arguments().orElse(new String[0]))
        .filter(argument -> argument.startsWith("-XX:SharedArchiveFile="))
        .forEach(command::add);
    // Otherwise each killed JVM leaves a file in the temporary folder.
    command.add("-XX:-UsePerfData");
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    // Not an argument, since only a short command line can be read back from a process.
    builder.environment().put("CLASSPATH", absoluteClassPath());
    builder.environment().keySet().removeIf(name -> name.matches("BLINDRELAY_.*(PASSPHRASE|CODE)"));
    return builder;
  }

  private static String absoluteClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
