package org.blindrelay.cli;

import static org.blindrelay.cli.Output.count;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.blindrelay.client.Device;
import org.blindrelay.client.PeerSyncResult;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Syncs once. Only a whole sync with the cluster ever says "up to date". */
@Command(
    name = "sync",
    description = {
      "Exchange changes with the cluster, or with another device.",
      "Exits with 75 if it does not reach \"up to date\". Running it again goes on from there."
    })
final class SyncCommand implements Callable<Integer> {
  /** What {@code --json} prints. */
  record Outcome(
      boolean upToDate,
      @Nullable Instant asOf,
      boolean accessOnly,
      @Nullable String peer,
      long changesSent,
      long changesReceived,
      long bytesSent,
      long bytesReceived,
      List<String> problems,
      List<String> warnings,
      List<String> leftOut) {}

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = Converters.Seconds.class,
      description = "Give up after this long. Default: after a minute without progress.")
  @Nullable Duration timeout;

  @Option(names = "--access-only", description = "Take grants and keys, but no documents.")
  boolean accessOnly;

  @Option(
      names = "--metered",
      description = "Leave others' attachments on the cluster, until a sync without this.")
  boolean metered;

  @Option(
      names = "--peer",
      paramLabel = "HOST:PORT",
      description = "Sync with a device that runs 'peer serve'. This saves nothing on the cluster.")
  @Nullable String peer;

  @Mixin Report report;

  private final Home home;

  SyncCommand(Home home) {
    this.home = home;
  }

  @Override
  public Integer call() {
    SyncOptions options = SyncOptions.defaults().withAccessOnly(accessOnly);
    options = timeout == null ? options : options.withTimeout(timeout);
    return peer == null ? withCluster(options) : withPeer(peer, options);
  }

  private int withCluster(SyncOptions options) {
    SyncResult result = withNotices(device -> device.sync(options));
    result.warnings().forEach(Output::warn);
    boolean finished = result.upToDate();
    String verdict =
        !finished
            ? "Not up to date."
            : accessOnly
                ? "Took grants and keys only, and no documents."
                : "Up to date as of " + result.asOf() + except(result.leftOut()) + ".";
    print(
        verdict,
        new Outcome(
            finished && !accessOnly,
            accessOnly ? null : result.asOf(),
            accessOnly,
            null,
            result.changesSent(),
            result.changesReceived(),
            result.bytesSent(),
            result.bytesReceived(),
            result.problems(),
            result.warnings(),
            result.leftOut()));
    if (finished) {
      return Exit.OK;
    }
    result.problems().forEach(Exit::complain);
    Output.note("Nothing is lost. Sync again later; it goes on from where it stopped.");
    return Exit.NOT_UP_TO_DATE;
  }

  private static String except(List<String> leftOut) {
    return leftOut.isEmpty() ? "" : ", except for " + String.join(" and ", leftOut);
  }

  private int withPeer(String address, SyncOptions options) {
    PeerSyncResult result = withNotices(device -> device.syncWithPeer(address, options));
    print(
        "Synced with the device at " + address + ", not with the cluster.",
        new Outcome(
            false,
            null,
            accessOnly,
            address,
            result.changesSent(),
            result.changesReceived(),
            result.bytesSent(),
            result.bytesReceived(),
            List.of(),
            List.of(),
            List.of()));
    return Exit.OK;
  }

  private <T> T withNotices(Function<Device, T> sync) {
    return home.get(
        device -> {
          device.setMetered(metered);
          T result = sync.apply(device);
          device.status().notices().forEach(Output::warn);
          return result;
        });
  }

  private void print(String verdict, Outcome outcome) {
    report.print(
        outcome,
        (verdict + " Sent " + count(outcome.changesSent(), "change"))
            + (", received " + count(outcome.changesReceived(), "change") + "."));
  }
}
