package org.blindrelay.fleet.net;

import org.blindrelay.fleet.workload.Workload;

/** The least that a sync can take, for bytes that must each cross a link once. */
public record LinkFloor(Workload.Link link, long bytesUp, long bytesDown) {
  public static final double BYTES_PER_MEGABIT = 125_000;
  private static final int ROUND_TRIPS = 5;

  /** Five round trips, and the bytes of the slower direction. */
  public double seconds() {
    return ROUND_TRIPS * link.roundTripMillis() / 1000
        + Math.max(bytesUp / link.upMbit(), bytesDown / link.downMbit()) / BYTES_PER_MEGABIT;
  }

  /** What a ship may take: 1.3 times the floor, plus six round trips and 2 s. */
  public double goalSeconds() {
    return 1.3 * seconds() + 6 * link.roundTripMillis() / 1000 + 2;
  }
}
