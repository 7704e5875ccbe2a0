package org.blindrelay.client.background;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.blindrelay.client.BackgroundOptions;
import org.blindrelay.client.BackgroundSync;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.SyncState;
import org.blindrelay.client.SyncState.Phase;
import org.blindrelay.client.internal.Core;
import org.blindrelay.client.sync.Online;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Item;
import org.blindrelay.transport.Daemons;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link BackgroundSync}. Every decision is a task of one control thread, and a second waits
 * for the running sync. Callers and listeners only set flags and queue tasks, so they may hold the
 * device's lock. While it waits after a failure, it has no connection and dials nobody.
 */
public final class Scheduler implements BackgroundSync {
  /** Under the half minute after which a connection syncs by itself, with no result to show. */
  private static final int RENEW_MILLIS = 25_000;

  /** Lets a burst of edits share a bundle, and a burst of arrivals a report. */
  private static final int GATHER_MILLIS = 10;

  /** Twice round a space's replicas. */
  private static final int MAX_FAILED_DIALS = 6;

  private static final ThreadFactory THREADS = Daemons.named("blindrelay-background");

  private record Standing(
      Phase phase, @Nullable Instant asOf, @Nullable Instant nextAttempt, List<String> problems) {}

  private final Core core;
  private final Function<SyncListener, Online> connect;
  private final BiFunction<Online, SyncOptions, SyncResult> sync;
  private final BackgroundOptions options;
  private final BackOff backOff;
  private final ScheduledThreadPoolExecutor control =
      new ScheduledThreadPoolExecutor(1, THREADS, new ThreadPoolExecutor.DiscardPolicy());
  private final ExecutorService waiter = Executors.newSingleThreadExecutor(THREADS);
  private final AtomicLong changesSent = new AtomicLong();
  private final AtomicLong changesReceived = new AtomicLong();
  private final AtomicBoolean reviewDue = new AtomicBoolean();
  private final Runnable onWrite = this::reviewSoon;
  private volatile boolean online;
  private volatile boolean closed;
  private volatile @Nullable Online connection;
  private volatile Standing standing = new Standing(Phase.SYNCING, null, null, List.of());
  private volatile long unackedChanges;
  private volatile List<String> leftOut = List.of();

  // Only the control thread touches these.
  private @Nullable Future<?> timer;
  private @Nullable SyncState reported;
  private boolean syncing;
  private boolean again;
  private long movedBeforeSync;

  /** Starts at once. {@code sync} runs one whole sync over a connection, and waits for it. */
  public Scheduler(
      Core core,
      Function<SyncListener, Online> connect,
      BiFunction<Online, SyncOptions, SyncResult> sync,
      BackgroundOptions options) {
    this.core = core;
    this.connect = connect;
    this.sync = sync;
    this.options = options;
    this.online = options.online();
    this.backOff = new BackOff(options.firstWait(), options.longestWait(), new SecureRandom());
    control.setRemoveOnCancelPolicy(true);
    control.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    core.writeListeners().add(onWrite);
    syncNow();
  }

  @Override
  public SyncState state() {
    Standing now = standing;
    Phase phase = closed ? Phase.CLOSED : online ? now.phase : Phase.OFFLINE;
    try {
      unackedChanges = core.with(parts -> parts.standing().unackedChanges());
    } catch (BlindrelayException e) {
      // The device is closed or its disk has failed. The last count stands.
      phase = phase == Phase.UP_TO_DATE ? Phase.SYNCING : phase;
    }
    long unacked = unackedChanges;
    return new SyncState(
        phase == Phase.UP_TO_DATE && unacked > 0 ? Phase.SYNCING : phase,
        now.asOf,
        unacked,
        changesSent.get(),
        changesReceived.get(),
        phase == Phase.WAITING ? now.nextAttempt : null,
        now.problems,
        leftOut);
  }

  @Override
  public void setOnline(boolean now) {
    if (!now) {
      standing = new Standing(Phase.SYNCING, standing.asOf, null, List.of());
    }
    online = now;
    hangUpUnlessOnline();
    syncNow();
  }

  @Override
  public void syncNow() {
    decide(
        () -> {
          backOff.reset();
          start();
        });
  }

  @Override
  public void close() {
    closed = true;
    core.writeListeners().remove(onWrite);
    hangUpUnlessOnline();
    decide(
        () -> {
          control.shutdown();
          waiter.shutdown();
        });
  }

  private void hangUpUnlessOnline() {
    Online current = connection;
    if (current != null && (closed || !online)) {
      current.close();
    }
  }

