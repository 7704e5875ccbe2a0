package org.blindrelay.client.sync;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import org.blindrelay.client.Subscription;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.transport.Daemons;
import org.jspecify.annotations.Nullable;

/** Runs a {@link LiveSync} on a thread of its own. Thread-safe. */
public final class Online implements Subscription {
  private final DeviceLoop loop;
  private final LiveSync live;
  private final Queue<CompletableFuture<SyncResult>> waiting = new ConcurrentLinkedQueue<>();
  private volatile @Nullable RuntimeException stoppedBy;

  Online(SyncHost host, Dialer dialer, SyncListener listener) {
    this.loop = new DeviceLoop(host);
    this.live = host.transact(() -> new LiveSync(host, loop.environment(dialer), listener));
    loop.whenOutdated(live::reconnect);
    Daemons.start("blindrelay-online", () -> run(listener));
  }

  private void run(SyncListener listener) {
    try {
      loop.runUntil(() -> stoppedBy != null);
    } catch (RuntimeException e) {
      if (isOpen()) {
        stoppedBy = e;
        listener.warning("the device has gone offline: " + e.getMessage());
      }
    } finally {
      live.stop();
      failWaiting();
    }
  }

  private void failWaiting() {
    RuntimeException cause = stoppedBy;
    if (cause != null) {
      waiting.forEach(result -> result.completeExceptionally(cause));
    }
  }

  /** Runs a whole sync over the connection, and waits for it. */
  public SyncResult sync(SyncOptions options) {
    CompletableFuture<SyncResult> result = new CompletableFuture<>();
    waiting.add(result);
    failWaiting();
    loop.execute(() -> live.sync(options, result::complete));
    try {
      return result.get();
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new BlindrelayException(String.valueOf(cause.getMessage()), cause);
    } catch (InterruptedException e) {
      throw DeviceLoop.interrupted(e);
    } finally {
      waiting.removeIf(CompletableFuture::isDone);
    }
  }

  @Override
  public boolean isOpen() {
    return stoppedBy == null;
  }

  @Override
  public void close() {
    stoppedBy = new BlindrelayException("the subscription was closed during a sync; sync again");
    loop.execute(() -> {});
  }
}
