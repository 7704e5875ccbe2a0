package org.blindrelay.server;

import org.blindrelay.reconcile.Loop;
import org.jspecify.annotations.Nullable;

/** Ends the wait of a link's frames that no other frame has taken along. Thread-safe. */
final class WriteAlarm {
  private final Reactor reactor;
  private final Runnable write;
  private Loop.@Nullable Timer timer;
  private long dueMillis;

  WriteAlarm(Reactor reactor, Runnable write) {
    this.reactor = reactor;
    this.write = write;
  }

  synchronized void ringWithin(int millis) {
    long due = reactor.nowMillis() + millis;
    if (timer == null || due < dueMillis) {
      cancel();
      dueMillis = due;
      timer = reactor.after(millis, this::ring);
    }
  }

  synchronized void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void ring() {
    cancel();
    write.run();
  }
}
