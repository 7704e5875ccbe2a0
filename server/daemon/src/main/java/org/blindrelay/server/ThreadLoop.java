package org.blindrelay.server;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.transport.Daemons;

/** A loop on a thread of its own, for work that blocks. A task must not throw. */
final class ThreadLoop implements Loop {
  private final ScheduledThreadPoolExecutor executor;

  ThreadLoop(String name) {
    executor =
        new ScheduledThreadPoolExecutor(
            1, Daemons.named(name), new ThreadPoolExecutor.DiscardPolicy());
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  /** Takes no more tasks, and drops the timers. The running task is not interrupted. */
  void stop() {
    executor.shutdown();
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  @Override
  public Timer after(long delayMillis, Runnable task) {
    Future<?> pending = executor.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
    return () -> pending.cancel(false);
  }

  @Override
  public long nowMillis() {
    return Alarms.nowMillis();
  }
}
