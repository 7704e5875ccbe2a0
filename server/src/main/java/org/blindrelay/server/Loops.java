package org.blindrelay.server;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.blindrelay.reconcile.Loop;

/**
 * One node's loops, a thread each. They stand or fall together: once a task has thrown, no loop
 * starts another, so nothing is acked from state that a failed disk or a bug has left behind.
 */
final class Loops {
  private final Consumer<Throwable> onFailure;
  private final List<ScheduledThreadPoolExecutor> threads = new ArrayList<>();
  private volatile boolean stopped;

  Loops(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  Loop add(String name) {
    ScheduledThreadPoolExecutor thread =
        new ScheduledThreadPoolExecutor(
            1, task -> new Thread(task, name), new ThreadPoolExecutor.DiscardPolicy());
    thread.setRemoveOnCancelPolicy(true);
    threads.add(thread);
    return new Loop() {
      @Override
      public void execute(Runnable task) {
        thread.execute(() -> run(task));
      }

      @Override
      public Timer after(long delayMillis, Runnable task) {
        Future<?> timer = thread.schedule(() -> run(task), delayMillis, TimeUnit.MILLISECONDS);
        return () -> timer.cancel(false);
      }

      /** If the machine sleeps this runs slow, which on a server only makes leases last longer. */
      @Override
      public long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
      }
    };
  }

  /** Drops the queued tasks, and waits for the running ones. */
  void stop() {
    stopped = true;
    threads.forEach(ScheduledThreadPoolExecutor::shutdownNow);
    for (ScheduledThreadPoolExecutor thread : threads) {
      Polling.until(Duration.ofDays(365), thread::isTerminated);
    }
  }

  private void run(Runnable task) {
    if (!stopped) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        stopped = true;
        onFailure.accept(e);
      }
    }
  }
}
