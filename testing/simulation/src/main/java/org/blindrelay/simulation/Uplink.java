package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.function.Consumer;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.sync.SyncTypes;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.sync.BothObservers;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.SyncOutcome;
import org.blindrelay.sync.SyncRequest;
import org.blindrelay.sync.background.LiveSync;
import org.blindrelay.sync.cluster.ClusterSync;
import org.jspecify.annotations.Nullable;

/** A device's connection to the cluster: for one sync, or a subscription that carries them all. */
final class Uplink {
  private final Tablet.Run run;
  private final World world;
  private final Witness witness;
  private final TaskLoop loop;
  private @Nullable ClusterSync single;
  private @Nullable LiveSync live;

  private Uplink(Tablet.Run run, Runnable writeFailed) {
    this.run = run;
    this.world = run.tablet().world;
    this.witness = new Witness(run);
    this.loop =
        run.newSyncLoop(
            () -> {
              close();
              writeFailed.run();
            });
  }

  /** The device stays online until it dies or a write fails. */
  static void subscribe(Tablet.Run run) {
    subscribe(run, new SyncObserver() {}, () -> {});
  }

  static Uplink subscribe(Tablet.Run run, SyncObserver observer, Runnable writeFailed) {
    Uplink uplink = new Uplink(run, writeFailed);
    SyncObserver both = new BothObservers(uplink.witness, observer);
    run.subscription = uplink;
    uplink.world.note("subscription", run.tablet());
    uplink.loop.execute(
        () -> uplink.live = new LiveSync(run.core, uplink.witness.environment(uplink.loop), both));
    return uplink;
  }

  /** {@code done} is not called if the device crashes or a write fails. */
  static void sync(Tablet.Run run, SyncOptions options, Consumer<SyncResult> done) {
    Uplink uplink = run.subscription != null ? run.subscription : new Uplink(run, () -> {});
    run.syncing = true;
    uplink.loop.execute(
        () -> uplink.start(options, outcome -> uplink.finished(SyncTypes.result(outcome), done)));
  }

  void syncUnattended(
      SyncOptions options, boolean retry, Runnable outdated, Consumer<SyncResult> done) {
    run.syncing = true;
    loop.execute(
        () -> {
          begin(options);
          requireNonNull(live)
              .syncUnattended(
                  SyncTypes.request(options),
                  retry,
                  outdated,
                  outcome -> finished(SyncTypes.result(outcome), done));
        });
  }

  private void begin(SyncOptions options) {
    world.note("sync started", run.tablet());
    witness.asked(options.accessOnly());
  }

  void syncPartly(boolean confirmPushes, Consumer<Boolean> done) {
    run.syncing = true;
    Consumer<Boolean> ended =
        sufficed -> {
          world.note(sufficed ? "partial sync sufficed" : "partial sync fell short", run.tablet());
          witness.answered(false);
          run.syncing = false;
          done.accept(sufficed);
        };
    loop.execute(() -> requireNonNull(live).syncPartly(confirmPushes, ended));
  }

  void dialSparingly() {
    loop.execute(() -> requireNonNull(live).dialSparingly());
  }

  void edited() {
    loop.execute(() -> requireNonNull(live).edited());
  }

  private void start(SyncOptions options, Consumer<SyncOutcome> done) {
    begin(options);
    if (live != null) {
      live.sync(SyncTypes.request(options), done);
      return;
    }
    SyncRequest request =
        SyncTypes.request(options).withListener(new BothObservers(witness, options.listener()));
    single = ClusterSync.start(run.core, witness.environment(loop), request, done);
  }

  private void finished(SyncResult result, Consumer<SyncResult> done) {
    Instant currentAsOf = result.currentAsOf();
    if (!result.upToDate() && currentAsOf != null) {
      witness.endedLate(currentAsOf, result.causes());
    }
    Instant restAsOf = result.restSyncedAsOf();
    if (restAsOf != null) {
      witness.endedIncomplete(restAsOf, result.causes());
    }
    witness.answered(currentAsOf != null || result.restIsSynced());
    run.syncing = false;
    if (live == null) {
      close();
    }
    if (!result.upToDate()) {
      world.note("sync failed", run.tablet() + " " + result.problems());
      run.act(Reader::readAll);
    }
    run.act(unused -> done.accept(result));
  }

  void close() {
    if (single != null) {
      single.abandon();
    } else if (live != null) {
      live.stop();
    }
    loop.stop();
    run.subscription = null;
    run.syncing = false;
  }
}
