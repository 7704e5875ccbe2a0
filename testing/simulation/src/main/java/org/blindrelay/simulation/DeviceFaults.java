package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.Scheduler;
import org.blindrelay.wire.Frame;

/** What befalls devices. */
final class DeviceFaults {
  private static final int MAX_CLONES = 2;
  private static final List<Predicate<Frame>> MOMENTS =
      List.of(frame -> frame.getRead().getLeaseMs() > 0, Frame::hasPut);

  private final World world;
  private final Scheduler dice;
  private final Workload workload;

  DeviceFaults(World world, Workload workload) {
    this.world = world;
    this.dice = world.scheduler;
    this.workload = workload;
  }

  List<Runnable> all() {
    List<Predicate<Frame>> moments = new ArrayList<>(MOMENTS);
    if (world.tablets.stream().anyMatch(Tablet::isInCrew)) {
      moments.add(frame -> frame.getCrew().hasTidings());
      moments.add(frame -> frame.getCrew().hasBoarding());
    }
    return new Ambushes<>(world, world.tablets, tablet -> tablet.run().program, moments)
        .arm(
            List.of(
                this::crash,
                tablet -> duringFsync(tablet, this::crash),
                this::sleep,
                this::sleep,
                tablet -> duringFsync(tablet, this::sleep),
                this::restore,
                this::cloneIt,
                this::fillDisk,
                this::rot));
  }

  private void duringFsync(Tablet tablet, Consumer<Tablet> fault) {
    Runnable strike =
        () -> {
          world.note("device struck during an fsync", tablet);
          fault.accept(tablet);
        };
    tablet.image().disk().duringNextFsync(world.ifStormy(strike));
  }

  private void crash(Tablet tablet) {
    world.note("device crashes", tablet);
    tablet.crash(world.endOfFault(5 * MILLI, SECOND));
  }

  private void sleep(Tablet tablet) {
    world.note("device sleeps", tablet);
    tablet.run().program.pauseUntil(world.endOfFault(100 * MILLI, 10 * SECOND));
  }

  private void restore(Tablet tablet) {
    world.note("device restored", tablet);
    tablet.restore(world.endOfFault(5 * MILLI, SECOND));
  }

  private void cloneIt(Tablet tablet) {
    if (world.tablets.size() < world.scenario.devices() + MAX_CLONES) {
      Tablet.Image image = dice.chance(0.5) ? tablet.image().copy() : tablet.oldImage();
      Tablet clone = Tablet.anywhere(world, image);
      world.tablets.add(clone);
      if (tablet.isInCrew()) {
        clone.joinCrew();
      }
      world.note("device cloned", tablet + " as " + clone);
      workload.drive(clone);
    }
  }

  private void fillDisk(Tablet tablet) {
    world.note("device disk full", tablet);
    long until = world.endOfFault(200 * MILLI, 4 * SECOND);
    tablet.image().disk().failingUntil(until);
    if (dice.chance(0.5)) {
      tablet.image().disk().fullUntil(until);
    }
  }

  /** A device's rows are encrypted, so rot there never goes unnoticed when it is read. */
  private void rot(Tablet tablet) {
    Disk disk = tablet.image().disk();
    for (ByteString body : disk.bodies()) {
      if (dice.chance(0.15) && FaultModel.mayRot(world, body)) {
        world.note("device body rots", tablet + " " + world.ledger.nameOf(body));
        world.rottedOnTablets.add(body);
        disk.rot(body, Disk.Rot.FAILS_CHECKSUM);
      }
    }
    if (tablet.isInCrew() && dice.chance(0.5)) {
      tablet.salvage(world.endOfFault(5 * MILLI, SECOND));
    }
  }
}
