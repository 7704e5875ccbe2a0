package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.List;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.Frame;

/**
 * So few devices make no crowd. For most of the storm this has each gateway tell the others that
 * its line is long, so that they put online devices' upkeep off.
 */
final class Crowds implements Network.Tap {
  private static final long SPELL = 7 * SECOND;
  private static final int LONG_LINE_MILLIS = 60_000;

  private final World world;

  Crowds(World world) {
    this.world = world;
  }

  @Override
  public List<Frame> pass(Socket from, Frame frame) {
    if (frame.getPulse().hasCrowded()) {
      world.note(frame.getPulse().getCrowded() ? "upkeep put off" : "turn after a crowd", "");
    }
    long now = world.scheduler.now();
    boolean lies =
        now < world.scenario.storm()
            && now / SPELL % 3 != 2
            && frame.getSession() != 0
            && !frame.getDevice().isEmpty();
    return List.of(lies ? frame.toBuilder().setLineMs(LONG_LINE_MILLIS).build() : frame);
  }
}
