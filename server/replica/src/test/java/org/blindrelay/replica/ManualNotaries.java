package org.blindrelay.replica;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.host.Noting;

/** Notaries that note at once, unless a test holds them up. */
final class ManualNotaries implements Noting {
  boolean late;
  boolean leaseIsOver;

  private final List<Runnable> waiting = new ArrayList<>();

  @Override
  public void whenNoted(Runnable task) {
    if (late || leaseIsOver) {
      waiting.add(task);
    } else {
      task.run();
    }
  }

  @Override
  public boolean isOpen() {
    return !leaseIsOver;
  }

  void answer() {
    late = false;
    leaseIsOver = false;
    waiting.forEach(Runnable::run);
    waiting.clear();
  }
}
