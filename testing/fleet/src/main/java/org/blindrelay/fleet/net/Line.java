package org.blindrelay.fleet.net;

import org.blindrelay.fleet.workload.Workload;

/** The capacity and delay of one device's link, or of a whole ship's. */
public final class Line {
  final Pacer up;
  final Pacer down;
  final long roundTripNanos;

  public Line(Workload.Link link) {
    up = new Pacer(link.upMbit());
    down = new Pacer(link.downMbit());
    roundTripNanos = Workload.nanos(link.roundTripMillis() / 1000);
  }
}
