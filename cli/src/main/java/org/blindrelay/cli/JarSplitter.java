package org.blindrelay.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The build's last step, which makes the server's jar and the device's from the full one. It
 * deletes entries from a copy, which is much quicker than compressing the libraries again.
 */
final class JarSplitter {
  private JarSplitter() {}

  /** Takes the full jar, desugars it, and writes the other two beside it. */
  public static void main(String[] args) throws IOException {
    Path full = Path.of(args[0]);
    try (FileSystem jar = FileSystems.newFileSystem(full)) {
      Desugarer.rewrite(jar.getPath("/"));
    }
    copy(full, "blindrelay-server.jar", Set.of(JarPart.COMMON, JarPart.SERVER));
    copy(full, "blindrelay-device.jar", Set.of(JarPart.COMMON, JarPart.DEVICE));
  }

  private static void copy(Path full, String name, Set<JarPart> parts) throws IOException {
    Path partial = Files.copy(full, full.resolveSibling(name + ".partial"), REPLACE_EXISTING);
    try (FileSystem jar = FileSystems.newFileSystem(partial);
        Stream<Path> tree = Files.walk(jar.getPath("/"))) {
      for (Path entry : tree.skip(1).sorted(Comparator.reverseOrder()).toList()) {
        if (!isWanted(entry, parts)) {
          Files.delete(entry);
        }
      }
    }
    Files.move(partial, full.resolveSibling(name), REPLACE_EXISTING);
  }

  private static boolean isWanted(Path entry, Set<JarPart> parts) throws IOException {
    if (!Files.isDirectory(entry)) {
      return parts.contains(JarPart.of(entry.toString().substring(1)));
    }
    try (Stream<Path> content = Files.list(entry)) {
      return content.findAny().isPresent();
    }
  }
}
