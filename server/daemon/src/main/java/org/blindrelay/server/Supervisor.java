package org.blindrelay.server;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.host.ErasureCopies;
import org.blindrelay.host.Measure;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.host.RevocationCopy;
import org.blindrelay.membership.trust.OwnStore.State;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.membership.trust.StoreTrust.Holding;
import org.blindrelay.node.Node;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.notary.FsyncWatermark;
import org.blindrelay.server.store.StoreWait;
import org.blindrelay.store.StoreException;
import org.blindrelay.store.rocksdb.RocksEngine;
import org.blindrelay.store.s3.S3Bucket;
import org.blindrelay.wire.control.Usage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node running. When its disk fails or a task throws, everything in memory is dropped, the
 * store is reopened and a fresh node starts, which catches up as after any restart.
 */
final class Supervisor implements Runnable, NodeEvents {
  private static final long FIRST_PAUSE_MILLIS = 100;
  private static final long MAX_PAUSE_MILLIS = 5000;

  /** A node that ran for this long is restarted with the shortest pause. */
  private static final long HEALTHY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Longer than nearly any sync. One that takes longer goes on through another gateway. */
  private static final Duration SYNCS_END_WITHIN = Duration.ofSeconds(5);

  private final NodeConfig config;
  private final NodeDirectory directory;
  private final FsyncWatermark fsyncWatermark;
  private final StoreTrust trust;
  private final DiskAge age;
  private final StoreWait storeWait;
  private final long leftAt;
  private final ErasureFiles erasures;
  private final NodeSettings settings;
  private final Meters meters = new Meters();
  private final Dialer dialer;
  private final Reactor reactor;
  private final LinkBudget links;
  private final CompletableFuture<Void> firstAttempt = new CompletableFuture<>();
  private volatile CompletableFuture<@Nullable Throwable> interruption = new CompletableFuture<>();
  private volatile @Nullable NodeRun current;
  private volatile @Nullable UsageMeter usageMeter;
  private volatile ClusterMap newestMap;

  private volatile boolean leaving;
  private volatile boolean stopping;
  private volatile boolean superseded;
  private volatile boolean storeLost;
  private boolean hadStore;
  private boolean storeReplaced;
  private boolean lossUnnoted;

  Supervisor(
      NodeConfig config,
      NodeDirectory directory,
      FsyncWatermark fsyncWatermark,
      StoreTrust trust,
      Dialer dialer,
      Network network) {
    this.config = config;
    this.newestMap = config.map();
    this.directory = directory;
    this.fsyncWatermark = fsyncWatermark;
    this.settings = directory.settings();
    this.dialer = dialer;
    this.reactor = network.reactor();
    this.links = network.budget();
    this.trust = trust;
    this.age = new DiskAge(directory, trust);
    this.storeWait = new StoreWait(directory.storeFiles(), trust, config);
    this.leftAt = new DepartureNote(directory, config.map(), config.self()).leftAt();
    this.erasures = new ErasureFiles(directory);
  }

  NodeSettings settings() {
    return settings;
  }

  Meters meters() {
    return meters;
  }

  DiskAge age() {
    return age;
  }

  /** The newest map that the node, or its wait for a store, has come across. */
  ClusterMap newestSeen() {
    return node().map(Node::map).orElseGet(storeWait::newestSeen);
  }

  /** Whether the node votes in all its partitions, has caught up, and is not stopping. */
  boolean isServing() {
    boolean caughtUp = node().filter(Node::isCaughtUp).isPresent();
    noteIfRecovered();
    return caughtUp && !leaving;
  }

  /** Call it before anybody is told that the node has caught up: a backup may follow at once. */
  void noteIfRecovered() {
    try {
      node()
          .filter(Node::knowsRevocations)
          .flatMap(node -> Optional.of(node.map()).filter(map -> votesAsEveryReplica(node, map)))
          .ifPresent(age::caughtUp);
    } catch (BlindrelayException e) {
      Log.warn("cannot note that the node has caught up: " + e.getMessage());
    }
  }

  /** Copies that are arriving or leaving do not count: no ack rests on them. */
  private boolean votesAsEveryReplica(Node node, ClusterMap map) {
    Set<Integer> voting =
        node.report().stream()
            .filter(report -> report.phase() == PartitionReport.Phase.VOTING)
            .filter(report -> report.epoch() >= map.generation())
            .map(PartitionReport::partition)
            .collect(Collectors.toSet());
    return node.isCaughtUp()
        && IntStream.range(0, map.partitions().size())
            .filter(number -> map.partitions().get(number).replicas().contains(config.self()))
            .allMatch(voting::contains);
  }

