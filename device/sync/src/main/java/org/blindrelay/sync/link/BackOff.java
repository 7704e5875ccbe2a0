package org.blindrelay.sync.link;

import java.time.Duration;
import java.util.Random;
import org.blindrelay.sync.Waits;

/** Waits that double, each drawn from the upper half so that a fleet does not return in step. */
public final class BackOff {
  private final long firstMillis;
  private final long longestMillis;
  private final Random random;
  private long ceilingMillis;

  public BackOff(Duration first, Duration longest, Random random) {
    this.firstMillis = Waits.millis(first);
    this.longestMillis = Waits.millis(longest);
    this.random = random;
    this.ceilingMillis = firstMillis;
  }

  public long nextMillis() {
    long wait = ceilingMillis - (long) (random.nextDouble() * ceilingMillis / 2);
    ceilingMillis = ceilingMillis > longestMillis / 2 ? longestMillis : ceilingMillis * 2;
    return wait;
  }

  public void reset() {
    ceilingMillis = firstMillis;
  }
}
