package org.blindrelay.fleet.bench.restart;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.server.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Fills a store with real signed and encrypted changes, kills its process while a sync writes to
 * it, drops it from the page cache, and times a new process on it.
 */
public final class RestartBench {
  public static final long MIN_CHANGES = 10_000;
  public static final long MAX_CHANGES = 3_000_000_000L;

  /** Rough room needed, with the other stores of the cluster: for each change and each bundle. */
  private static final int ROOM_PER_CHANGE = 100;

  private static final int ROOM_PER_BUNDLE = 700;
  private static final int CHANGES_PER_BURST = 10;

  /** Whose store. */
  public enum Kind {
    SERVER,
    /** An office archive that follows every space. */
    DEVICE
  }

  /**
   * What to run.
   *
   * @param bundleLimit the most changes in a bundle
   * @param outage how long a server stays down
   */
  public record Settings(Kind store, long changes, int bundleLimit, Duration outage) {}

  /**
   * What happened after the kill. journal/measurements/restart-and-rebuild.md defines each figure.
   *
   * @param votingMs null for a device
   */
  public record Result(
      Kind store,
      long changes,
      long bundles,
      int spaces,
      long diskBytes,
      double bytesPerChange,
      long openMs,
      long rssMb,
      @Nullable Long votingMs,
      long missedChanges,
      long firstReadMs,
      long firstSyncMs,
      long peakRssMb) {}

  /** The timings of a {@link Result}. */
  record Reopening(
      long diskBytes,
      long openMs,
      long rssBytes,
      @Nullable Long votingMs,
      long missedChanges,
      long firstReadMs,
      long firstSyncMs,
      long peakRssBytes) {}

  private RestartBench() {}

  /** Works in a new folder under {@code dir}, which it deletes afterwards. */
  public static Result run(Settings settings, Path dir, Progress progress) throws IOException {
    return onStage(settings, dir, progress, RestartBench::restart);
  }

  private static Result restart(Stage stage) throws IOException {
    Settings settings = stage.settings;
    Reopening after =
        settings.store == Kind.SERVER
            ? new ServerRestart(stage).run()
            : new DeviceRestart(stage).run();
    return new Result(
        settings.store,
        stage.changes.get(),
        stage.bundles.get(),
        stage.history.fleet.spaces(),
        after.diskBytes,
        Math.round(10.0 * after.diskBytes / stage.changes.get()) / 10.0,
        after.openMs,
        after.rssBytes / 1_000_000,
        after.votingMs,
        after.missedChanges,
        after.firstReadMs,
        after.firstSyncMs,
        after.peakRssBytes / 1_000_000);
  }

  /** What is measured on a stage. */
  interface Play<T> {
    T on(Stage stage) throws IOException;
  }

  static <T> T onStage(Settings settings, Path dir, Progress progress, Play<T> play)
      throws IOException {
    if (settings.changes < MIN_CHANGES || settings.changes > MAX_CHANGES) {
      throw new BlindrelayException(
          "choose from " + MIN_CHANGES + " to " + MAX_CHANGES + " changes");
    }
    long bundles = settings.changes / Math.min(settings.bundleLimit, CHANGES_PER_BURST);
    long needed = settings.changes * ROOM_PER_CHANGE + bundles * ROOM_PER_BUNDLE;
    if (Files.getFileStore(Files.createDirectories(dir)).getUsableSpace() < needed) {
      throw new BlindrelayException(
          dir
              + " needs about "
              + (needed / 1_000_000 + 1)
              + " MB free; choose fewer changes or another disk");
    }
    Path work = Files.createTempDirectory(dir, "restart-");
    try (Stage stage = new Stage(settings, work, progress)) {
      return play.on(stage);
    } finally {
      Disk.deleteTree(work);
    }
  }
}
