package org.blindrelay.membership;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.blindrelay.reconcile.Loop;

/** A loop whose time passes only when the test says so. */
public final class TestLoop implements Loop {
  private record Task(long at, long order, Runnable work) {}

  private final Queue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::order));
  private long now;
  private long queued;

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  @Override
  public Timer after(long delayMillis, Runnable work) {
    Task task = new Task(now + delayMillis, queued++, work);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public long nowMillis() {
    return now;
  }

  public void run(long millis) {
    long end = now + millis;
    while (!tasks.isEmpty() && tasks.peek().at <= end) {
      Task task = tasks.remove();
      now = task.at;
      task.work.run();
    }
    now = end;
  }
}
