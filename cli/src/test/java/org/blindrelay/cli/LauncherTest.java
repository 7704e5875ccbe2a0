package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
  @Test
  void buildsOnceWhenMissingOrStaleAndNeverRunsAStaleBuild(@TempDir Path dir) throws IOException {
    Checkout checkout = Checkout.create(dir.resolve("a checkout"), jarsThatGreet(dir));
    Path builds = checkout.dir().resolve("builds");
    Shell shell = new Shell(checkout, dir);
    shell.ok("touch 'a checkout/cli/src/main/Old.java'");

    String twoAtOnce = shell.ok("blindrelay --version & blindrelay --version; wait $!");
    assertThat(twoAtOnce.lines()).hasSize(2).containsOnly("hello --version");
    shell.ok("blindrelay --version");
    assertThat(Files.readAllLines(builds)).hasSize(1);

    shell.ok("cd 'a checkout'; rm cli/src/main/Old.java; touch broken");
    shell.fails(Exit.FAILED, "blindrelay --version", "the build failed");

    // A launcher that was killed in mid-build leaves its lock behind.
    shell.ok("cd 'a checkout'; rm broken; ln -s $$ target/launcher/lock");
    assertThat(shell.ok("blindrelay --version")).isEqualTo("hello --version\n");
    assertThat(Files.readAllLines(builds)).hasSize(3);

    shell.ok("mkdir -p 'a checkout/core/format/src/main'; blindrelay --version");
    assertThat(Files.readAllLines(builds)).as("a module within a group").hasSize(4);
  }

  /** Stands in for the product, whose start-up training would take seconds at each build. */
  static final class Greeter {
    public static void main(String[] args) {
      System.out.println("hello " + args[0]);
    }

    private Greeter() {}
  }

  private static Path jarsThatGreet(Path dir) throws IOException {
    Manifest manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.put(Attributes.Name.MAIN_CLASS, Greeter.class.getName());
    attributes.put(
        Attributes.Name.CLASS_PATH,
        Greeter.class.getProtectionDomain().getCodeSource().getLocation().toString());
    for (String name : new String[] {"blindrelay", "blindrelay-server", "blindrelay-device"}) {
      new JarOutputStream(Files.newOutputStream(dir.resolve(name + ".jar")), manifest).close();
    }
    return dir;
  }
}
