package org.blindrelay.server;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.blindrelay.reconcile.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A loop with no thread of its own. While it has tasks it is one job of the {@link Workers}, so its
 * tasks run one at a time and in order, mostly on the thread that queued them. A task must not
 * throw.
 */
final class Strand implements Loop {
  /** After this long it goes to the back, so that sockets and other loops get their turn. */
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final Workers workers;
  private final Alarms alarms;
  private final Runnable onWork;
  private final Runnable slice = this::slice;

  /** Guards itself and {@link #submitted}. */
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  private boolean submitted;

  /** {@code onWork} runs, on the caller's thread, whenever a task has ended the loop's rest. */
  Strand(Workers workers, Alarms alarms, Runnable onWork) {
    this.workers = workers;
    this.alarms = alarms;
    this.onWork = onWork;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (tasks) {
      tasks.add(task);
      if (submitted) {
        return;
      }
      submitted = true;
    }
    workers.submit(slice, Turn.LOOP);
    onWork.run();
  }

  @Override
  public Timer after(long delayMillis, Runnable task) {
    return alarms.set(delayMillis, this, task);
  }

  @Override
  public long nowMillis() {
    return Alarms.nowMillis();
  }

  private void slice() {
    long start = System.nanoTime();
    for (Runnable task; (task = next()) != null; ) {
      task.run();
      if (System.nanoTime() - start > SLICE_NANOS) {
        workers.submit(slice, Turn.BUSY_LOOP);
        return;
      }
    }
  }

  private @Nullable Runnable next() {
    synchronized (tasks) {
      submitted = !tasks.isEmpty();
      return tasks.poll();
    }
  }
}
