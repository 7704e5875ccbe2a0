package org.blindrelay.client.background;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.HistoryProgress;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.SyncState;
import org.blindrelay.client.SyncState.Phase;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.LeftOut;
import org.blindrelay.client.sync.Online;
import org.blindrelay.client.sync.Syncer;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.background.Attempts;
import org.blindrelay.sync.background.Background;
import org.blindrelay.transport.Daemons;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Background} on a control thread, while a second waits for the running sync. Callers
 * and listeners only set flags and queue tasks, so they may hold the device's lock.
 */
public final class Scheduler implements BackgroundSync {
  private static final ThreadFactory THREADS = Daemons.named("blindrelay-background");

  /** Runs one whole sync over a connection, with what a device does around it, and waits. */
  public interface WholeSync {
    SyncResult run(
        Online link, SyncOptions options, Function<SyncOptions, Optional<SyncResult>> sync);
  }

  private final Core core;
  private final Function<SyncObserver, Online> connect;
  private final WholeSync sync;
  private final BiFunction<SyncOptions, BooleanSupplier, SyncResult> syncWhile;
  private final Consumer<SyncState> stateListener;
  private final ScheduledThreadPoolExecutor control =
      new ScheduledThreadPoolExecutor(1, THREADS, new ThreadPoolExecutor.DiscardPolicy());
  private final ExecutorService waiter = Executors.newSingleThreadExecutor(THREADS);
  private final Loop loop = new ControlLoop();
  private final Background background;
  private final Runnable onWrite;
  private final Runnable onWant = this::syncNow;
  private final List<Runnable> wantListeners;
  private volatile boolean online;
  private volatile boolean closed;
  private volatile @Nullable Online connection;
  private volatile long unackedChanges;
  private volatile long unackedAttachments;
  private volatile List<String> leftOut = List.of();
  private volatile int syncedCoverage = -1;

  /** Only the control thread touches it. */
  private @Nullable SyncState reported;

  /**
   * Starts at once. {@code syncWhile} syncs over any connection, for as long as a condition holds.
   */
  public Scheduler(
      Core core,
      Function<SyncObserver, Online> connect,
      WholeSync sync,
      BiFunction<SyncOptions, BooleanSupplier, SyncResult> syncWhile,
      Supplier<Syncer> syncers,
      BackgroundOptions options) {
    this.core = core;
    this.connect = connect;
    this.sync = sync;
    this.syncWhile = syncWhile;
    JoinWatch joins = new JoinWatch(core, syncers, this, options.listener()::warning);
    this.stateListener = ((Consumer<SyncState>) joins::follow).andThen(options.stateListener());
    this.online = options.online();
    Attempts attempts =
        new Attempts(options.firstWait(), options.longestWait(), new SecureRandom());
    this.background = new Background(new DeviceHost(), loop, attempts, options.listener());
    this.onWrite = background::written;
    control.setRemoveOnCancelPolicy(true);
    control.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    core.writeListeners().add(onWrite);
    this.wantListeners = core.following().ahead().wantListeners;
    wantListeners.add(onWant);
    syncNow();
  }

  @Override
  public SyncState state() {
    Background.Status status = background.status();
    Online current = connection;
    boolean nothingToDo = current != null && current.isOpen();
    List<String> delays = List.of();
    List<String> leftOutNow = leftOut;
    List<HistoryProgress> histories = List.of();
    try {
      leftOutNow = core.transact(() -> LeftOut.withEvicted(leftOut, core));
      histories = core.transact(() -> LeftOut.histories(core));
      delays = new ArrayList<>(core.transact(core.syncActivity()::delays));
      delays.addAll(core.with(parts -> parts.standing().lastCopies()));
      unackedChanges = core.with(parts -> parts.standing().unsaved().changes());
      unackedAttachments = core.with(parts -> parts.standing().attachments().toSend());
      nothingToDo &=
          !core.with(
              parts -> followsOtherSpaces() || parts.standing().holdsUnsaved(status.heldUp()));
    } catch (BlindrelayException e) {
      nothingToDo = false; // The device is closed or its disk has failed. The last count stands.
    }
    long unacked = unackedChanges;
    Phase phase = phase(status, nothingToDo && (unacked == 0 || status.restIsSynced()));
    List<SyncProblem> causes = phase == Phase.OFFLINE ? List.of() : status.problems();
    return new SyncState(
        phase,
        status.asOf(),
        status.currentAsOf(),
        status.restSyncedAsOf(),
        unacked,
        unackedAttachments,
        background.changesSent(),
        background.changesReceived(),
        phase == Phase.WAITING ? status.nextAttempt() : null,
        SyncProblem.messages(causes),
        causes,
        delays,
        leftOutNow,
        histories);
  }

  /** Whether a space was followed, unfollowed or freed after the last complete sync began. */
  private boolean followsOtherSpaces() {
    return core.following().coverage().version() != syncedCoverage;
  }

