package org.blindrelay.app.api;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncState;
import org.blindrelay.format.Item;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.transport.Daemons;

/**
 * Hears the background sync, and keeps its latest warnings for the user to see.
 *
 * <p>It also asks for a sync soon after a shipmate's edit is pushed, once a second at most. A push
 * comes from one server and proves nothing, so until then its report reads "on this device only".
 */
final class SyncWatcher implements SyncListener {
  private static final int MAX_WARNINGS = 10;
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(Daemons.named("blindrelay-sync-watcher"));

  private final Supplier<BackgroundSync> sync;
  private final AtomicBoolean due = new AtomicBoolean();
  private final Deque<String> warnings = new ArrayDeque<>();

  SyncWatcher(Supplier<BackgroundSync> sync) {
    this.sync = sync;
  }

  @Override
  public void stored(Item item) {
    if (due.compareAndSet(false, true)) {
      var unused = TIMER.schedule(this::confirm, 1, TimeUnit.SECONDS);
    }
  }

  @Override
  public synchronized void warning(String message) {
    warnings.remove(message);
    warnings.addLast(message);
    if (warnings.size() > MAX_WARNINGS) {
      warnings.removeFirst();
    }
  }

  synchronized List<String> warnings() {
    return List.copyOf(warnings);
  }

  private void confirm() {
    due.set(false);
    SyncState state = sync.get().state();
    // Asking would also try again whatever has just failed.
    if (state.causes().stream().allMatch(cause -> cause.kind() == SyncProblem.Kind.TOO_SLOW)) {
      sync.get().syncNow();
    }
  }
}
