package org.blindrelay.server;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.reconcile.Loop;

/**
 * One node's loops. They stand or fall together: once a task has thrown, no loop starts another, so
 * nothing is acked from state that a failed disk or a bug has left behind.
 */
final class Loops {
  private final Consumer<Throwable> onFailure;
  private final List<ThreadLoop> threads = new ArrayList<>();
  private volatile boolean stopped;

  Loops(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  /** Adds a loop with a thread of its own. */
  Loop add(String name) {
    ThreadLoop thread = new ThreadLoop(name, onFailure);
    threads.add(thread);
    thread.start();
    return share(thread);
  }

  /** Adds a loop on a thread that outlives the node. Its tasks must not use the store. */
  Loop share(Loop thread) {
    return new Loop() {
      @Override
      public void execute(Runnable task) {
        thread.execute(() -> run(task));
      }

      @Override
      public Timer after(long delayMillis, Runnable task) {
        return thread.after(delayMillis, () -> run(task));
      }

      @Override
      public long nowMillis() {
        return thread.nowMillis();
      }
    };
  }

  /** Drops the queued tasks, and waits for those that run on threads of their own. */
  void stop() {
    stopped = true;
    threads.forEach(ThreadLoop::stop);
    for (ThreadLoop thread : threads) {
      Polling.until(Duration.ofDays(365), thread::hasEnded);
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
