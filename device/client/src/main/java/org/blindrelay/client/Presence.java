package org.blindrelay.client;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.client.background.Scheduler;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.SnapshotWorker;
import org.blindrelay.client.sync.CrewLinks;
import org.blindrelay.client.sync.Online;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.client.sync.TimeLimit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.sync.SyncObserver;
import org.jspecify.annotations.Nullable;

/**
 * A device's standing connection to the cluster, and the background sync that may run it. There is
 * at most one of each: a new one ends the last. Thread-safe.
 */
final class Presence implements AutoCloseable {
  private static final Duration FIRST_SYNC = Duration.ofSeconds(10);

  private final AtomicReference<@Nullable Online> online = new AtomicReference<>();
  private final AtomicReference<@Nullable BackgroundSync> background = new AtomicReference<>();
  private final AtomicReference<@Nullable CrewLinks> crew = new AtomicReference<>();
  private final Core core;
  private final Supplier<Syncer> syncers;
  private final SyncRun syncRun;

  /** Rises with each subscription, background sync or closing. Guarded by this object. */
  private int currentTurn;

  Presence(Core core, SnapshotWorker snapshotWorker, Supplier<Syncer> syncers) {
    this.core = core;
    this.syncers = syncers;
    this.syncRun = new SyncRun(core, snapshotWorker, syncers);
  }

  /** Syncs over the standing connection if it is open, and otherwise over one of its own. */
  SyncResult sync(SyncOptions options) {
    return syncWhile(options, () -> true);
  }

  /**
   * Syncs briefly before a decision that keeps only what is here, unless it is set offline. Returns
   * false if the cluster may have work that is not here. Throws on a thread that can never sync.
   */
  boolean trySync() {
    return trySync(SyncOptions.defaults());
  }

  /** The same before a decision in one space, whose history it asks for on any link. */
  boolean trySync(Hash space) {
    boolean isJoining = core.transact(() -> core.following().coverage().isJoining(space));
    return trySync(
        isJoining
            ? SyncOptions.defaults().withHistory(SyncOptions.History.ALL)
            : SyncOptions.defaults());
  }

  /** The same before a deletion, which needs no more than is here. */
  boolean trySyncWithoutHistories() {
    return trySync(SyncOptions.defaults().withHistory(SyncOptions.History.NEWEST));
  }

  private boolean trySync(SyncOptions options) {
    BackgroundSync running = background.get();
    if (core.transact(() -> core.identity().clusterJson().isEmpty())) {
      return true;
    } else if (running != null && running.state().phase() == SyncState.Phase.OFFLINE) {
      return false;
    }
    core.lock().checkMaySync();
    try {
      return sync(options.withTimeout(FIRST_SYNC)).currentAsOf() != null;
    } catch (BlindrelayException e) {
      return false; // A removal must work whatever keeps the device from syncing.
    }
  }

  private SyncResult syncWhile(SyncOptions options, BooleanSupplier wanted) {
    return syncRun.run(options, cut -> syncOverAnyConnection(cut, wanted), wanted);
  }

  private SyncResult syncOverAnyConnection(SyncOptions options, BooleanSupplier wanted) {
    TimeLimit limit = new TimeLimit(options.timeout());
    return Optional.ofNullable(online.get())
        .filter(Online::isOpen)
        .flatMap(connection -> connection.sync(options))
        .orElseGet(() -> syncers.get().syncWhile(limit.cut(options), wanted));
  }

  Crew joinCrew(CrewLinks links) {
    Optional.ofNullable(crew.getAndSet(links)).ifPresent(CrewLinks::stop);
    return links;
  }

  void leaveCrew() {
    Optional.ofNullable(crew.getAndSet(null)).ifPresent(CrewLinks::stop);
  }

  Subscription subscribe(SyncListener listener) {
    int turn = nextTurn();
    replaceBackground(null);
    return stayOnline(listener, turn);
  }

  BackgroundSync syncInBackground(BackgroundOptions options) {
    close();
    int turn = nextTurn();
    BackgroundSync started =
        new Scheduler(
            core,
            listener -> stayOnline(listener, turn),
            this::syncUnasked,
            this::syncWhile,
            syncers,
            options);
    replaceBackground(started);
    return started;
  }

  @Override
  public void close() {
    nextTurn();
    replaceBackground(null);
    replaceSubscription(null);
  }

  /** Attachments that were left earlier give way to an edit, and to going offline. */
  private SyncResult syncUnasked(
      Online link, SyncOptions options, Function<SyncOptions, Optional<SyncResult>> sync) {
    return syncRun.run(
        options,
        cut -> sync.apply(cut).orElseThrow(() -> new BlindrelayException("the link was closed")),
        () -> link.isOpen() && !core.with(parts -> parts.standing().hasUnsent()));
  }

  /** A background sync that was replaced as it connected must not replace its successor. */
  private Online stayOnline(SyncObserver listener, int turn) {
    Online connection = syncers.get().stayOnline(listener);
    synchronized (this) {
      if (turn == currentTurn) {
        replaceSubscription(connection);
      } else {
        connection.close();
      }
    }
    return connection;
  }

  private synchronized int nextTurn() {
    return ++currentTurn;
  }

  private void replaceBackground(@Nullable BackgroundSync next) {
    BackgroundSync earlier = background.getAndSet(next);
    if (earlier != null) {
      earlier.close();
    }
  }

  private void replaceSubscription(@Nullable Online next) {
    Online earlier = online.getAndSet(next);
    if (earlier != null) {
      earlier.close();
    }
  }
}
