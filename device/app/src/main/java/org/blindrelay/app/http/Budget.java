package org.blindrelay.app.http;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Something of which calls may hold only so much at once. They wait for it in turn. */
final class Budget {
  private static final int WAIT_SECONDS = 30;

  /** What one call holds. Closing it again does nothing. */
  final class Share implements AutoCloseable {
    private int amount;

    private Share(int amount) {
      this.amount = amount;
    }

    @Override
    public void close() {
      free.release(amount);
      amount = 0;
    }
  }

  private final int total;
  private final Semaphore free;

  /** One unit for so many bytes of the heap, but at least one. */
  Budget(long heapBytesPerUnit) {
    long units = Runtime.getRuntime().maxMemory() / heapBytesPerUnit;
    total = (int) Math.max(1, Math.min(units, Integer.MAX_VALUE));
    free = new Semaphore(total, true);
  }

  /** As {@link #take}, but null if it would have to wait. */
  @Nullable Share takeIfFree(long wanted) {
    int amount = (int) Math.min(wanted, total);
    return amount == 0 || (!free.hasQueuedThreads() && free.tryAcquire(amount))
        ? new Share(amount)
        : null;
  }

  /** Takes so much, or all if that is less. Taking nothing never waits. */
  Share take(long wanted) {
    int amount = (int) Math.min(wanted, total);
    try {
      if (amount == 0 || free.tryAcquire(amount, WAIT_SECONDS, TimeUnit.SECONDS)) {
        return new Share(amount);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new HttpError(
        HttpError.Code.BUSY, "other calls hold the memory that this one needs; try again");
  }
}
