package org.blindrelay.simulation;

import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.blindrelay.replica.cold.ColdPolicy;
import org.blindrelay.simulation.check.Durability;
import org.blindrelay.simulation.machine.ObjectStore;
import org.blindrelay.simulation.machine.Scheduler;

/**
 * A run's cold tier, and its faults. Both buckets may fail at once in any passing way. One loses a
 * pack only while the other has it.
 */
final class Buckets implements Durability.ColdTier {
  private static final long REAL_SCRUB_PERIOD_MILLIS = TimeUnit.DAYS.toMillis(90);

  final ObjectStore first;
  final ObjectStore second;
  final ColdPolicy policy;

  private final World world;
  private final Scheduler dice;

  /** Parts that both buckets once had, and of which a fault then destroyed one copy. */
  private final Set<ByteString> harmed = new HashSet<>();

  private final Set<ObjectStore> haveLied = new HashSet<>();

  Buckets(World world, long latency, long afterMillis, long scrubPeriodMillis) {
    this(
        world,
        new ObjectStore(world.scheduler, "first", latency),
        new ObjectStore(world.scheduler, "second", latency),
        new ColdPolicy(
            afterMillis,
            16 << 20,
            16 << 20,
            scrubPeriodMillis,
            () -> world.scheduler.now() / MILLI));
  }

  Buckets(World world, ObjectStore first, ObjectStore second, ColdPolicy policy) {
    this.world = world;
    this.dice = world.scheduler;
    this.first = first;
    this.second = second;
    this.policy = policy;
  }

  /** So hasty that it meets uploads, pulls, moves and repairs half way. */
  static Buckets draw(World world) {
    Scheduler dice = world.scheduler;
    return new Buckets(
        world, dice.span(MILLI, 200 * MILLI), dice.between(0, 2000), dice.between(1000, 10_000));
  }

  /** No run lasts until the next scrub, so that cannot hide a pack that a refill left out. */
  static Buckets drawWithRealScrubPeriod(World world) {
    Scheduler dice = world.scheduler;
    return new Buckets(
        world, dice.span(MILLI, 200 * MILLI), dice.between(0, 2000), REAL_SCRUB_PERIOD_MILLIS);
  }

  @Override
  public boolean keeps(ByteString part) {
    return hasTwoCopies(part)
        || (harmed.contains(part) && (first.holdsIntact(part) || second.holdsIntact(part)));
  }

  @Override
  public boolean hasTwoCopies(ByteString part) {
    return first.holdsIntact(part) && second.holdsIntact(part);
  }

  /** If both have given wrong answers, a node may rightly have taken a part for unreadable. */
  boolean haveBothLied() {
    return haveLied.size() == 2;
  }

  void strikeLater() {
    dice.after(
        dice.span(500 * MILLI, 8 * SECOND),
        world.ifStormy(
            () -> {
              strike(dice.pick(List.of(first, second)));
              strikeLater();
            }));
  }

  private void strike(ObjectStore bucket) {
    if (dice.chance(0.6)) {
      ObjectStore.Fault fault = dice.pick(List.of(ObjectStore.Fault.values()));
      world.note("bucket: " + fault, bucket);
      bucket.fail(fault, world.endOfFault(200 * MILLI, 6 * SECOND));
      if (fault == ObjectStore.Fault.RETURNS_WRONG_BYTES) {
        haveLied.add(bucket);
      }
    } else {
      // The loss of a single pack shows only in the next scrub.
      destroy(bucket, dice.chance(0.3) || policy.scrubPeriodMillis() == REAL_SCRUB_PERIOD_MILLIS);
    }
  }

  void destroy(ObjectStore bucket, boolean all) {
    ObjectStore other = bucket.equals(first) ? second : first;
    for (String pack : bucket.packs()) {
      if (!other.partsOf(pack).isEmpty() && (all || dice.chance(0.5))) {
        haveLied.add(bucket);
        harmed.addAll(bucket.partsOf(pack));
        boolean rots = !all && dice.chance(0.5);
        world.note(rots ? "bucket's pack rots" : "bucket loses a pack", bucket + " " + pack);
        if (rots) {
          bucket.rot(pack);
        } else {
          bucket.lose(pack);
        }
      }
    }
    if (all) {
      world.note("bucket emptied", bucket);
      bucket.lose("label");
    }
  }
}
