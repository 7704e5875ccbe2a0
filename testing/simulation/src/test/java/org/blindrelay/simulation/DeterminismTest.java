package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The modules that the simulation runs unchanged must reach the world only through it. */
class DeterminismTest {
  private static final Pattern WORLD =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/Thread\\b",
              "java/util/Timer",
              "java/util/concurrent/\\w*(Executors|Pool|Blocking|Latch|Semaphore)",
              "CompletableFuture\\.(get|join|\\w+Async):",
              "java/lang/Object\\.wait",
              "\\.parallel(Stream)?:",
              "javax?/net/",
              "java/nio/(channels|file)/",
              "java/io/File",
              "System\\.(nanoTime|currentTimeMillis)",
              "java/time/(Clock|\\w+\\.now)",
              "SecureRandom|ThreadLocalRandom|Math\\.random|Random\\.\"<init>\":\\(\\)"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "core/reconcile",
        "device/sync",
        "server/host",
        "server/gateway",
        "server/replica",
        "server/node"
      })
  void aProtocolModuleHasNoThreadSocketFileClockOrDiceOfItsOwn(String module) throws IOException {
    assertThat(usesOfTheWorld(module, module.split("/", 2)[1])).isEmpty();
  }

  @Test
  void norHaveTheRulesForTrustingAStore() throws IOException {
    assertThat(usesOfTheWorld("server/membership", "membership/trust")).isEmpty();
  }

  @Test
  void theSearchFindsThemInWhatRunsTheSyncOnARealDevice() throws IOException {
    assertThat(usesOfTheWorld("device/client", "client/sync"))
        .contains("java/lang/Thread", "System.nanoTime", "java/time/Instant.now");
  }

  /** Searches the constants of the compiled classes, which name all that they call. */
  private static List<String> usesOfTheWorld(String module, String folder) throws IOException {
    Path root = Path.of(System.getProperty("blindrelay.root"));
    StringWriter listing = new StringWriter();
    try (Stream<Path> files =
        Files.walk(root.resolve(module + "/target/classes/org/blindrelay/" + folder))) {
      Stream<String> classes = files.map(Path::toString).filter(name -> name.endsWith(".class"));
      String[] arguments = Stream.concat(Stream.of("-v"), classes).toArray(String[]::new);
      PrintWriter out = new PrintWriter(listing);
      assertThat(ToolProvider.findFirst("javap").orElseThrow().run(out, out, arguments)).isZero();
    }
    return WORLD.matcher(listing.toString()).results().map(MatchResult::group).distinct().toList();
  }
}
