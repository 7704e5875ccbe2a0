package org.blindrelay.fleet.net;

import org.blindrelay.fleet.workload.Workload;

/** The capacity and delay of one device's link, or of a whole ship's. */
public final class Line {
  final Pacer up;
  final Pacer down;
  final long roundTripNanos;

  public Line(Workload.Link link) {
    this(
        new Pacer(link.upMbit()),
        new Pacer(link.downMbit()),
        Workload.nanos(link.roundTripMillis() / 1000));
  }

  Line(Pacer up, Pacer down, long roundTripNanos) {
    this.up = up;
    this.down = down;
    this.roundTripNanos = roundTripNanos;
  }

  /** Queues bytes from a device, and returns the {@code nanoTime} at which they will have left. */
  public long sent(int bytes) {
    return up.reserve(bytes, System.nanoTime());
  }

  /** The same for bytes to a device, with the whole round trip. */
  public long received(int bytes) {
    return down.reserve(bytes, System.nanoTime()) + roundTripNanos;
  }
}
