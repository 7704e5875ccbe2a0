package org.blindrelay.fleet.bench.restart;

import static org.blindrelay.fleet.bench.restart.ScaledHistory.BUSY_DOCUMENT;
import static org.blindrelay.fleet.bench.restart.ScaledHistory.READ_SPACE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.SyncListener;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Proc;
import org.blindrelay.fleet.workload.Names;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.server.LocalCluster;

/**
 * Restarts node 0. The last ships' history is held back and uploaded by a courier, so the kill
 * finds the node's log nearly full, and the rest of that upload is what the node has to catch up
 * on.
 */
final class ServerRestart {
  /** About this many ships' history fills the log: in bundles of a burst, and of one change. */
  private static final int HELD_BACK_SHIPS = 17;

  private static final int HELD_BACK_SHIPS_UNBUNDLED = 4;

  private final Stage stage;
  private final LocalCluster cluster;
  private final ScaledHistory history;
  private final Map<Integer, List<Bundle>> heldBack = new ConcurrentHashMap<>();
  private final List<Hash> known = new ArrayList<>();
  private long acked;
  private long ackedAtKill;
  private long killedAt;

  ServerRestart(Stage stage) {
    this.stage = stage;
    this.cluster = stage.cluster;
    this.history = stage.history;
  }

  RestartBench.Reopening run() throws IOException {
    IntPredicate late =
        history.lastShips(
            stage.settings.bundleLimit() == 1 ? HELD_BACK_SHIPS_UNBUNDLED : HELD_BACK_SHIPS);
    Device courier = stage.device("courier", DeviceOptions.defaults(), late);
    Device newcomer =
        stage.device("newcomer", DeviceOptions.defaults(), space -> space == READ_SPACE);
    stage.fill(
        late.negate(),
        space -> true,
        (space, bundles) -> {
          if (late.test(space)) {
            heldBack.put(space, bundles);
          } else if (space == READ_SPACE) {
            known.addAll(List.of(bundles.get(0).id(), bundles.get(bundles.size() - 1).id()));
          }
        });
    uploadAndKill(courier);
    long diskBytes = StoreFiles.bytes(cluster.dataDir(0));
    StoreFiles.evict(cluster.dataDir(0));
    Clock.sleepUntil(killedAt + stage.settings.outage().toNanos());

    stage.progress.say("restarting");
    long start = Clock.now();
    cluster.start(0);
    cluster.awaitAnswering(0, Stage.PATIENCE);
    known.add(Hash.ZERO);
    Stage.expect(
        cluster.missing(0, history.id(READ_SPACE), known), List.of(Hash.ZERO), "what node 0 lacks");
    long openMs = Stage.millisSince(start);
    long rss = Proc.peakMemoryBytes(cluster.pid(0));
    cluster.awaitServing(0, Stage.PATIENCE);
    long votingMs = Stage.millisSince(start);

    cluster.kill(1); // From here on, nothing completes without node 0.
    start = Clock.now();
    courier.spaces().get(0).document(Names.document(0)).edit(edit -> edit.set("/note", "back"));
    Stage.sync(courier);
    long firstSyncMs = Stage.millisSince(start);
    start = Clock.now();
    Stage.sync(newcomer);
    Stage.expect(
        ScaledHistory.counter(newcomer, BUSY_DOCUMENT),
        history.expectedCounter(BUSY_DOCUMENT),
        "the counter");
    long firstReadMs = Stage.millisSince(start);
    heldBack.forEach(
        (space, bundles) ->
            Stage.expect(
                cluster
                    .missing(0, history.id(space), bundles.stream().map(Bundle::id).toList())
                    .size(),
                0,
                "the number of acked bundles that node 0 lacks"));
    long peak = Proc.peakMemoryBytes(cluster.pid(0));
    return new RestartBench.Reopening(
        diskBytes, openMs, rss, votingMs, acked - ackedAtKill, firstReadMs, firstSyncMs, peak);
  }

  private void uploadAndKill(Device courier) {
    stage.progress.say("uploading the rest, and killing node 0 meanwhile");
    Stage.load(courier, heldBack.values());
    long total = heldBack.values().stream().mapToLong(Stage::changesIn).sum();
    Stage.sync(
        courier,
        new SyncListener() {
          @Override
          public void acked(Item item) {
            acked += item.changeCount();
            if (killedAt == 0 && acked >= Stage.KILL_AT * total) {
              cluster.kill(0);
              killedAt = Clock.now();
              ackedAtKill = acked;
            }
          }
        });
  }
}
