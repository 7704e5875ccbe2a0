package org.blindrelay.fleet.bench.restart;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.server.LocalCluster;

/** Fills a cluster of three, empties one node's store, and times its way back to a vote. */
public final class RebuildBench {
  /**
   * What the rebuild took.
   *
   * @param votingMs from the start of the process, with the 4 s for which it waits out old leases
   * @param cpuMs the rebuilt node's, with its start
   * @param peersCpuMs of both other nodes together
   */
  public record Result(
      long changes,
      long bundles,
      int spaces,
      long diskBytes,
      long votingMs,
      long changesPerSecond,
      long cpuMs,
      long peersCpuMs,
      long peakRssMb) {}

  private RebuildBench() {}

  /** Works in a new folder under {@code dir}, which it deletes afterwards. */
  public static Result run(long changes, Path dir, Progress progress) throws IOException {
    RestartBench.Settings settings =
        new RestartBench.Settings(
            RestartBench.Kind.SERVER, changes, Integer.MAX_VALUE, Duration.ZERO);
    return RestartBench.onStage(settings, dir, progress, RebuildBench::rebuild);
  }

  private static Result rebuild(Stage stage) throws IOException {
    Map<Integer, List<Hash>> ids = new ConcurrentHashMap<>();
    stage.fill(
        space -> true,
        space -> true,
        (space, bundles) -> ids.put(space, bundles.stream().map(Bundle::id).toList()));
    LocalCluster cluster = stage.cluster;
    cluster.wipe(0);
    stage.progress.say("rebuilding node 0");
    long peersBefore = cluster.cpuMillis(1) + cluster.cpuMillis(2);
    long start = Clock.now();
    cluster.start(0);
    cluster.awaitServing(0, Duration.ofHours(12));
    long votingMs = Stage.millisSince(start);
    Result result =
        new Result(
            stage.changes.get(),
            stage.bundles.get(),
            stage.history.fleet.spaces(),
            StoreFiles.bytes(cluster.dataDir(0)),
            votingMs,
            stage.changes.get() * 1000 / votingMs,
            cluster.cpuMillis(0),
            cluster.cpuMillis(1) + cluster.cpuMillis(2) - peersBefore,
            cluster.peakMemoryBytes(0) / 1_000_000);
    ids.forEach(
        (space, all) ->
            Stage.expect(
                cluster.missing(0, stage.history.id(space), all).size(),
                0,
                "the number of bundles that node 0 lacks"));
    return result;
  }
}
