package org.blindrelay.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.blindrelay.format.BlindrelayException;

/** The command line that runs one node in a JVM of its own, from this JVM's class path. */
final class NodeCommand {
  /** A file that says where to dial each node, in place of the map's address. */
  static final String ROUTES_PROPERTY = "blindrelay.routes";

  /** If true, the node stops at the end of its input: when whoever started it has gone. */
  static final String OWNED_PROPERTY = "blindrelay.owned";

  private static final String MAIN = "org.blindrelay.server.ServerMain";
  private static final String JVM_OPTIONS = "jvm.options";
  private static final String DIRECTIVES = "compiler.json";

  private NodeCommand() {}

  /** How the command line ends, which tells this node's process from any other. */
  static String signature(NodeDirectory node) {
    return MAIN + " " + node.path();
  }

  static ProcessBuilder of(
      NodeDirectory node, int number, LocalCluster.Options options, List<String> properties) {
    List<String> wrappers = new ArrayList<>();
    if (isInstalled("setsid")) {
      wrappers.add("setsid"); // Out of reach of the terminal's Ctrl-C and hang-up.
    }
    if (!options.cpuSets().isEmpty()) {
      if (!isInstalled("taskset")) {
        throw new BlindrelayException("confining nodes to cores needs taskset; install util-linux");
      }
      wrappers.addAll(List.of("taskset", "-c", options.cpuSets().get(number)));
    }
    List<String> command = new ArrayList<>();
    resource(JVM_OPTIONS).lines().filter(line -> line.startsWith("-")).forEach(command::add);
    if (System.getProperty("os.name").equals("Linux")) {
      command.add("-XX:+UseTransparentHugePages"); // Other JVMs refuse it.
    }
    placeDirectives(node.path().resolve(DIRECTIVES));
    command.add("-XX:CompilerDirectivesFile=" + DIRECTIVES);
    command.add("-Xmx" + options.memoryMib() / 2 + "m");
    command.addAll(options.jvmOptions());
    command.addAll(properties);
    command.addAll(List.of(MAIN, node.path().toString()));
    ProcessBuilder builder = ChildJvm.of(wrappers, command).directory(node.path().toFile());
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    return builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(node.log().toFile()));
  }

  /** The JVM reads them only from a file. A restart writes nothing, since the disk may be full. */
  private static void placeDirectives(Path file) {
    String directives = resource(DIRECTIVES);
    if (!Files.exists(file) || !Disk.read(file).equals(directives)) {
      Disk.write(file, directives);
    }
  }

  private static String resource(String name) {
    try (InputStream in = NodeCommand.class.getResourceAsStream(name)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isInstalled(String program) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }
}
