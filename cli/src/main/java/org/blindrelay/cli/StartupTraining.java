package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipFile;
import org.blindrelay.server.Disk;

/**
 * Does what the everyday commands of a jar do. The launcher runs this once for each jar, and the
 * JVM archives the classes that it loads, so that later commands start sooner.
 */
final class StartupTraining {
  /** What a sync with a cluster needs, which a jar that has only one side of it cannot rehearse. */
  private static final Pattern PROTOCOL =
      Pattern.compile(
          "(org/blindrelay/(wire|reconcile|sync|client/sync|gateway|replica)/.*)\\.class");

  private StartupTraining() {}

  public static void main(String[] args) throws IOException {
    Path dir = Files.createTempDirectory("blindrelay-training-");
    try {
      if (Commands.HAS_DEVICE) {
        DeviceTraining.run(dir);
      } else {
        NodeTraining.run(dir);
      }
      loadProtocol();
    } finally {
      Disk.deleteTree(dir);
    }
    System.exit(Exit.OK);
  }

  private static void loadProtocol() throws IOException {
    try (ZipFile jar = new ZipFile(System.getProperty("java.class.path"))) {
      jar.stream()
          .map(entry -> PROTOCOL.matcher(entry.getName()))
          .filter(Matcher::matches)
          .forEach(name -> Class.forName(Main.class.getModule(), name.group(1).replace('/', '.')));
    }
  }
}
