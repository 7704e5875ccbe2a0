package org.blindrelay.fleet.rig;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.fleet.host.Programs;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.Disk;

/**
 * The release or checkout whose nodes and tablets are timed.
 *
 * @param jars the folder with its three jars
 */
public record Build(String jars, String version) {
  private static final String FULL = "blindrelay";
  private static final String SERVER = "blindrelay-server";
  private static final String DEVICE = "blindrelay-device";

  /** The one that this process runs from. */
  public static Build own() {
    return in(Path.of(System.getProperty("java.class.path")).toAbsolutePath().resolveSibling(""));
  }

  /** A checkout is built first, if it must be. */
  public static Build of(Path launcher) {
    Path real = Disk.attempt("find", launcher, launcher::toRealPath);
    Programs.run(real.toString(), "--version");
    Path released = real.resolveSibling("lib");
    return in(Files.isDirectory(released) ? released : real.resolveSibling("target/launcher"));
  }

  private static Build in(Path folder) {
    for (String name : List.of(FULL, SERVER, DEVICE)) {
      if (!Files.exists(folder.resolve(name + ".jar"))) {
        throw new BlindrelayException(
            folder + " lacks " + name + ".jar, which a timed build needs");
      }
    }
    String said = Programs.run(java(), "-jar", folder.resolve(SERVER + ".jar") + "", "--version");
    return new Build(folder.toString(), said.substring(said.lastIndexOf(' ') + 1));
  }

  /** Sets this process's network up as the build's service would. That of 0.5.0 sets nothing. */
  void tuneNetwork() {
    Path root = Path.of(jars, Path.of(jars).endsWith("lib") ? ".." : "../..");
    Path script = root.resolve("deploy/tune-network");
    if (Files.exists(script)) {
      Programs.run(script.toString());
    }
  }

  /** Runs one of its {@code cluster} commands. */
  void cluster(String verb, Path dir) {
    Programs.run(java(), "-jar", file(SERVER + ".jar"), "cluster", verb, "--dir=" + dir);
  }

  /**
   * The command that runs one of this process's classes on the build's device jar.
   *
   * @param scratch a folder for a copy of the class
   */
  List<String> onDevice(Class<?> main, Path scratch, List<String> flags) {
    List<String> all = new ArrayList<>(flags);
    all.add("-XX:SharedArchiveFile=" + file(DEVICE + ".jsa"));
    // An archive of classes is used only if its jar comes first.
    return command(all, file(DEVICE + ".jar"), copy(main, scratch), main);
  }

  /** The same on its full jar, which may have a class of that name too. */
  List<String> onFull(Class<?> main, Path scratch) {
    return command(List.of(), copy(main, scratch), file(FULL + ".jar"), main);
  }

  private static List<String> command(
      List<String> flags, String first, String second, Class<?> main) {
    return Stream.of(
            List.of(java(), "-Xlog:disable", "-XX:-DontCompileHugeMethods", "-XX:-UsePerfData"),
            flags,
            List.of("-cp", first + File.pathSeparator + second, main.getName()))
        .flatMap(List::stream)
        .toList();
  }

  private static String copy(Class<?> main, Path scratch) {
    Path root = scratch.resolve("classes");
    for (Class<?> member : main.getNestMembers()) {
      String name = member.getName().replace('.', '/') + ".class";
      Path file = root.resolve(name);
      Disk.attempt(
          "write",
          file,
          () -> {
            Files.createDirectories(file.resolveSibling(""));
            try (InputStream in = requireNonNull(main.getResourceAsStream("/" + name))) {
              return Files.write(file, in.readAllBytes());
            }
          });
    }
    return root.toString();
  }

  private String file(String name) {
    return Path.of(jars, name).toString();
  }

  private static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }
}
