package org.blindrelay.replica;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Lets new syncs in, first come first served, while few of the admitted ones are waiting for
 * replicas. So the replicas' queues stay short under any load, and a sync that has begun finishes
 * within its leases. A device that is busy with its own slow link takes no place. One that lost its
 * link after being admitted goes ahead of those who are new.
 */
final class Admission {
  static final int MAX_WAITING = 4096;
  private static final int MAX_BUSY = 32;

  private final Set<Runnable> waiting = new LinkedHashSet<>();
  private final Set<Runnable> resuming = new LinkedHashSet<>();
  private int busy;
  private boolean admitting;

  /** Runs {@code admit} when its turn comes. Returns false if the line is too long to join. */
  boolean join(Runnable admit, boolean resumes) {
    Set<Runnable> line = resumes ? resuming : waiting;
    if (line.size() == MAX_WAITING) {
      return false;
    }
    line.add(admit);
    admitNext();
    return true;
  }

  void leave(Runnable admit) {
    waiting.remove(admit);
    resuming.remove(admit);
  }

  /** A sync has begun, or ceased, to wait for replicas. */
  void setBusy(boolean now) {
    busy += now ? 1 : -1;
    admitNext();
  }

  private void admitNext() {
    if (!admitting) {
      admitting = true;
      while (busy < MAX_BUSY && !(resuming.isEmpty() && waiting.isEmpty())) {
        Runnable first = (resuming.isEmpty() ? waiting : resuming).iterator().next();
        leave(first);
        first.run();
      }
      admitting = false;
    }
  }
}
