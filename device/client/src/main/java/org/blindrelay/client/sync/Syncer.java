package org.blindrelay.client.sync;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.blindrelay.client.PeerSyncResult;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Primitives;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.LoopListener;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.Moved;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.Waits;
import org.blindrelay.sync.cluster.ClusterSync;
import org.blindrelay.sync.download.Lookups;
import org.blindrelay.sync.link.Connector;
import org.blindrelay.sync.link.FormerHosts;
import org.blindrelay.sync.link.NodeLevels;
import org.blindrelay.sync.link.NodeStatuses;
import org.blindrelay.sync.link.Visit;
import org.blindrelay.sync.shipmates.PeerSync;
import org.blindrelay.transport.Daemons;
import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** Runs syncs to their end with real threads and clocks. Thread-safe. */
public final class Syncer {
  private static final int MAX_INCOMING_PEERS = 16;

  private final LoopHost host;
  private final Dialer dialer;
  private final AtomicInteger incomingPeers = new AtomicInteger();

  public Syncer(LoopHost host, Dialer dialer) {
    this.host = host;
    this.dialer = dialer;
    Primitives.checkWithInstalledProvider();
  }

  /** Syncs with the cluster, retrying until it is up to date or has to give up. */
  public SyncResult sync(SyncOptions options) {
    return requireNonNull(runAndTell(options, sync -> {}, () -> false));
  }

  /** The same, but it does not wait for a stopped partition. */
  public SyncResult syncWhatServes(SyncOptions options) {
    return requireNonNull(runAndTell(options, ClusterSync::waitForNoPartition, () -> false));
  }

  /** Syncs for as long as it is wanted. After that it throws. */
  public SyncResult syncWhile(SyncOptions options, BooleanSupplier wanted) {
    SyncResult result =
        wanted.getAsBoolean()
            ? runAndTell(options, sync -> {}, () -> !wanted.getAsBoolean())
            : null;
    if (result == null) {
      throw new BlindrelayException("the device was set to work offline, so the sync has stopped");
    }
    return result;
  }

  /**
   * Syncs beside another sync whose listener it shares. Each reports its items before it unlocks
   * the device, so none that the other's completion covers is reported after that. Once the other
   * has ended, it stores nothing more, and returns null.
   */
  public @Nullable SyncResult syncBeside(SyncOptions options, BooleanSupplier otherHasEnded) {
    return run(options, sync -> {}, otherHasEnded);
  }

  private @Nullable SyncResult runAndTell(
      SyncOptions options, Consumer<ClusterSync> adjust, BooleanSupplier unwanted) {
    TimeLimit limit = new TimeLimit(options.timeout());
    SyncResult result = run(options, adjust, unwanted);
    if (result != null) {
      tellFormerHosts(limit.cut(options).timeout(), unwanted);
    }
    return result;
  }

  private @Nullable SyncResult run(
      SyncOptions options, Consumer<ClusterSync> adjust, BooleanSupplier unwanted) {
    TimeLimit limit = new TimeLimit(options.timeout());
    DeviceLoop loop = loopOnThisThread();
    ClusterSync.Environment environment = loop.environment(dialer);
    AtomicReference<@Nullable SyncResult> result = new AtomicReference<>();
    ClusterSync sync =
        host.transact(
            () ->
                ClusterSync.start(
                    host,
                    environment,
                    SyncTypes.request(limit.cut(options), host.lock()),
                    outcome -> result.set(SyncTypes.result(outcome))));
    adjust.accept(sync);
    loop.atEndOfTurn(sync::report); // The turn is fsynced anyway.
    try {
      loop.runUntil(() -> result.get() != null || unwanted.getAsBoolean());
    } finally {
      sync.abandon();
    }
    return result.get();
  }

  private DeviceLoop loopOnThisThread() {
    host.lock().checkMaySync();
    return new DeviceLoop(host);
  }

  /** Stays online, on a thread of its own, until the result is closed. */
  public Online stayOnline(SyncObserver listener) {
    return new Online(host, dialer, listener);
  }

  /** Uploads queued snapshots, and nothing else. Those that fail go with the next sync. */
  public void sendSnapshots(Duration timeout) {
    run(SyncOptions.defaults().withTimeout(timeout), ClusterSync::sendOnlyCaches, () -> false);
  }

  /** Connects, to ask about single documents of a space. */
  public Lookups lookUp(Hash space, @Nullable Duration timeout) {
    DeviceLoop loop = loopOnThisThread();
    return host.transact(() -> new Lookups(host, loop, loop::runUntil, dialer, space, timeout));
  }

  /** Asks every node whether it can store what a level allows, and waits for the answers. */
  public NodeLevels askNodes(FormatLevel level) {
    DeviceLoop loop = loopOnThisThread();
    NodeLevels nodes = host.transact(() -> new NodeLevels(host.map(), level, loop, dialer));
    try {
      loop.runUntil(nodes::isDone);
    } finally {
      nodes.giveUp();
    }
    return nodes;
  }

