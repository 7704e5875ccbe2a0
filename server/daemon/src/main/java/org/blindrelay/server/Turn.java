package org.blindrelay.server;

import java.util.concurrent.TimeUnit;

/**
 * Where a job stands in the {@link Workers}' queue: for how long later jobs may overtake it. So no
 * kind starves, and a job never waits while there is nothing else to do.
 */
enum Turn {
  /** It gains nothing by waiting, and another machine can work on it while this one does. */
  WRITE(-1),

  LOOP(0),

  /** A loop that has used up its slice lets a frame be read, forwarded and written meanwhile. */
  BUSY_LOOP(3),

  /** Last, since there is always one of these. What has been read is answered first. */
  READ(4);

  final long slackNanos;

  Turn(int slackMillis) {
    slackNanos = TimeUnit.MILLISECONDS.toNanos(slackMillis);
  }
}
