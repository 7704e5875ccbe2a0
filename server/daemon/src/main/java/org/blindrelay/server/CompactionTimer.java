package org.blindrelay.server;

/** Says when to give the room of deleted bodies back to the disk. It counts in ticks. */
final class CompactionTimer {
  /** Saves wait for that room. */
  static final long FULL_DISK_TICKS = 4;

  private final long quietTicks;
  private final long maxPutOffTicks;
  private long deleted;
  private long ticksLeft;
  private long ticksPutOff;

  /**
   * @param quietTicks so that one compaction follows a whole scrub or move, and not each of its
   *     steps
   * @param maxPutOffTicks for deletions that never pause
   */
  CompactionTimer(long quietTicks, long maxPutOffTicks) {
    this.quietTicks = quietTicks;
    this.maxPutOffTicks = maxPutOffTicks;
    this.ticksLeft = quietTicks; // An earlier run may have ended before its turn came.
  }

  /** Call it once a tick, with how many bodies have been deleted in all. */
  boolean isDue(long deletedBodies, boolean diskHasRoom) {
    if (deletedBodies != deleted) {
      deleted = deletedBodies;
      ticksLeft = quietTicks;
    }
    if (!diskHasRoom) {
      ticksLeft = Math.min(ticksLeft, FULL_DISK_TICKS);
    }
    if (ticksLeft == 0 || (--ticksLeft > 0 && ++ticksPutOff <= maxPutOffTicks)) {
      return false;
    }
    ticksLeft = 0;
    ticksPutOff = 0;
    return true;
  }
}
