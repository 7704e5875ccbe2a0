package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import org.blindrelay.simulation.machine.Scheduler;

/**
 * The shape of one run. Times are in microseconds.
 *
 * @param actionGap the mean wait between two of one device's actions
 * @param faultGap the mean wait between two faults
 * @param storm how long the faults and the load go on
 */
record Scenario(
    Host host,
    int nodes,
    int partitions,
    int shards,
    int devices,
    long actionGap,
    long faultGap,
    long storm) {

  /** How far the host can be trusted during the storm, and so which promises apply. */
  enum Host {
    /** All of P1 to P4 hold. */
    HONEST,
    /** Frames to devices are tampered with, but nobody has a replica's key. */
    LYING_GATEWAY,
    /** The liar also signs with every replica's key. P2 and P3 hold. */
    LYING_CLUSTER,
    /** Every server may be restored from a backup at once. P2 and P3 hold. */
    FORGETFUL;

    boolean keepsAcks() {
      return this == HONEST || this == LYING_GATEWAY;
    }

    boolean lies() {
      return this == LYING_GATEWAY || this == LYING_CLUSTER;
    }
  }

  /** Most runs are long enough for replicas to restart twice. Some are short and busy instead. */
  static Scenario draw(Scheduler dice) {
    boolean busy = dice.chance(0.15);
    return new Scenario(
        dice.chance(0.76) ? Host.HONEST : Host.values()[dice.between(1, 3)],
        dice.between(3, 5),
        dice.between(1, 3),
        dice.between(1, 2),
        dice.between(3, 4),
        busy ? dice.span(150 * MILLI, 500 * MILLI) : dice.span(900 * MILLI, 3 * SECOND),
        dice.span(150 * MILLI, 2 * SECOND),
        busy ? dice.span(2 * SECOND, 6 * SECOND) : dice.span(8 * SECOND, 20 * SECOND));
  }
}
