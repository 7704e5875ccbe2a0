package org.blindrelay.simulation;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.background.Attempts;
import org.blindrelay.sync.background.Background;

/** A device's background sync, until its process dies or its user closes it. */
final class BackgroundRun implements Background.Host {
  private static final List<SyncProblem> WRITE_FAILED =
      List.of(SyncProblem.of(SyncProblem.Kind.DEVICE_ERROR, "a write failed"));

  private final Tablet.Run run;
  private final World world;
  private final TaskLoop loop;
  private final Background background;
  private boolean online = true;

  private BackgroundRun(Tablet.Run run, Duration firstWait, Duration longestWait) {
    this.run = run;
    this.world = run.tablet().world;
    this.loop = run.newSyncLoop(this::writeFailed);
    Attempts attempts = new Attempts(firstWait, longestWait, world.newRandom());
    this.background = new Background(this, loop, attempts, new SyncObserver() {});
  }

  /** The device must have no sync or subscription. */
  static BackgroundRun start(Tablet.Run run, Duration firstWait, Duration longestWait) {
    BackgroundRun started = new BackgroundRun(run, firstWait, longestWait);
    run.background = started;
    run.core.writeListeners().add(started.background::written);
    started.world.note("background sync", run.tablet());
    started.setOnline(true);
    return started;
  }

  void setOnline(boolean now) {
    online = now;
    loop.execute(now ? background::syncNow : background::goOffline);
  }

  void close() {
    background.goOffline();
    loop.stop();
    run.background = null;
  }

  Background.Status status() {
    return background.status();
  }

  long changesSent() {
    return background.changesSent();
  }

  long changesReceived() {
    return background.changesReceived();
  }

  /** Whether it has done all that it will until something happens. */
  boolean isAtRest() {
    return !online
        || (status().state() == Background.State.UP_TO_DATE
            && !status().restIsSynced()
            && !hasUnsaved(Set.of()));
  }

  private void writeFailed() {
    background.failed(WRITE_FAILED);
  }

  @Override
  public boolean isOnline() {
    return online;
  }

  @Override
  public boolean isMetered() {
    return run.core.following().coverage().isMetered();
  }

  @Override
  public boolean hasUnsealed() {
    return run.core.transact(run.core::hasUnsealed);
  }

  boolean hasUnsent() {
    return countUnsent(Set.of()) > 0;
  }

  @Override
  public long countUnsent(Set<Hash> butFor) {
    return run.core.with(parts -> parts.standing().countUnsent(butFor));
  }

  @Override
  public boolean hasUnsaved(Set<Hash> butFor) {
    return run.core.with(parts -> parts.standing().hasUnsaved(butFor));
  }

  @Override
  public Instant now() {
    return world.date.plusMillis(loop.nowMillis());
  }

  @Override
  public Background.Connection connect(SyncObserver observer) {
    if (status().state() == Background.State.WAITING) {
      world.note("background sync tries again", run.tablet());
    }
    return new Connection(observer);
  }

  private final class Connection implements Background.Connection {
    private final Uplink uplink;
    private Runnable interrupt = () -> {};

    Connection(SyncObserver observer) {
      this.uplink = Uplink.subscribe(run, observer, () -> interrupt.run());
    }

    @Override
    public void sync(boolean leases, boolean retry, Background.Ending ending) {
      interrupt = () -> ending.failed(WRITE_FAILED);
      if (!isOpen()) {
        interrupt.run();
        return;
      }
      uplink.syncUnattended(
          leases ? SyncOptions.defaults() : SyncOptions.defaults().withoutLeases(),
          retry,
          ending::outdated,
          result -> {
            interrupt = () -> {};
            ending.ended(
                result.asOf(), result.currentAsOf(), result.restSyncedAsOf(), result.causes());
          });
    }

    @Override
    public void syncPartly(boolean confirmPushes, Consumer<Boolean> done) {
      interrupt = () -> done.accept(false);
      if (!isOpen()) {
        interrupt.run();
        return;
      }
      uplink.syncPartly(
          confirmPushes,
          sufficed -> {
            interrupt = () -> {};
            done.accept(sufficed);
          });
    }

    @Override
    public void edited() {
      uplink.edited();
    }

    @Override
    public void dialSparingly() {
      uplink.dialSparingly();
    }

    @Override
    public boolean isOpen() {
      return uplink.equals(run.subscription);
    }

    @Override
    public void close() {
      if (isOpen()) {
        uplink.close();
      }
    }
  }
}