  /**
   * Returns why another cluster does not take this device, or null if it does. The device then has
   * that cluster's notices of moving, and has followed them.
   */
  public @Nullable String tryCluster(ClusterMap map) {
    DeviceLoop loop = loopOnThisThread();
    Frame.Builder request = Wire.mapRequest(map, map.version());
    Visit.Answer answer =
        reply -> {
          if (reply.hasMapUpdate()) {
            host.revocations().takeReinstatements(reply.getKnownRevocations());
          }
          return reply.hasMapUpdate();
        };
    Visit visit = host.transact(() -> new Visit(host, map, request, answer, loop, dialer));
    try {
      loop.runUntil(visit::isOver);
    } finally {
      visit.end();
    }
    return visit.failure();
  }

  /** Hands the notices of moving to the clusters that are owed them. Returns why that failed. */
  public @Nullable String tellFormerHosts() {
    return tellFormerHosts(null, () -> false);
  }

  private @Nullable String tellFormerHosts(@Nullable Duration limit, BooleanSupplier unwanted) {
    DeviceLoop loop = loopOnThisThread();
    loop.whenOutdated(() -> {});
    FormerHosts former = new FormerHosts(host, loop, dialer);
    try {
      host.transact(
          () -> {
            former.tellBriefly();
            return limit == null ? null : loop.after(Waits.millis(limit), former::stop);
          });
      loop.runUntil(() -> former.isOver() || unwanted.getAsBoolean());
      return former.failure();
    } finally {
      former.stop();
    }
  }

  /** See {@link Errand#start}. The device need not have joined. */
  public Errand errand(
      String address, @Nullable Hash tlsPin, List<Frame> frames, Runnable whenOver) {
    host.lock().checkMaySync();
    return Errand.start(dialer, address, tlsPin, frames, whenOver);
  }

  /** Reads every node's statuses, of an organization with about so many devices. */
  public NodeStatuses readStatuses(int devices) {
    DeviceLoop loop = loopOnThisThread();
    NodeStatuses nodes = host.transact(() -> new NodeStatuses(host, devices, loop, dialer));
    try {
      loop.runUntil(nodes::isDone);
    } finally {
      nodes.giveUp();
    }
    return nodes;
  }

  /** Whether a link to some node opens within that time. */
  boolean reachesCluster(Duration wait) {
    DeviceLoop loop = loopOnThisThread();
    Connector connector = new Connector(host, loop, dialer);
    AtomicBoolean isLate = new AtomicBoolean();
    loop.whenOutdated(() -> {});
    loop.execute(
        () -> {
          loop.after(Waits.millis(wait), () -> isLate.set(true));
          connector.start(new Unheard());
        });
    try {
      loop.runUntil(() -> connector.isConnected() || isLate.get());
      return connector.isConnected();
    } finally {
      connector.stop();
    }
  }

  private static final class Unheard implements Connector.Events {
    @Override
    public void connected() {}

    @Override
    public void received(Frame frame) {}

    @Override
    public void lost(String reason, boolean notEnrolled) {}
  }

  /** Syncs both ways with the device that listens at {@code host:port}, or throws. */
  public PeerSyncResult syncWithPeer(String address, SyncOptions options) {
    PeerRun run = new PeerRun(options);
    Link link = dialer.dial(address, null, run.listener);
    run.toEnd(link);
    if (run.result == null) {
      throw new BlindrelayException("the sync with " + address + " failed: " + run.failure);
    }
    return run.result;
  }

  /** Returns the listener for one incoming link, which is served on a thread of its own. */
  public Link.Listener acceptPeer() {
    PeerRun run = new PeerRun(SyncOptions.defaults());
    return new Link.Listener() {
      @Override
      public void opened(Link link, Hash tlsPin) {
        if (incomingPeers.incrementAndGet() > MAX_INCOMING_PEERS) {
          incomingPeers.decrementAndGet();
          link.abort();
          return;
        }
        run.listener.opened(link, tlsPin);
        Daemons.start("blindrelay-peer", () -> serve(run, link));
      }

      @Override
      public void received(Link link, Frame frame) {
        run.listener.received(link, frame);
      }

      @Override
      public void closed(Link link, String reason) {
        run.listener.closed(link, reason);
      }
    };
  }

  boolean servesPeers() {
    return incomingPeers.get() > 0;
  }

  private void serve(PeerRun run, Link link) {
    try {
      run.toEnd(link);
    } catch (BlindrelayException e) {
      // The device was closed or its disk is full. The side that dialled reports the broken link.
    } finally {
      incomingPeers.decrementAndGet();
    }
  }

  private final class PeerRun implements PeerSync.Events {
    final DeviceLoop loop = loopOnThisThread();
    final PeerSync sync;
    final Link.Listener listener;
    @Nullable PeerSyncResult result;
    @Nullable String failure;

    PeerRun(SyncOptions options) {
      sync = new PeerSync(host, loop, SyncTypes.request(options, host.lock()), this);
      listener = new LoopListener(loop, sync);
    }

    void toEnd(Link link) {
      try {
        loop.runUntil(() -> result != null || failure != null);
      } finally {
        sync.abandon();
        link.finish();
      }
    }

    @Override
    public void done(Moved moved) {
      result = SyncTypes.peerResult(moved);
    }

    @Override
    public void failed(String cause) {
      failure = cause;
    }
  }
}
