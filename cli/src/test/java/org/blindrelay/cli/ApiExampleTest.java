package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiExampleTest {
  @Test
  void theManualsExampleRunsAndPrintsWhatItSays(@TempDir Path dir) throws IOException {
    String manual = Files.readString(Checkout.ROOT.resolve("docs/guides/api.md"));
    String source = manual.split("```java\n", 2)[1].split("```", 2)[0];
    Files.writeString(dir.resolve("Example.java"), source);
    Path jar = Checkout.ROOT.resolve("cli/target/blindrelay.jar");

    assertThat(new Shell(dir).ok("\"$JAVA_HOME/bin/java\" -cp '" + jar + "' Example.java").lines())
        .containsExactlyInAnyOrder(
            "admin wrote \"pitted\"",
            "tablet-1 wrote \"cracked\"",
            "{\"frame12\":\"pitted and cracked\",\"hours\":5}");
  }

  /** release/check also builds it with Maven, against the published library. */
  @Test
  void theExampleProjectRunsOnThePublicApi(@TempDir Path dir) throws IOException {
    Path source = Checkout.ROOT.resolve("example/src/main/java/org/example/Inspection.java");
    assertThat(Files.readString(source)).doesNotContainPattern("client\\.[a-z]|core\\(");
    Path jar = Checkout.ROOT.resolve("cli/target/blindrelay.jar");

    String java = "\"$JAVA_HOME/bin/java\" -Djava.io.tmpdir=. -cp '" + jar + "' '" + source + "'";
    assertThat(new Shell(dir).ok(java))
        .contains("survey: {\"frame12\":\"pitted and cracked\"", "4 changes are not saved yet");
  }
}
