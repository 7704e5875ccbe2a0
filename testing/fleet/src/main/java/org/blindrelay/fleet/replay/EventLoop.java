package org.blindrelay.fleet.replay;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.blindrelay.transport.Daemons;

/** The one thread on which all replayed devices run. Times are those of {@code nanoTime}. */
final class EventLoop implements AutoCloseable {
  /** Fails when a task throws, and never completes otherwise. */
  final CompletableFuture<Void> failure = new CompletableFuture<>();

  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1, Daemons.named("replay"), new ThreadPoolExecutor.DiscardPolicy());

  @SuppressWarnings("FutureReturnValueIgnored") // The task cannot fail.
  void after(long nanos, Runnable task) {
    Runnable guarded =
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            failure.completeExceptionally(e);
          }
        };
    executor.schedule(guarded, nanos, TimeUnit.NANOSECONDS);
  }

  void at(long time, Runnable task) {
    after(time - System.nanoTime(), task);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
