package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
  @Test
  void buildsOnceWhenMissingOrStaleAndNeverRunsAStaleBuild(@TempDir Path dir) throws IOException {
    Checkout checkout = Checkout.create(dir.resolve("a checkout"));
    Path builds = checkout.dir().resolve("builds");
    Shell shell = new Shell(checkout, dir);
    shell.ok("touch 'a checkout/cli/src/main/Old.java'");

    String twoAtOnce = shell.ok("blindrelay --version & blindrelay --version; wait $!");
    assertThat(twoAtOnce.lines()).hasSize(2).allMatch(line -> line.matches("blindrelay [0-9.]+"));
    shell.ok("blindrelay --version");
    assertThat(Files.readAllLines(builds)).hasSize(1);

    shell.ok("cd 'a checkout'; rm cli/src/main/Old.java; touch broken");
    shell.fails(Exit.FAILED, "blindrelay --version", "the build failed");

    // A launcher that was killed in mid-build leaves its lock behind.
    shell.ok("cd 'a checkout'; rm broken; ln -s $$ target/launcher/lock");
    assertThat(shell.ok("blindrelay --version")).startsWith("blindrelay ");
    assertThat(Files.readAllLines(builds)).hasSize(3);
  }
}
