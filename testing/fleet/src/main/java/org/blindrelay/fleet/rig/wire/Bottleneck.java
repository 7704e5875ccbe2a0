package org.blindrelay.fleet.rig.wire;

import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.blindrelay.fleet.net.LinkFloor;
import org.blindrelay.fleet.workload.Workload;

/** One direction of a link: random loss, then a drop-tail queue, a rate and a delay. */
final class Bottleneck {
  private final double nanosPerByte;
  private final long delayNanos;
  private final long queueNanos;
  private final double loss;
  private final SplittableRandom random;
  private long busyUntil = Long.MIN_VALUE;

  Bottleneck(Shape shape, double megabits, SplittableRandom random) {
    this.nanosPerByte = 1e9 / (megabits * LinkFloor.BYTES_PER_MEGABIT);
    this.delayNanos = Workload.nanos(shape.link().roundTripMillis() / 2000);
    this.queueNanos = Workload.nanos(shape.queueMillis() / 1000);
    this.loss = shape.lossPercent() / 100;
    this.random = random;
  }

  /** When a packet that comes now reaches the other end, unless it is dropped. */
  OptionalLong admit(int bytes, long now) {
    long turn = Math.max(busyUntil, now);
    if (turn - now > queueNanos || random.nextDouble() < loss) {
      return OptionalLong.empty();
    }
    busyUntil = turn + Math.round(bytes * nanosPerByte);
    return OptionalLong.of(busyUntil + delayNanos);
  }
}