  /** What the caller has just done counts already, though the control thread has yet to hear. */
  private Phase phase(Background.Status status, boolean nothingToDo) {
    if (closed || !online) {
      return closed ? Phase.CLOSED : Phase.OFFLINE;
    }
    Phase settled =
        status.restIsSynced()
            ? Phase.INCOMPLETE
            : status.problems().isEmpty() ? Phase.UP_TO_DATE : Phase.SLOW_LINK;
    return switch (status.state()) {
      case OFFLINE, SYNCING -> Phase.SYNCING;
      case UP_TO_DATE, RENEWING -> nothingToDo ? settled : Phase.SYNCING;
      case WAITING -> Phase.WAITING;
    };
  }

  @Override
  public void setOnline(boolean now) {
    online = now;
    loop.execute(now ? background::syncNow : background::goOffline);
    hangUpUnlessOnline();
  }

  @Override
  public void syncNow() {
    loop.execute(background::syncNow);
  }

  @Override
  public SyncResult syncAndWait(SyncOptions options) {
    return syncWhile.apply(options, () -> online && !closed);
  }

  @Override
  public void close() {
    closed = true;
    core.writeListeners().remove(onWrite);
    wantListeners.remove(onWant);
    hangUpUnlessOnline();
    loop.execute(
        () -> {
          control.shutdown();
          waiter.shutdown();
        });
  }

  private void failedOn(Online link, BlindrelayException cause) {
    if (link.equals(connection)) {
      background.failed(deviceError(cause));
    }
  }

  private void hangUpUnlessOnline() {
    Online current = connection;
    if (current != null && (closed || !online)) {
      current.close();
    }
  }

  /** Tells the state listener of whatever each task has changed. */
  private final class ControlLoop implements Loop {
    @Override
    public void execute(Runnable task) {
      control.execute(() -> runAndReport(task));
    }

    @Override
    public Timer after(long delayMillis, Runnable task) {
      Future<?> due = control.schedule(() -> runAndReport(task), delayMillis, MILLISECONDS);
      return () -> due.cancel(false);
    }

    @Override
    public long nowMillis() {
      return NANOSECONDS.toMillis(System.nanoTime());
    }

    private void runAndReport(Runnable task) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        background.failed(deviceError(e));
      }
      SyncState now = state();
      if (!now.equals(reported)) {
        reported = now;
        stateListener.accept(now);
      }
    }
  }

  private final class DeviceHost implements Background.Host {
    @Override
    public boolean isOnline() {
      return online && !closed;
    }

    @Override
    public boolean hasUnsealed() {
      return core.transact(core::hasUnsealed);
    }

    @Override
    public boolean isMetered() {
      return core.following().coverage().isMetered();
    }

    @Override
    public long countUnsent(Set<Hash> butFor) {
      return core.with(
          parts -> (followsOtherSpaces() ? 1 : 0) + parts.standing().countUnsent(butFor));
    }

    @Override
    public boolean hasUnsaved(Set<Hash> butFor) {
      return core.with(parts -> parts.standing().hasUnsaved(butFor));
    }

    @Override
    public Instant now() {
      return Instant.now();
    }

    @Override
    public Background.Connection connect(SyncObserver observer) {
      Online link = connect.apply(observer);
      connection = link;
      hangUpUnlessOnline();
      return new OnlineConnection(link);
    }
  }

  private final class OnlineConnection implements Background.Connection {
    private final Online link;

    OnlineConnection(Online link) {
      this.link = link;
    }

    @Override
    public void sync(boolean leases, boolean retry, Background.Ending ending) {
      SyncOptions options =
          leases ? SyncOptions.defaults() : SyncOptions.defaults().withoutLeases();
      waiter.execute(() -> await(options, retry, ending));
    }

    private void await(SyncOptions options, boolean retry, Background.Ending ending) {
      try {
        int coverage = core.following().coverage().version();
        SyncResult result =
            sync.run(link, options, cut -> link.syncUnattended(cut, retry, ending::outdated));
        if (result.currentAsOf() != null || result.restIsSynced()) {
          leftOut = result.leftOut();
          syncedCoverage = coverage;
        }
        ending.ended(result.asOf(), result.currentAsOf(), result.restSyncedAsOf(), result.causes());
      } catch (RuntimeException | Error e) { // A listener's. Syncing must go on.
        ending.failed(deviceError(e));
      }
    }

    @Override
    public void syncPartly(boolean confirmPushes, Consumer<Boolean> done) {
      waiter.execute(() -> done.accept(awaitPartial(confirmPushes)));
    }

    private boolean awaitPartial(boolean confirmPushes) {
      try {
        LeftOut left = core.transact(() -> new LeftOut(core));
        boolean sufficed = !followsOtherSpaces() && link.syncPartly(confirmPushes);
        if (sufficed) {
          leftOut = core.transact(() -> left.addedTo(leftOut));
        }
        return sufficed;
      } catch (BlindrelayException e) {
        loop.execute(() -> failedOn(link, e));
        return false;
      }
    }

    @Override
    public void edited() {
      link.edited();
    }

    @Override
    public void dialSparingly() {
      link.dialSparingly();
    }

    @Override
    public boolean isOpen() {
      return link.isOpen();
    }

    @Override
    public void close() {
      link.close();
    }
  }

  private static List<SyncProblem> deviceError(Throwable cause) {
    return List.of(SyncProblem.of(SyncProblem.Kind.DEVICE_ERROR, Online.describe(cause)));
  }
}
