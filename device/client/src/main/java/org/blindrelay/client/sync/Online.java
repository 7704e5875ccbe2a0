package org.blindrelay.client.sync;

import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.blindrelay.client.Subscription;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.storage.DeviceLock;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.SyncOutcome;
import org.blindrelay.sync.SyncRequest;
import org.blindrelay.sync.background.LiveSync;
import org.blindrelay.transport.Daemons;
import org.jspecify.annotations.Nullable;

/** Runs a {@link LiveSync} on a thread of its own. Thread-safe. */
public final class Online implements Subscription {
  private final DeviceLoop loop;
  private final DeviceLock lock;
  private final LiveSync live;
  private final Queue<CompletableFuture<?>> waiting = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Throwable stoppedBy;

  Online(LoopHost host, Dialer dialer, SyncObserver listener) {
    this.loop = new DeviceLoop(host);
    this.lock = host.lock();
    SyncObserver told = new ApplicationListener(lock, listener);
    this.live = host.transact(() -> new LiveSync(host, loop.environment(dialer), told));
    loop.whenOutdated(live::reconnect);
    loop.atEndOfTurn(live::report);
    Daemons.start("blindrelay-online", () -> run(listener));
  }

  private void run(SyncObserver listener) {
    try {
      loop.runUntil(() -> stoppedBy != null);
    } catch (RuntimeException | Error e) { // Whatever a listener throws, no caller may hang.
      if (isOpen()) {
        stoppedBy = e;
        listener.warning("the device has gone offline: " + describe(e));
      }
    } finally {
      live.stop();
      failWaiting();
    }
  }

  private void failWaiting() {
    Throwable cause = stoppedBy;
    if (cause != null) {
      waiting.forEach(result -> result.completeExceptionally(cause));
    }
  }

  /** Runs a whole sync over the connection, and waits for it. Empty if that was closed first. */
  public Optional<SyncResult> sync(SyncOptions options) {
    return sync(options, live::sync);
  }

  /** The same with {@link LiveSync#syncUnattended}. */
  public Optional<SyncResult> syncUnattended(
      SyncOptions options, boolean retry, Runnable outdated) {
    return sync(options, (request, done) -> live.syncUnattended(request, retry, outdated, done));
  }

  private Optional<SyncResult> sync(
      SyncOptions options, BiConsumer<SyncRequest, Consumer<SyncOutcome>> start) {
    TimeLimit limit = new TimeLimit(options.timeout());
    return await(
        done ->
            start.accept(
                SyncTypes.request(limit.cut(options), lock),
                outcome -> done.accept(SyncTypes.result(outcome))));
  }

  private <T> Optional<T> await(Consumer<Consumer<T>> task) {
    lock.checkMaySync();
    CompletableFuture<T> result = new CompletableFuture<>();
    waiting.add(result);
    failWaiting();
    loop.execute(() -> task.accept(result::complete));
    try {
      return Optional.of(result.get());
    } catch (CancellationException e) {
      return Optional.empty();
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new BlindrelayException(describe(cause), cause);
    } catch (InterruptedException e) {
      throw DeviceLoop.interrupted(e);
    } finally {
      waiting.removeIf(CompletableFuture::isDone);
    }
  }

  /** Runs {@link LiveSync#syncPartly}, waits for it, and returns whether it sufficed. */
  public boolean syncPartly(boolean confirmPushes) {
    return this.<Boolean>await(done -> live.syncPartly(confirmPushes, done)).orElse(false);
  }

  /** See {@link LiveSync#edited}. */
  public void edited() {
    loop.execute(live::edited);
  }

  /** See {@link LiveSync#dialSparingly}. */
  public void dialSparingly() {
    loop.execute(live::dialSparingly);
  }

  /** Our own exceptions are worded for the user. A listener's may have no message. */
  public static String describe(Throwable failure) {
    return failure instanceof BlindrelayException
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }

  @Override
  public boolean isOpen() {
    return stoppedBy == null;
  }

  @Override
  public void close() {
    stoppedBy = new CancellationException();
    loop.execute(() -> {});
  }
}
