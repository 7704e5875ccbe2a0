package org.blindrelay.server;

import java.io.File;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Build;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.membership.ClusterConfig;
import org.blindrelay.membership.consensus.Voter;
import org.blindrelay.membership.link.Callee;
import org.blindrelay.membership.link.Caller;
import org.blindrelay.membership.link.ConfigStore;
import org.blindrelay.membership.ratis.ChamberMark;
import org.blindrelay.membership.ratis.DiskChamber;
import org.blindrelay.membership.steward.MembershipAgent;
import org.blindrelay.membership.steward.Watch;
import org.blindrelay.membership.trust.OwnStore;
import org.blindrelay.membership.trust.Restoration;
import org.blindrelay.membership.trust.StoreTrust;
import org.blindrelay.node.Node;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.replica.Health;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.wire.control.Condition;
import org.blindrelay.wire.control.Keys;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's {@link MembershipAgent} on a thread of its own, and passes decided maps to the
 * node. Either can fail and start afresh without the other.
 */
final class Membership implements MembershipAgent.Host, AutoCloseable {
  private static final long RESTART_PAUSE_MILLIS = 2000;
  private static final long LAG_LIMIT_MILLIS = 500;

  private final NodeDirectory directory;
  private final NodeConfig config;
  private final Dialer dialer;
  private final Supervisor supervisor;
  private final ConfigStore configStore;
  private final StoreTrust trust;
  private final ChamberMark chamberMark;
  private final Hindrances hindrances = new Hindrances();
  private volatile boolean outdated;
  private boolean warnedOfLeavingOut;
  private volatile boolean hasRetiredKeys;
  private volatile @Nullable Run run;
  private boolean closed;

  Membership(
      NodeDirectory directory,
      ClusterConfig clusterConfig,
      NodeConfig config,
      Dialer dialer,
      Supervisor supervisor,
      StoreTrust trust,
      ChamberMark chamberMark) {
    this.chamberMark = chamberMark;
    this.trust = trust;
    this.directory = directory;
    this.config = config;
    this.dialer = dialer;
    this.supervisor = supervisor;
    this.configStore = new ConfigStore(clusterConfig, this::keep);
    if (trust.is(OwnStore.State.RESTORED)) {
      Log.warn(
          "this node came from a backup, and votes only once others vouch for"
              + " its map. 'cluster status' says whether it needs 'blindrelay backup confirm'");
    }
  }

  synchronized void start() {
    if (!closed) {
      run = new Run();
    }
  }

  /** Whether it has stopped the node, because it has left or has other keys. */
  boolean isOutdated() {
    return outdated;
  }

  /** Returns the listener for an incoming link, whose first frame says whom it is for. */
  Link.Listener accept() {
    return new FirstFrame(
        frame -> {
          Run now = run;
          if (!frame.hasControl()) {
            return supervisor.accept();
          }
          return now == null ? OpenLinks.REFUSER : now.callers.track(now.steward.accept());
        });
  }

  private void keep(ClusterConfig clusterConfig) {
    FormatException.check(!isLeftOutBy(clusterConfig.map()), "the charter leaves this node out");
    CharterFile.write(directory.path(), clusterConfig);
    Log.line("learnt version " + clusterConfig.version() + " of the map");
    trust.learn(clusterConfig);
    supervisor.adopt(clusterConfig.map());
    ClusterMap.Node before = config.map().nodes().get(config.self());
    ClusterMap.Node after = clusterConfig.map().nodes().get(config.self());
    if (after.state().isGone() != before.state().isGone() || !after.isSameHostAs(before)) {
      stopNode();
    }
    Run now = run;
    if (now != null) {
      now.loop.execute(now.steward::charterChanged);
    }
  }

  /**
   * Such a node keeps its own charter, under which it can be backed up, and stops. One that was
   * restored and cannot vote runs on, so that another confirmation can find it.
   */
  private boolean isLeftOutBy(ClusterMap later) {
    if (!Restoration.leavesOut(later, trust.charter().map(), config.self(), directory::hasKey)) {
      return isFromBeforeRotationIn(later);
    }
    if (!trust.is(OwnStore.State.RESTORED) || trust.isMapVouchedFor()) {
      Disk.write(directory.stranded(), "The cluster goes on without this node.\n");
      stopNode();
    } else if (!warnedOfLeavingOut) {
      warnedOfLeavingOut = true;
      Log.warn(
          "this node's backup is from before the cluster was last restored, and its keys no longer"
              + " count. If the cluster serves, use 'cluster replace'. If not, 'backup confirm'");
    }
    return true;
  }

  /** Such a backup runs on too, and from then on takes nobody's word for its map. */
  private boolean isFromBeforeRotationIn(ClusterMap later) {
    int self = config.self();
    boolean is =
        trust.is(OwnStore.State.RESTORED)
            && !trust.isMapVouchedFor()
            && later.version() > trust.charter().version()
            && self < later.nodes().size()
            && !later.isGone(self)
            && !directory.hasKey(later.nodes().get(self).key());
    if (is && !hasRetiredKeys) {
      hasRetiredKeys = true;
      Log.warn(
          "this node's backup is from before it got later keys, so it cannot vote. If the cluster"
              + " serves, use 'cluster replace'. If not, 'backup confirm'");
    }
    return is;
  }

