package org.blindrelay.fleet.bench.restart;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.blindrelay.fleet.bench.restart.ScaledHistory.BUSY_DOCUMENT;
import static org.blindrelay.fleet.bench.restart.ScaledHistory.QUIET_DOCUMENT;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.fleet.host.Clock;
import org.blindrelay.fleet.host.Proc;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Notice;
import org.blindrelay.server.ChildJvm;
import org.blindrelay.store.Store;

/**
 * Restarts an archive that follows every space, after killing it while it downloads the last
 * ship's. The servers keep only the index of what the archive already holds, which halves the room
 * needed.
 */
final class DeviceRestart {
  private static final String NAME = "archive";

  private final Stage stage;
  private final ScaledHistory history;
  private final Path home;
  private volatile List<Bundle> heldBack = List.of();

  DeviceRestart(Stage stage) {
    this.stage = stage;
    this.history = stage.history;
    this.home = stage.home(NAME);
  }

  RestartBench.Reopening run() throws IOException {
    fill();
    stage.progress.say("downloading the rest, and killing the archive meanwhile");
    try (Archive archive = new Archive((long) (Stage.KILL_AT * Stage.changesIn(heldBack)))) {
      archive.next();
    }
    long diskBytes = StoreFiles.bytes(home);
    StoreFiles.evict(home);

    stage.progress.say("restarting");
    long start = Clock.now();
    try (Archive archive = new Archive(0)) {
      long quiet = archive.next();
      long openMs = Stage.millisSince(start);
      long rss = Proc.peakMemoryBytes(archive.process.pid());
      start = Clock.now();
      long counter = archive.next();
      long firstReadMs = Stage.millisSince(start);
      start = Clock.now();
      long missed = archive.next();
      long firstSyncMs = Stage.millisSince(start);
      long peak = Proc.peakMemoryBytes(archive.process.pid());
      Stage.expect(quiet, history.expectedCounter(QUIET_DOCUMENT), "the first counter");
      Stage.expect(counter, history.expectedCounter(BUSY_DOCUMENT), "the second counter");
      return new RestartBench.Reopening(
          diskBytes, openMs, rss, null, missed, firstReadMs, firstSyncMs, peak);
    }
  }

  /** Leaves the archive as after a sync, and then has a courier upload one more ship's history. */
  private void fill() throws IOException {
    IntPredicate late = history.lastShips(1);
    Device courier = stage.device("courier", DeviceOptions.defaults(), late);
    try (Device archive =
        stage.device(NAME, DeviceOptions.defaults().withoutFsync(), space -> true)) {
      Core core = Internals.core(archive);
      Store store = core.verifiedStore().store();
      stage.fill(
          late.negate(),
          space -> false,
          (space, bundles) -> {
            ScaledHistory.Records records = history.records(history.id(space));
            core.run(() -> Filling.add(store, records));
            if (late.test(space)) {
              heldBack = bundles;
            } else {
              core.run(() -> Filling.add(store, records.space(), bundles));
            }
          });
      Hash inbox = Notice.inboxOf(archive.id());
      core.run(() -> Filling.add(store, history.records(inbox)));
      stage.progress.say("syncing the archive");
      Stage.sync(archive);
    }
    Stage.load(courier, List.of(heldBack));
    Stage.sync(courier);
  }

  /** The archive's process. Closing it is the kill. */
  private final class Archive implements AutoCloseable {
    final Process process;
    private final BufferedReader out;

    Archive(long killAtChanges) throws IOException {
      List<String> arguments =
          List.of(
              "-XX:+UseSerialGC",
              "-Xmx256m",
              ArchiveMain.class.getName(),
              home.toString(),
              Long.toString(killAtChanges));
      process =
          ChildJvm.of(List.of(), arguments).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      out = process.inputReader(UTF_8);
    }

    long next() throws IOException {
      for (String line = out.readLine(); line != null; line = out.readLine()) {
        if (line.startsWith(ArchiveMain.MARK)) {
          return Long.parseLong(line.substring(ArchiveMain.MARK.length()));
        }
      }
      throw new BlindrelayException("the archive's process failed; see its message above");
    }

    @Override
    public void close() {
      process.destroyForcibly().onExit().join();
    }
  }
}
