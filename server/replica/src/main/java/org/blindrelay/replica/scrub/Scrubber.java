package org.blindrelay.replica.scrub;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.blindrelay.reconcile.Loop;

/**
 * Paces the scrubs of one loop's partitions. It takes short steps, and while devices keep the loop
 * busy it skips nine in ten, so syncs hardly notice it and it still ends under any load.
 */
public final class Scrubber {
  private static final int STEP_COST = 64 * 1024;
  private static final int MAX_SKIPPED_STEPS = 9;

  /** Also the wait after a start, when the node is cold and has better things to do. */
  private static final long MAX_REST_MILLIS = 10 * 60 * 1000;

  private final Loop loop;
  private final ScrubPolicy policy;
  private final Supplier<List<Scrub>> scrubs;
  private final LongSupplier requests;
  private long agedAt;
  private long savedAt;
  private long requestsSeen;
  private int skipped;
  private int turn;

  /**
   * Makes one that has yet to start.
   *
   * @param scrubs those of the replicas that vote now
   * @param requests how many requests of devices the loop has served
   */
  public Scrubber(
      Loop loop, ScrubPolicy policy, Supplier<List<Scrub>> scrubs, LongSupplier requests) {
    this.loop = loop;
    this.policy = policy;
    this.scrubs = scrubs;
    this.requests = requests;
  }

  /** Call it from the loop. */
  public void start() {
    agedAt = loop.nowMillis();
    savedAt = agedAt;
    loop.after(restMillis(), this::tick);
  }

  private long restMillis() {
    return Math.min(MAX_REST_MILLIS, policy.periodMillis());
  }

  private void tick() {
    long now = loop.nowMillis();
    List<Scrub> all = scrubs.get();
    all.forEach(scrub -> scrub.age(now - agedAt));
    agedAt = now;
    if (now - savedAt >= MAX_REST_MILLIS) {
      savedAt = now;
      all.forEach(Scrub::save);
    }
    List<Scrub> due = all.stream().filter(scrub -> scrub.isDue(policy)).toList();
    loop.after(due.isEmpty() ? restMillis() : millisFor(stepUnlessBusy(due)), this::tick);
  }

  private long stepUnlessBusy(List<Scrub> due) {
    boolean busy = requests.getAsLong() != requestsSeen;
    requestsSeen = requests.getAsLong();
    if (busy && skipped++ < MAX_SKIPPED_STEPS) {
      return STEP_COST;
    }
    skipped = 0;
    turn = (turn + 1) % due.size();
    return Math.max(STEP_COST, due.get(turn).step(policy, STEP_COST));
  }

  private long millisFor(long cost) {
    return Math.max(1, cost * 1000 / policy.bytesPerSecond());
  }
}
