package org.blindrelay.app.api;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncState;
import org.blindrelay.format.Item;

/**
 * Syncs soon after a shipmate's edit is pushed, once a second at most. A push comes from one server
 * and proves nothing, so until the next sync its report would read "on this device only".
 */
final class PushConfirmer implements SyncListener {
  private static final Executor SOON = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

  private final Supplier<BackgroundSync> sync;
  private final AtomicBoolean due = new AtomicBoolean();

  PushConfirmer(Supplier<BackgroundSync> sync) {
    this.sync = sync;
  }

  @Override
  public void stored(Item item) {
    if (due.compareAndSet(false, true)) {
      SOON.execute(this::confirm);
    }
  }

  private void confirm() {
    due.set(false);
    if (sync.get().state().phase() != SyncState.Phase.WAITING) {
      sync.get().syncNow();
    }
  }
}