  @Override
  public boolean isRecovering() {
    noteIfRecovered();
    return (!trust.is(State.WHOLE) || age.hasGoneBack())
        && node().filter(Node::awaitsAdministrator).isEmpty();
  }

  /** Completes once the node has first started, or has failed to. */
  CompletableFuture<Void> firstAttempt() {
    return firstAttempt;
  }

  /** Returns after {@link #stop}, with the store closed. */
  @Override
  public void run() {
    Rebuilding rebuilding = new Rebuilding(directory, config);
    long pause = FIRST_PAUSE_MILLIS;
    while (!stopping) {
      long start = System.nanoTime();
      Throwable failure = runOnce();
      firstAttempt.complete(null);
      meters.add(Measure.STORE_REOPENINGS, failure == null ? 0 : 1);
      if (failure instanceof StoreException) {
        Log.error("the store failed, and will be reopened: " + failure.getMessage());
      } else if (failure instanceof VirtualMachineError error) {
        throw error;
      } else if (failure != null) {
        Log.bug("the node hit a bug, and will start afresh; please report this", failure);
      }
      pause = System.nanoTime() - start > HEALTHY_NANOS ? FIRST_PAUSE_MILLIS : pause;
      Polling.until(Duration.ofMillis(pause), () -> stopping);
      pause = Math.min(MAX_PAUSE_MILLIS, 2 * pause);
      if (!stopping && (storeReplaced || rebuilding.after(failure))) {
        storeLost = true;
        stop();
      }
    }
    if (superseded) {
      throw SupersededException.record(directory);
    }
  }

  /** Whether it stopped because its store has gone, so that the node must start all over. */
  boolean hasLostStore() {
    return storeLost;
  }

  /** Sends devices on to other gateways, lets running syncs end, and then stops. */
  void stopGracefully() {
    leaving = true;
    NodeRun run = current;
    if (run != null && !stopping) {
      Log.line("stopping, once the running syncs have ended");
      CompletableFuture<Void> ended = new CompletableFuture<>();
      run.node().leave(() -> ended.complete(null));
      Polling.until(SYNCS_END_WITHIN, () -> ended.isDone() || !run.equals(current));
    }
    stop();
  }

  void stop() {
    stopping = true;
    interruption.complete(null);
  }

  @Override
  public void log(String line) {
    Log.line(line);
  }

  @Override
  public void measured(Measure what, long amount) {
    meters.add(what, amount);
  }

  @Override
  public Map<String, Long> totals() {
    Map<String, Long> totals = meters.totals();
    totals.put("links_refused", links.refused());
    return totals;
  }

  @Override
  public long votesFromVersion() {
    return trust.votesFromVersion();
  }

  @Override
  public boolean cameFromBackup() {
    return trust.is(State.RESTORED);
  }

  @Override
  public boolean hasGoneBack() {
    return age.hasGoneBack();
  }

  @Override
  public boolean takesVouch() {
    return age.takesVouch();
  }

  @Override
  public boolean wasLostSafely(int number) {
    return trust.charter().lostSafely().contains(number);
  }

  @Override
  public boolean isDeparting(int number) {
    return trust.charter().departures().stream().anyMatch(one -> one.node() == number);
  }

  @Override
  public long leftAt() {
    return leftAt;
  }

  @Override
  public long confirmedGeneration() {
    return trust.confirmedGeneration();
  }

  @Override
  public boolean isDiskVouchedFor() {
    return age.isDiskVouchedFor();
  }

  @Override
  public boolean isEmptinessUnexplained() {
    return trust.is(State.EMPTY);
  }

  @Override
  public boolean isNamedAdministrator(PublicKey device) {
    return trust.isNamedAdministrator(device);
  }

  @Override
  public RevocationCopy revocationCopy() {
    return new RevocationFile(directory, age.fsyncNote.isCopy());
  }

  @Override
  public ErasureCopies erasureCopies() {
    return erasures;
  }

  /** Gives a decided map to the node, and to any that starts later. */
  void adopt(ClusterMap map) {
    newestMap = map;
    node().ifPresent(node -> node.adopt(map));
  }

  /** Empty while the store is not open. */
  Optional<Node> node() {
    return Optional.ofNullable(current).map(NodeRun::node);
  }

  @Override
  public void superseded() {
    superseded = true;
    stop();
  }

