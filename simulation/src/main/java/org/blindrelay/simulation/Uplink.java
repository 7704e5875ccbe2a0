package org.blindrelay.simulation;

import java.util.function.Consumer;
import org.blindrelay.client.SyncListener;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.sync.SyncTypes;
import org.blindrelay.format.Item;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.sync.ClusterSync;
import org.blindrelay.sync.LiveSync;
import org.blindrelay.sync.SyncOutcome;
import org.jspecify.annotations.Nullable;

/** A device's connection to the cluster: for one sync, or a subscription that carries them all. */
final class Uplink {
  private final Tablet.Run run;
  private final World world;
  private final Witness witness;
  private final TaskLoop loop;
  private @Nullable ClusterSync single;
  private @Nullable LiveSync live;

  private Uplink(Tablet.Run run) {
    this.run = run;
    this.world = run.tablet().world;
    this.witness = new Witness(run);
    this.loop = run.newSyncLoop(this::close);
  }

  /** The device stays online until it dies or a write fails. */
  static void subscribe(Tablet.Run run) {
    Uplink uplink = new Uplink(run);
    run.subscription = uplink;
    uplink.world.note("subscription", run.tablet());
    uplink.loop.execute(
        () ->
            uplink.live =
                new LiveSync(run.core, uplink.witness.environment(uplink.loop), uplink.witness));
  }

  /** {@code done} is not called if the device crashes or a write fails. */
  static void sync(Tablet.Run run, SyncOptions options, Consumer<SyncResult> done) {
    Uplink uplink = run.subscription != null ? run.subscription : new Uplink(run);
    run.syncing = true;
    uplink.loop.execute(
        () -> uplink.start(options, outcome -> uplink.finished(SyncTypes.result(outcome), done)));
  }

  private void start(SyncOptions options, Consumer<SyncOutcome> done) {
    world.note("sync started", run.tablet());
    witness.asked(options.accessOnly());
    if (live != null) {
      live.sync(SyncTypes.request(options), done);
      return;
    }
    SyncListener both =
        new SyncListener() {
          @Override
          public void acked(Item item) {
            witness.acked(item);
            options.listener().acked(item);
          }

          @Override
          public void warning(String message) {
            witness.warning(message);
          }
        };
    single =
        ClusterSync.start(
            run.core,
            witness.environment(loop),
            SyncTypes.request(options.withListener(both)),
            done);
  }

  private void finished(SyncResult result, Consumer<SyncResult> done) {
    witness.answered();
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

  private void close() {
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