  private void stopNode() {
    if (!outdated) {
      outdated = true;
      new Thread(supervisor::stopGracefully, "stop").start();
    }
  }

  @Override
  public Condition.Builder condition(boolean withLag) {
    File disk = directory.data().toFile();
    return supervisor
        .node()
        .map(node -> Watch.describe(node.report()))
        .orElseGet(Condition::newBuilder)
        .setLagMillis(withLag ? supervisor.node().map(Membership::lagMillis).orElse(0L) : 0)
        .setHindrance(supervisor.node().map(hindrances::of).orElse(Condition.Hindrance.UNHINDERED))
        .addAllUnreachable(supervisor.node().map(Node::unreachable).orElse(List.of()))
        .addAllNotaries(supervisor.node().map(Node::notaries).orElse(List.of()))
        .setBucketsFailing(supervisor.node().map(Node::areBucketsFailing).orElse(false))
        .setAwaitsAdministrator(awaitsAdministrator())
        .setAdmitsNoDevice(supervisor.node().filter(Node::servesDevices).isEmpty())
        .setUnready(!supervisor.isServing())
        .setLacksStore(trust.lacksStore())
        .setOrigin(
            supervisor
                .age()
                .origin(
                    reports().stream()
                        .anyMatch(one -> one.phase() == PartitionReport.Phase.UNCONFIRMED)))
        .setRelease(Build.VERSION)
        .setUsage(supervisor.usage())
        .setDiskFreeBytes(disk.getUsableSpace())
        .setDiskTotalBytes(disk.getTotalSpace());
  }

  private List<PartitionReport> reports() {
    return supervisor.node().map(Node::report).orElse(List.of());
  }

  private boolean awaitsAdministrator() {
    return supervisor.node().map(Node::awaitsAdministrator).orElse(false);
  }

  /** A shard that does not answer in time lags by at least that long. */
  private static long lagMillis(Node node) {
    return node.survey()
        .thenApply(all -> all.stream().mapToLong(Health::lagMillis).max().orElse(0))
        .completeOnTimeout(LAG_LIMIT_MILLIS, LAG_LIMIT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  @Override
  public boolean isServing() {
    ClusterMap seen = supervisor.newestSeen();
    if (!isLeftOutBy(seen)) {
      configStore.learn(seen);
    }
    supervisor.node().map(Node::scouted).ifPresent(this::isLeftOutBy);
    List<PartitionReport> reports = reports();
    boolean serving =
        !reports.isEmpty()
            && reports.stream().allMatch(report -> report.phase() == PartitionReport.Phase.VOTING);
    supervisor.noteIfRecovered();
    return serving;
  }

  @Override
  public Keys makeKeys() {
    return directory.prepareNextIdentity();
  }

  @Override
  public Keys makeUnusedKeys() {
    return directory.prepareUnusedIdentity(configStore.map());
  }

  @Override
  public boolean isRestored() {
    return trust.needsVouchers();
  }

  @Override
  public boolean isConfirmed() {
    return trust.isConfirmed();
  }

  @Override
  public void vouchedFor(long version) {
    if (!hasRetiredKeys) {
      trust.vouchedFor(version);
    }
  }

  @Override
  public boolean begin() {
    return trust.begin();
  }

  @Override
  public boolean trustDisk() {
    supervisor.noteIfRecovered();
    return supervisor.age().trustDisk();
  }

  @Override
  public synchronized void close() {
    closed = true;
    end();
  }

  private synchronized void end() {
    Run ending = run;
    run = null;
    if (ending != null) {
      ending.loops.stop();
      ending.links.abort();
      ending.callers.end(Link::finish);
      ending.steward.close();
    }
  }

  private void failed(Run failing, Throwable cause) {
    String why = cause instanceof BlindrelayException ? Callee.FOLDER_FAILS : Callee.HIT_A_BUG;
    failing.callers.end(link -> Callee.giveUp(link, why));
    if (cause instanceof BlindrelayException) {
      Log.error("membership failed, and will start afresh: " + cause.getMessage());
    } else {
      Log.bug("membership hit a bug, and will start afresh; please report this", cause);
    }
    CompletableFuture.delayedExecutor(RESTART_PAUSE_MILLIS, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              end();
              start();
            });
  }

  private final class Run {
    final Loops loops = new Loops(cause -> failed(this, cause));
    final Loop loop = loops.add("membership");
    final OpenLinks links = new OpenLinks();
    final OpenLinks callers = new OpenLinks();
    final MembershipAgent steward;

    Run() {
      int self = config.self();
      Dialer tracked = (address, pin, listener) -> dialer.dial(address, pin, links.track(listener));
      Caller calls = new Caller(loop, tracked, self, config.signer(), configStore);
      DiskChamber consensusStorage =
          new DiskChamber(directory.consensus(), self, loop, calls, chamberMark);
      Voter.Surroundings world =
          new Voter.Surroundings(loop, calls, consensusStorage, configStore, new SecureRandom());
      steward =
          new MembershipAgent(
              self, config.map().nodes().get(self).tlsPin(), world, Membership.this);
      loop.execute(steward::start);
    }
  }
}