  private void decide(Runnable decision) {
    control.execute(() -> runAndReport(decision));
  }

  private Future<?> decideAfter(long millis, Runnable decision) {
    return control.schedule(() -> runAndReport(decision), millis, MILLISECONDS);
  }

  private void runAndReport(Runnable decision) {
    try {
      decision.run();
    } catch (RuntimeException | Error e) {
      failed(List.of(Online.describe(e)));
    }
    SyncState now = state();
    if (!now.equals(reported)) {
      reported = now;
      options.stateListener().accept(now);
    }
  }

  private void start() {
    Online current = connection;
    if (current != null && !current.isOpen()) {
      hangUp();
      current = null;
    }
    again = syncing;
    if (closed || !online || syncing) {
      return;
    }
    startAfter(RENEW_MILLIS);
    movedBeforeSync = changesSent.get() + changesReceived.get();
    if (current == null) {
      Events events = new Events();
      current = connect.apply(events);
      events.source = current;
      connection = current;
      hangUpUnlessOnline();
      showSyncing();
    }
    syncing = true;
    Online used = current;
    waiter.execute(() -> await(used));
  }

  private void await(Online used) {
    try {
      SyncResult result = sync.apply(used, SyncOptions.defaults());
      decideIfCurrent(used, () -> ended(result));
    } catch (RuntimeException | Error e) { // A listener's. Syncing must go on.
      decideIfCurrent(used, () -> failed(List.of(Online.describe(e))));
    }
  }

  private void decideIfCurrent(Online source, Runnable decision) {
    decide(
        () -> {
          if (source.equals(connection)) {
            decision.run();
          }
        });
  }

  private void ended(SyncResult result) {
    syncing = false;
    if (!result.upToDate()) {
      failed(result.problems());
      return;
    }
    backOff.reset();
    leftOut = result.leftOut();
    boolean more = again || hasUnsent();
    standing =
        new Standing(more ? Phase.SYNCING : Phase.UP_TO_DATE, result.asOf(), null, List.of());
    startAfter(more ? 0 : RENEW_MILLIS);
  }

  private void failed(List<String> problems) {
    hangUp();
    if (closed || !online) {
      return;
    }
    if (changesSent.get() + changesReceived.get() != movedBeforeSync) {
      backOff.reset();
    }
    long wait = backOff.nextMillis();
    standing = new Standing(Phase.WAITING, standing.asOf, Instant.now().plusMillis(wait), problems);
    startAfter(wait);
  }

  private void hangUp() {
    Online current = connection;
    connection = null;
    syncing = false;
    if (current != null) {
      current.close();
    }
  }

  private void startAfter(long millis) {
    if (timer != null) {
      timer.cancel(false);
    }
    timer = decideAfter(millis, this::start);
  }

  private void showSyncing() {
    standing = new Standing(Phase.SYNCING, standing.asOf, null, standing.problems);
  }

  private boolean hasUnsent() {
    return core.with(parts -> parts.standing().hasUnsent());
  }

  /** An edit starts a sync, but does not cut a wait short. */
  private void reviewSoon() {
    if (reviewDue.compareAndSet(false, true)) {
      Future<?> unused =
          decideAfter(
              GATHER_MILLIS,
              () -> {
                reviewDue.set(false);
                if (standing.phase == Phase.UP_TO_DATE && hasUnsent()) {
                  showSyncing();
                  start();
                }
              });
    }
  }

  /** Hears one connection, with the device locked. */
  private final class Events implements SyncListener {
    private @Nullable Online source;
    private int failedDials;

    @Override
    public void acked(Item item) {
      changesSent.addAndGet(item.changeCount());
      options.listener().acked(item);
    }

    @Override
    public void stored(Item item) {
      changesReceived.addAndGet(item.changeCount());
      reviewSoon();
      options.listener().stored(item);
    }

    @Override
    public void warning(String message) {
      options.listener().warning(message);
    }

    @Override
    public void connected() {
      failedDials = 0;
      options.listener().connected();
    }

    @Override
    public void disconnected(String reason) {
      boolean givenUp = ++failedDials >= MAX_FAILED_DIALS;
      decide(
          () -> {
            if (source == null || !source.equals(connection)) {
              return;
            } else if (givenUp) {
              failed(List.of("no link to the cluster; last tried " + reason));
            } else if (!syncing) {
              showSyncing();
              start();
            }
          });
      options.listener().disconnected(reason);
    }
  }
}