  @Override
  public void shutOutEarlierRelease() {
    try {
      SupersededException.recordForEarlierRelease(directory);
    } catch (BlindrelayException e) {
      throw new StoreException(String.valueOf(e.getMessage()), e);
    }
  }

  @Override
  public void startAgain() {
    interruption.complete(null);
  }

  @Override
  public void wentBack() {
    Log.warn(
        "the store is an older copy: another node has noted an fsync that it lacks. The node catches up from its peers before it votes");
    trust.lostRows();
  }

  /** Returns what ended the node, or null if it was told to stop. */
  private @Nullable Throwable runOnce() {
    CompletableFuture<@Nullable Throwable> ended = new CompletableFuture<>();
    interruption = ended;
    ColdSettings cold = settings.cold();
    try {
      if (!awaitStore()) {
        return null;
      }
    } catch (BlindrelayException e) {
      return new StoreException(String.valueOf(e.getMessage()), e);
    } catch (RuntimeException e) {
      return e;
    }
    try (S3Bucket first = cold == null ? null : new S3Bucket(cold.first());
        S3Bucket second = cold == null ? null : new S3Bucket(cold.second());
        RocksEngine engine = RocksEngine.open(directory.data());
        Chores chores = new Chores(engine, directory, settings, age.fsyncNote, ended::complete)) {
      usageMeter = chores.usage;
      if (trust.look() != Holding.OWN || age.fsyncNote.hasShownMoreThan(engine)) {
        throw replaced();
      }
      directory.storeFiles().nameCluster(config.map().cluster());
      reportLoss(engine.lostRows());
      FsyncWatermark noting = age.fsyncNote.runBegins(engine, fsyncWatermark);
      NodeRun run =
          new NodeRun(
              config,
              meters.timing(
                  Boolean.getBoolean(SlowDisk.PROPERTY)
                      ? SlowDisk.around(engine, directory)
                      : engine),
              noting,
              dialer,
              reactor,
              this,
              ended::complete);
      try {
        if (cold != null) {
          run.node().useColdTier(requireNonNull(first), requireNonNull(second), cold.policy());
        }
        run.start();
        Optional.ofNullable(settings.scrub()).ifPresent(run.node()::scrub);
        current = run;
        run.node().adopt(newestMap);
        firstAttempt.complete(null);
        Throwable failure = stopping ? null : ended.join();
        if (failure == null && !superseded) {
          noteIfRecovered();
        }
        return failure;
      } finally {
        current = null;
        run.stop();
      }
    } catch (RuntimeException e) {
      return e;
    }
  }

  /** Returns false if the node was told to stop first. One that has left opens no store. */
  private boolean awaitStore() {
    directory.storeFiles().upgrade(config.self());
    if (config.map().isGone(config.self())) {
      firstAttempt.complete(null);
      Polling.until(Duration.ofDays(365), () -> stopping);
      return false;
    }
    new Founding(directory).usePermit(config.self(), trust);
    if (!storeWait.isOver()) {
      if (hadStore) {
        throw replaced();
      }
      firstAttempt.complete(null);
      storeWait.await(() -> stopping);
    }
    if (!hadStore && !stopping) {
      new DepartureNote(directory, config.map(), config.self()).markIfFolderIsOlder(trust);
      hadStore = true;
    }
    return !stopping;
  }

  /** A confirmation or vouch is for one store, so any other is judged as at a start. */
  private StoreException replaced() {
    storeReplaced = true;
    return new StoreException(directory.data() + " is not the store that the node last had");
  }

  private void reportLoss(long rows) {
    if (rows > 0) {
      fsyncWatermark.set(FsyncWatermark.Fsync.NONE); // Whatever the store says of itself.
      meters.add(Measure.ROWS_LOST, rows);
      lossUnnoted = true;
      Log.error(
          ("the disk went back: the store's log is damaged, and at least " + rows + " fsynced rows")
              + " are gone. The node catches up from its peers before it votes; check the disk");
    }
    if (lossUnnoted) {
      trust.lostRows();
      lossUnnoted = false;
    }
  }

  Usage usage() {
    UsageMeter meter = usageMeter;
    return meter == null ? Usage.getDefaultInstance() : meter.latest();
  }

  /** Hands a link to the node, or drops it while there is none. */
  Link.Listener accept() {
    NodeRun run = current;
    return run == null ? OpenLinks.REFUSER : run.accept();
  }

  void behindGateway(Runnable task) {
    NodeRun run = current;
    if (run != null) {
      run.gateway().execute(task);
    }
  }
}
