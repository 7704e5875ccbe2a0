package org.blindrelay.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.blindrelay.server.Disk;

/**
 * A small stand-in for the repository: the real launcher, and an {@code mvn} that delivers the jars
 * that this build has just packaged. Running Maven itself would rewrite the classes under test.
 */
record Checkout(Path dir) {
  static final Path ROOT = Path.of(System.getProperty("blindrelay.root"));

  private static final String NODE_OPTIONS =
      "server/daemon/src/main/resources/org/blindrelay/server";

  private static Checkout shared;

  static Checkout create(Path dir, Path jars) throws IOException {
    Checkout checkout = new Checkout(dir);
    Files.createDirectories(checkout.bin());
    Files.createDirectories(dir.resolve("cli/src/main"));
    Files.createDirectories(dir.resolve("cli/target"));
    Files.writeString(dir.resolve("pom.xml"), "");
    Files.writeString(dir.resolve("cli/pom.xml"), "");
    Files.copy(
        ROOT.resolve("blindrelay"), dir.resolve("blindrelay"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.createSymbolicLink(checkout.bin().resolve("blindrelay"), Path.of("../blindrelay"));
    Path mvn = checkout.bin().resolve("mvn");
    Files.writeString(
        mvn,
        """
        #!/bin/sh
        echo built | tee -a builds
        test ! -e broken && ln -sf '%s'/blindrelay*.jar cli/target
        """
            .formatted(jars));
    if (!mvn.toFile().setExecutable(true)) {
      throw new IOException("cannot make " + mvn + " executable");
    }
    return checkout;
  }

  /** One checkout, already built, for all the tests in this JVM that only run commands. */
  static synchronized Checkout shared() {
    if (shared == null) {
      try {
        Path dir = ROOT.resolve("cli/target/checkout-" + ProcessHandle.current().pid());
        Disk.deleteTree(dir);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> Disk.deleteTree(dir)));
        shared = create(dir, ROOT.resolve("cli/target"));
        Files.createDirectories(dir.resolve(NODE_OPTIONS).getParent());
        Files.createSymbolicLink(dir.resolve(NODE_OPTIONS), ROOT.resolve(NODE_OPTIONS));
        new Shell(shared, dir).ok("blindrelay --version");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return shared;
  }

  /** To put on the PATH. */
  Path bin() {
    return dir.resolve("bin");
  }
}
