package org.blindrelay.server;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.blindrelay.reconcile.Loop;

/**
 * One node's loops. They stand or fall together: once a task has thrown, no loop starts another, so
 * nothing is acked from state that a failed disk or a bug has left behind.
 */
final class Loops {
  private final Consumer<Throwable> onFailure;
  private final List<ThreadLoop> threads = new ArrayList<>();
  private final AtomicInteger running = new AtomicInteger();
  private volatile boolean stopped;

  Loops(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  /** Adds a loop with a thread of its own. */
  Loop add(String name) {
    ThreadLoop thread = new ThreadLoop(name);
    threads.add(thread);
    return share(thread);
  }

  /** Adds a loop whose threads outlive the node. */
  Loop share(Loop loop) {
    return new Loop() {
      @Override
      public void execute(Runnable task) {
        loop.execute(() -> run(task));
      }

      @Override
      public Timer after(long delayMillis, Runnable task) {
        return loop.after(delayMillis, () -> run(task));
      }

      @Override
      public long nowMillis() {
        return loop.nowMillis();
      }
    };
  }

  /** Drops the queued tasks, and waits for those that run. */
  void stop() {
    stopped = true;
    threads.forEach(ThreadLoop::stop);
    Polling.until(Duration.ofDays(365), () -> running.get() == 0);
  }

  private void run(Runnable task) {
    running.incrementAndGet();
    try {
      if (!stopped) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      stopped = true;
      onFailure.accept(e);
    } finally {
      running.decrementAndGet();
    }
  }
}
