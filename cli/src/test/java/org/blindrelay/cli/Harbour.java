package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.blindrelay.server.LocalCluster;

/**
 * What the quick start leaves behind, short of its last lines: a cluster in {@code c}, and devices
 * in {@code admin} and {@code t1}, which is a writer in the space {@code aurora}.
 */
final class Harbour {
  private Harbour() {}

  /** The example's commands, up to the one that prints the document, on ports that are free. */
  static String example() throws IOException {
    List<String> lines =
        Files.readAllLines(Checkout.ROOT.resolve("docs/quick-start.md")).stream()
            .dropWhile(line -> !line.contains("org create"))
            .toList();
    int last = lines.indexOf("blindrelay --home t1 doc get aurora survey-2027");
    return String.join("\n", lines.subList(0, last + 1))
        .replace("7400", String.valueOf(LocalCluster.freeBasePort()));
  }

  /** A script that enrols a device, whose folder has its name, and gives it a role in aurora. */
  static String enrol(String name, String role) {
    return """
        blindrelay --home NAME device request NAME > NAME-request.json
        blindrelay --home admin device enroll NAME-request.json > NAME-invite.json
        blindrelay --home NAME device join NAME-invite.json
        blindrelay --home admin space add aurora NAME --role ROLE
        blindrelay --home admin sync
        """
        .replace("NAME", name)
        .replace("ROLE", role);
  }

  static void stop(Path dir) {
    if (LocalCluster.exists(dir.resolve("c"))) {
      LocalCluster.open(dir.resolve("c")).down();
    }
  }
}
