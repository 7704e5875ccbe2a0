package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FleetShipTest {
  private static final String SHIP =
      "blindrelay fleet ship '%s' --dir ships "
          .formatted(Checkout.ROOT.resolve("workloads/smoke.json"));

  /** Succeeds where the command has all the rights that it needs. */
  private static final String PROBE =
      """
      mkdir lower upper work
      unshare --map-root-user --net --mount --pid --mount-proc --kill-child sh -c \\
        'ip tuntap add mode tun && mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work o lower'
      """;

  @TempDir Path dir;
  private Shell shell;

  @BeforeEach
  void open() {
    shell = new Shell(dir);
  }

  @Test
  void aCrewSyncsOverALossyLinkOrTheCommandSaysWhichRightItLacks() {
    String run = SHIP + "--set drops=null --set deadline_s=240 --set returning_devices=4";
    if (shell.run(PROBE).status() != 0) {
      shell.fails(1, run, "a ship's link needs");
      return;
    }
    JsonObject outcome =
        shell.json(run + " --link 5,5,40 --loss 1 --kill 20 --cold --lan 100 --json");

    assertThat(outcome.getAsJsonArray("violations")).isEmpty();
    assertThat(outcome.getAsJsonArray("arrivals")).hasSize(3);
    assertThat(outcome.get("lan_bytes").getAsLong()).isPositive();
    assertThat(outcome.get("killed_at").getAsDouble()).isPositive();
    for (String way : List.of("up", "down")) {
      JsonObject moved = outcome.getAsJsonObject(way);
      assertThat(moved.get("distinct").getAsLong())
          .isPositive()
          .isLessThan(moved.get("bytes").getAsLong());
    }
  }

  @Test
  void whatIsMissingIsNamed() {
    shell.fails(1, SHIP, "--set drops=null");
    shell.fails(2, SHIP + "--link 5,10", "three numbers");
    String jar = Checkout.ROOT.resolve("cli/target/blindrelay.jar").toString();
    shell.fails(
        1,
        SHIP.replace(
                "blindrelay fleet", "PATH=/nowhere $JAVA_HOME/bin/java -jar '" + jar + "' fleet")
            + "--set drops=null",
        "'unshare' on the PATH; install util-linux");
  }
}
