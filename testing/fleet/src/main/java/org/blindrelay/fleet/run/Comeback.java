package org.blindrelay.fleet.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.blindrelay.client.SyncState;
import org.blindrelay.fleet.host.Clock;
import org.jspecify.annotations.Nullable;

/** Hears a background sync's states until it has first been up to date. */
final class Comeback implements Consumer<SyncState> {
  private final CountDownLatch upToDate = new CountDownLatch(1);
  private volatile @Nullable SyncState last;

  @Override
  public void accept(SyncState state) {
    if (upToDate.getCount() > 0) {
      last = state;
      if (state.upToDateAsOf() != null) {
        upToDate.countDown();
      }
    }
  }

  /** Returns that state, or the one at the deadline. */
  SyncState await(long deadline) {
    try {
      boolean unused = upToDate.await(deadline - Clock.now(), NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
    return requireNonNull(last, "the background sync never started");
  }
}
