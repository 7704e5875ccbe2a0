package org.blindrelay.reconcile;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A loop whose time passes only when a test says so. */
public final class ManualLoop implements Loop {
  private record Due(long at, Runnable task) {}

  private final List<Due> tasks = new ArrayList<>();
  private long now;

  public void advance(long millis) {
    long until = now + millis;
    while (!tasks.isEmpty() && tasks.get(0).at <= until) {
      Due first = tasks.remove(0);
      now = first.at;
      first.task.run();
    }
    now = until;
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  @Override
  public Timer after(long delayMillis, Runnable task) {
    Due due = new Due(now + delayMillis, task);
    tasks.add(due);
    tasks.sort(Comparator.comparingLong(Due::at));
    return () -> tasks.remove(due);
  }

  @Override
  public long nowMillis() {
    return now;
  }
}
