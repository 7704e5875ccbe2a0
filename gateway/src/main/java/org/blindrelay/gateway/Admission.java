package org.blindrelay.gateway;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Lets syncs in, in order of arrival, while few of the admitted ones are waiting for replicas. So
 * the replicas' queues stay short under any load, and a sync that has begun finishes within its
 * leases. A device that is busy with its own slow link takes no place.
 */
final class Admission {
  static final int PLACES = 32;
  static final int MAX_WAITING = 4096;

  /** A device in line. */
  interface Waiter {
    void admit();
  }

  private final Deque<Waiter> line = new ArrayDeque<>();
  private int busy;
  private boolean admitting;

  /** Returns false if the line is too long to join. One that resumes a sync goes to its head. */
  boolean join(Waiter waiter, boolean resumes) {
    if (line.size() == MAX_WAITING) {
      return false;
    }
    if (resumes) {
      line.addFirst(waiter);
    } else {
      line.addLast(waiter);
    }
    admitNext();
    return true;
  }

  void leave(Waiter waiter) {
    line.remove(waiter);
  }

  /** A sync has begun, or ceased, to wait for replicas. */
  void setBusy(boolean now) {
    busy += now ? 1 : -1;
    admitNext();
  }

  private void admitNext() {
    if (!admitting) {
      admitting = true;
      while (busy < PLACES && !line.isEmpty()) {
        line.remove().admit();
      }
      admitting = false;
    }
  }
}
