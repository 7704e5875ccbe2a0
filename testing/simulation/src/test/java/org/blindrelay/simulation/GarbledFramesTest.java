package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.blindrelay.simulation.machine.Scheduler;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Fuzzes the frame handlers of nodes and devices together. Nothing may throw or spin. */
@Tag("slow")
class GarbledFramesTest {
  static LongStream seeds() {
    return LongStream.range(0, 12L * Integer.getInteger("fuzz.scale", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noFrameMakesAHandlerFail(long seed) {
    Scheduler dice = new Scheduler(seed, null);
    long storm = 20 * Scheduler.SECOND;
    // A host that signs lies, so that the run is not judged on acks or freshness.
    World world =
        new World(
            dice,
            new Scenario(
                Scenario.Host.LYING_CLUSTER, 4, 2, 1, 3, Scheduler.SECOND / 2, storm, storm));
    Founding.populate(world, image -> Tablet.anywhere(world, image));
    new Workload(world).start();
    dice.sleep(2 * Scheduler.SECOND);
    world.network.tap(new Garbler(world));

    dice.sleep(storm - dice.now());

    assertThat(world.counts).containsKey("garbled");
  }
}
