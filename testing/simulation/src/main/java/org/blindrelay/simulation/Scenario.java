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
    long storm,
    boolean moves,
    boolean sites) {
  /** From this seed up to the next kind, removed devices erase their spaces and come back. */
  static final long FIRST_SEED_WITH_RETURNS = 50_000_000;

  /**
   * From here to the end of each million seeds, gateways often hear that the others are crowded.
   */
  static final long FIRST_SEED_WITH_CROWDS = 900_000;

  /** From this seed on, the map changes during a run. */
  static final long FIRST_SEED_WITH_MOVES = 100_000_000;

  /** From this one on, most faults are aimed at fences. */
  static final long FIRST_SEED_WITH_FENCES = 200_000_000;

  /** From this one up to the next kind, outages also last up to a minute, and notaries leave. */
  static final long FIRST_SEED_WITH_OUTAGES = 250_000_000;

  /** From this one on, documents are erased, and odd seeds have moves. */
  static final long FIRST_SEED_WITH_ERASURES = 300_000_000;

  /** From this one up to the next kind, tablets often go back to copies with unsealed memos. */
  static final long FIRST_SEED_WITH_RESEALS = 350_000_000;

  /** From this one on, there is a cold tier. Odd seeds have moves, and two in four erasures. */
  static final long FIRST_SEED_WITH_BUCKETS = 400_000_000;

  /** From here on, buckets are scrubbed every 90 days, and added nodes have none. */
  static final long FIRST_SEED_WITH_RARE_SCRUBS = 500_000_000;

  /** From here on, one partition of several stops, and stays so for a while after the storm. */
  static final long FIRST_SEED_WITH_STOPS = 900_000_000;

  /** Added to a seed of any kind, it has the tablets sync together, some through lying carriers. */
  static final long WITH_CREWS = 1_000_000_000;

  /** Added to any of those, it spreads the nodes and tablets over three sites. */
  static final long WITH_SITES = 2 * WITH_CREWS;

  /** Added to any of those, it has the tablets leave statuses. */
  static final long WITH_STATUSES = 2 * WITH_SITES;

  /** Added to a seed with no cold tier or stop, it has the organization change hosts. */
  static final long WITH_RELOCATION = 2 * WITH_STATUSES;

  /** Added to any of those, it has a mirror follow the cluster. */
  static final long WITH_MIRROR = 4 * WITH_STATUSES;

  /** Added in place of {@link #WITH_RELOCATION}, it has the host run two copies of the cluster. */
  static final long WITH_FORK = 2 * WITH_MIRROR;

  Scenario(
      Host host,
      int nodes,
      int partitions,
      int shards,
      int devices,
      long actionGap,
      long faultGap,
      long storm) {
    this(host, nodes, partitions, shards, devices, actionGap, faultGap, storm, false);
  }

  Scenario(
      Host host,
      int nodes,
      int partitions,
      int shards,
      int devices,
      long actionGap,
      long faultGap,
      long storm,
      boolean moves) {
    this(host, nodes, partitions, shards, devices, actionGap, faultGap, storm, moves, false);
  }

  /** The nodes are dealt to three zones, each of which may be put at a distance. */
  Scenario atSites() {
    return new Scenario(
        host, nodes, partitions, shards, devices, actionGap, faultGap, storm, moves, true);
  }

  Scenario withHost(Host other) {
    return new Scenario(
        other, nodes, partitions, shards, devices, actionGap, faultGap, storm, moves, sites);
  }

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

  /** Long enough for a partition to leave all its first replicas, and to return to one. */
  static Scenario drawWithMoves(Scheduler dice) {
    return new Scenario(
        dice.chance(0.8) ? Host.HONEST : Host.values()[dice.between(1, 3)],
        dice.between(4, 6),
        dice.between(1, 3),
        dice.between(1, 2),
        dice.between(3, 4),
        dice.span(900 * MILLI, 4 * SECOND),
        dice.span(700 * MILLI, 12 * SECOND),
        dice.span(12 * SECOND, 45 * SECOND),
        true);
  }

  /** Other faults are rare, or a fenced partition would hardly ever ack anything. */
  static Scenario drawWithFences(Scheduler dice) {
    return new Scenario(
        Host.HONEST,
        dice.between(3, 5),
        dice.between(1, 2),
        dice.between(1, 2),
        3,
        dice.span(900 * MILLI, 3 * SECOND),
        dice.span(3 * SECOND, 60 * SECOND),
        dice.span(15 * SECOND, 35 * SECOND),
        true);
  }

  /** Long enough for any timer of a node to run out twice. */
  static Scenario drawWithOutages(Scheduler dice) {
    return new Scenario(
        Host.HONEST,
        dice.between(4, 8),
        dice.between(1, 3),
        1,
        3,
        dice.span(3 * SECOND, 8 * SECOND),
        dice.span(10 * SECOND, 90 * SECOND),
        dice.span(50 * SECOND, 100 * SECOND),
        true);
  }

  /** Other faults are rare, or hardly a partition would serve. */
  static Scenario drawWithStop(Scheduler dice) {
    return new Scenario(
        dice.chance(0.9) ? Host.HONEST : Host.LYING_GATEWAY,
        dice.between(6, 7),
        dice.between(3, 4),
        1,
        dice.between(3, 4),
        dice.span(500 * MILLI, 2 * SECOND),
        dice.span(2 * SECOND, 30 * SECOND),
        dice.span(12 * SECOND, 25 * SECOND));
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
