package org.blindrelay.fleet.rig.wire;

import org.blindrelay.fleet.workload.Workload;

/**
 * What a link does to packets.
 *
 * @param lossPercent lost at random, each way
 * @param queueMillis a packet that would wait longer for its turn is dropped
 */
public record Shape(Workload.Link link, double lossPercent, double queueMillis) {
  /** For steps that are not timed. */
  public static final Shape OPEN = new Shape(new Workload.Link(1000, 1000, 0, true), 0, 200);

  /** One round trip, and at least 200 ms. */
  public static double usualQueueMillis(Workload.Link link) {
    return Math.max(200, link.roundTripMillis());
  }
}
