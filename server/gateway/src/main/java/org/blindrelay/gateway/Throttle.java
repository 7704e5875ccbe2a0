package org.blindrelay.gateway;

import java.util.function.BooleanSupplier;

/**
 * Narrows a gateway's limits in an overload, so that the backlog waits in its line and not at the
 * replicas, where live edits would wait behind it. It narrows quickly and widens slowly: replies
 * are quick again as soon as the queues have drained, and the line would refill them at once. See
 * journal/slow-nodes-and-overload.md.
 */
final class Throttle {
  private static final int HALVE_EVERY_MILLIS = 50;
  private static final int DOUBLE_EVERY_MILLIS = 1000;
  private static final int MAX_HALVINGS = 5;
  private static final int UPDATE_EVERY_MILLIS = 10;

  /** After a longer gap between updates, it is not known when the congestion began. */
  private static final int MAX_BLAMED_MILLIS = 200;

  private final BooleanSupplier congested;
  private double halvings;
  private long updatedAt;

  Throttle(BooleanSupplier congested, long now) {
    this.congested = congested;
    this.updatedAt = now;
  }

  /** Call it with each reply. */
  void update(long now) {
    double millis = (double) (now - updatedAt);
    if (millis >= UPDATE_EVERY_MILLIS) {
      updatedAt = now;
      double step =
          congested.getAsBoolean()
              ? Math.min(millis, MAX_BLAMED_MILLIS) / HALVE_EVERY_MILLIS
              : -millis / DOUBLE_EVERY_MILLIS;
      halvings = Math.max(0, Math.min(halvings + step, MAX_HALVINGS));
    }
  }

  /** What is left of a limit at present. */
  int narrow(int limit) {
    return limit >> (int) Math.ceil(halvings);
  }
}
