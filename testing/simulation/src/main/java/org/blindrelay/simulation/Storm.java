package org.blindrelay.simulation;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.simulation.machine.Scheduler;

/**
 * Strikes with overlapping faults until the storm ends. Each run has its own mix, and leaves most
 * kinds out, so that rare combinations get their turn.
 */
final class Storm {
  private Storm() {}

  static void start(World world, Workload workload) {
    List<Runnable> all = new ArrayList<>(new NetworkFaults(world).all());
    ServerFaults serverFaults = new ServerFaults(world, workload);
    all.addAll(serverFaults.all());
    all.addAll(new DeviceFaults(world, workload).all());
    Scheduler dice = world.scheduler;
    double share = dice.pick(List.of(0.15, 0.3, 0.6, 1.0));
    List<Runnable> mix = new ArrayList<>(List.of(dice.pick(all)));
    all.stream().filter(fault -> dice.chance(share)).forEach(mix::add);
    strikeLater(world, mix);
    DoubleLoss doubleLoss = new DoubleLoss(world);
    doubleLoss.confirmWhenDue();
    if (world.scenario.host().lies()) {
      world.network.tap(new Liar(world, world.scenario.host() == Scenario.Host.LYING_CLUSTER));
    } else if (world.scenario.host() == Scenario.Host.FORGETFUL) {
      long storm = world.scenario.storm();
      dice.at(dice.span(storm / 3, storm), serverFaults::restoreAll);
      if (!world.scenario.moves() && dice.chance(0.5)) {
        dice.at(dice.span(storm / 10, storm / 3), doubleLoss::strike);
      }
    }
  }

  private static void strikeLater(World world, List<Runnable> mix) {
    Scheduler dice = world.scheduler;
    dice.after(
        dice.random.nextInt((int) (2 * world.scenario.faultGap())),
        () -> {
          if (world.isStormy()) {
            strikeLater(world, mix);
            if (dice.chance(0.3)) {
              dice.pick(world.servers).backUp();
              dice.pick(world.tablets).backUp();
            }
            dice.pick(mix).run();
          }
        });
  }
}
