package org.blindrelay.cli;

import static org.blindrelay.cli.Output.count;

import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.blindrelay.client.Crew;
import org.blindrelay.client.Device;
import org.blindrelay.client.PeerSyncResult;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.discovery.NearbySync;
import org.blindrelay.discovery.Shipmates;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.sync.SyncProblem;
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
  private static final Duration PORT_SEARCH_TIME = Duration.ofSeconds(5);

  /** What {@code --json} prints. */
  record Outcome(
      boolean upToDate,
      @Nullable Instant asOf,
      @Nullable Instant currentAsOf,
      boolean restIsSynced,
      @Nullable Instant restSyncedAsOf,
      boolean accessOnly,
      @Nullable String peer,
      long changesSent,
      long changesReceived,
      long bytesSent,
      long bytesReceived,
      List<String> problems,
      List<SyncProblem> causes,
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
      names = "--history",
      paramLabel = "newest|all",
      description = "Of a long history, take just the newest documents, or all even if metered.")
  SyncOptions.History history = SyncOptions.History.UNLESS_METERED;

  @Option(
      names = "--metered",
      description = "Leave others' attachments and long histories, until a sync without this.")
  boolean metered;

  @Option(
      names = "--first",
      arity = "2",
      paramLabel = "SPACE DOC",
      hideParamSyntax = true,
      description = "Send this document's attachments before the others.")
  @Nullable List<String> first;

  @Option(
      names = "--peer",
      paramLabel = "HOST:PORT",
      description = "Sync with a device that runs 'peer serve'. This saves nothing on the cluster.")
  @Nullable String peer;

  @Option(
      names = "--nearby",
      paramLabel = "ADDRESS",
      description =
          "Share the link with the shipmates that 'peer find ADDRESS' would list. If the cluster is out of reach, like --peer with each.")
  @Nullable InetAddress nearby;

  @Mixin Report report;

  private final Home home;

  SyncCommand(Home home) {
    this.home = home;
  }

  @Override
  public Integer call() {
    SyncOptions options = SyncOptions.defaults().withAccessOnly(accessOnly).withHistory(history);
    options = timeout == null ? options : options.withTimeout(timeout);
    if (nearby != null) {
      return withNearby(nearby, options);
    }
    return peer == null ? withCluster(options, this::withNotices) : withPeer(peer, options);
  }

  private int withCluster(
      SyncOptions options, Function<Function<Device, SyncResult>, SyncResult> onDevice) {
    AtomicBoolean shutOut = new AtomicBoolean();
    SyncResult result =
        onDevice.apply(
            device -> {
              if (first != null) {
                device.space(first.get(0)).document(first.get(1)).sendFirst();
              }
              SyncProgress progress = new SyncProgress(device);
              SyncResult ended = device.sync(options.withListener(progress));
              if (ended.currentAsOf() == null) {
                progress.tell();
              }
              shutOut.set(device.organization().isShutOut());
              return ended;
            });
    result.warnings().forEach(Output::warn);
    boolean finished = result.upToDate();
    print(
        verdict(result),
        new Outcome(
            finished && !accessOnly,
            accessOnly ? null : result.asOf(),
            accessOnly ? null : result.currentAsOf(),
            result.restIsSynced() && !accessOnly,
            accessOnly ? null : result.restSyncedAsOf(),
            accessOnly,
            null,
            result.changesSent(),
            result.changesReceived(),
            result.bytesSent(),
            result.bytesReceived(),
            result.problems(),
            result.causes(),
            result.warnings(),
            result.leftOut()));
    if (finished) {
      return Exit.OK;
    }
    result.problems().forEach(Exit::complain);
    if (shutOut.get()) {
      return Exit.FAILED;
    }
    if (result.currentAsOf() == null
        && result.causes().stream().noneMatch(SyncCommand::mayBeALoss)) {
      Output.note("Nothing is lost. Sync again later; it goes on from where it stopped.");
    }
    return Exit.NOT_UP_TO_DATE;
  }

  private static boolean mayBeALoss(SyncProblem problem) {
    return problem.kind() == SyncProblem.Kind.DAMAGED
        || problem.kind() == SyncProblem.Kind.UNAVAILABLE;
  }

  private String verdict(SyncResult result) {
    if (result.restIsSynced() && !accessOnly) {
      return "Not up to date. Synced all but "
          + SyncProblem.spaceNames(result.causes())
          + listed(result.leftOut(), ", and ")
          + (", as of " + result.restSyncedAsOf() + ".");
    } else if (result.currentAsOf() == null) {
      return "Not up to date.";
    } else if (accessOnly) {
      return "Took grants and keys only, and no documents.";
    }
    return (result.upToDate() ? "Up to date" : "Everything is saved. Current")
        + (" as of " + result.currentAsOf())
        + listed(result.leftOut(), ", except for ")
        + ".";
  }

  private static String listed(List<String> leftOut, String lead) {
    return leftOut.isEmpty() ? "" : lead + String.join(" and ", leftOut);
  }

  private int withPeer(String address, SyncOptions options) {
    PeerSyncResult result = withNotices(device -> device.syncWithPeer(address, options));
    return printPeers(List.of(address), List.of(result), List.of());
  }

  private int withNearby(InetAddress own, SyncOptions options) {
    if (peer != null) {
      throw new Exit.UsageException("give either --peer or --nearby.");
    }
    try (Device device = home.open();
        Shipmates network = Shipmates.on(own, device);
        Crew crew = network.joinCrew(device)) {
      CompletableFuture<Boolean> inPort =
          CompletableFuture.supplyAsync(() -> crew.reachesCluster(PORT_SEARCH_TIME));
      List<String> found = network.find(NearbySync.SEARCH_TIME);
      if (!inPort.join()) {
        return withEach(device, found, options);
      }
      for (String address : found) {
        try {
          if (!crew.includes(address)) {
            device.syncWithPeer(address, options); // It only serves, or has an earlier release.
          }
        } catch (BlindrelayException e) {
          Output.warn(String.valueOf(e.getMessage()));
        }
      }
      return withCluster(options, sync -> withNotices(device, sync));
    }
  }

  /** One shipmate's failure does not keep this device from the others. */
  private int withEach(Device device, List<String> found, SyncOptions options) {
    List<String> reached = new ArrayList<>();
    List<PeerSyncResult> results = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (String address : found) {
      try {
        results.add(device.syncWithPeer(address, options));
        reached.add(address);
      } catch (BlindrelayException e) {
        problems.add(String.valueOf(e.getMessage()));
      }
    }
    device.status().notices().forEach(Output::warn);
    problems.forEach(Exit::complain);
    if (reached.isEmpty()) {
      throw new BlindrelayException(
          "reached no shipmate. Have one run 'peer serve --announce --bind ITS_ADDRESS --port 0'.");
    }
    return printPeers(reached, results, problems);
  }

  private int printPeers(List<String> reached, List<PeerSyncResult> all, List<String> problems) {
    String addresses = String.join(", ", reached);
    print(
        "Synced with the device at " + String.join(" and at ", reached) + ", not with the cluster.",
        new Outcome(
            false,
            null,
            null,
            false,
            null,
            accessOnly,
            addresses,
            all.stream().mapToLong(PeerSyncResult::changesSent).sum(),
            all.stream().mapToLong(PeerSyncResult::changesReceived).sum(),
            all.stream().mapToLong(PeerSyncResult::bytesSent).sum(),
            all.stream().mapToLong(PeerSyncResult::bytesReceived).sum(),
            problems,
            List.of(),
            List.of(),
            List.of()));
    return problems.isEmpty() ? Exit.OK : Exit.FAILED;
  }

  private <T> T withNotices(Function<Device, T> sync) {
    return home.get(device -> withNotices(device, sync));
  }

  private <T> T withNotices(Device device, Function<Device, T> sync) {
    device.setMetered(metered);
    T result = sync.apply(device);
    device.status().notices().forEach(Output::warn);
    return result;
  }

  private void print(String verdict, Outcome outcome) {
    report.print(
        outcome,
        (verdict + " Sent " + count(outcome.changesSent(), "change"))
            + (", received " + count(outcome.changesReceived(), "change") + "."));
  }
}
