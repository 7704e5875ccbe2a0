package org.blindrelay.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.host.Bucket;
import org.blindrelay.host.KnownRevocations;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.reconcile.Link;
import org.blindrelay.replica.Health;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.Shards;
import org.blindrelay.replica.cold.ColdPolicy;
import org.blindrelay.replica.notary.FsyncWatermark;
import org.blindrelay.replica.notary.NotedEngine;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.blindrelay.store.Engine;
import org.blindrelay.wire.Revocations;

/**
 * One server, for the life of one process: a gateway for devices, and a replica of some partitions.
 *
 * <p>A task that throws {@code StoreException} means that the disk failed. Its owner must then stop
 * every loop, reopen the engine and make a new node, which catches up like any other.
 */
public final class Node {
  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final Shards shards;
  private final Maps maps;
  private final KnownRevocations revocations;
  private final Neighbours neighbours;

  public Node(
      NodeConfig config,
      Engine unmarked,
      FsyncWatermark fsyncWatermark,
      NodeEnvironment environment) {
    NotedEngine engine = new NotedEngine(config.self(), unmarked, fsyncWatermark, environment);
    this.maps = new Maps(engine, config.map(), environment);
    this.revocations =
        new KnownRevocations(engine, engine.trust, config.organization(), environment);
    this.config = config;
    this.environment = environment;
    this.shards = new Shards(config, environment, maps, revocations);
    this.neighbours = new Neighbours(config, environment, engine, maps, shards);
    shards.standing.whenBack(neighbours.gateway::cameBack);
    shards.open(
        engine,
        neighbours::sendSoon,
        neighbours.pulls::isHolding,
        new PingProbe(config.self(), environment.gateway(), neighbours.peers));
  }

  /** Has old attachments moved to two buckets. Call it once, before {@link #start}. */
  public void useColdTier(Bucket first, Bucket second, ColdPolicy policy) {
    shards.useColdTier(first, second, policy);
  }

  public boolean areBucketsFailing() {
    return shards.areBucketsFailing();
  }

  /** Starts catching up. Links may be accepted before or after. */
  public void start() {
    environment.gateway().execute(neighbours.notes::start);
  }

  /** Takes a map from whoever decides them. An older one is ignored. Any thread may call. */
  public void adopt(ClusterMap map) {
    environment.gateway().execute(() -> neighbours.news.adopt(map));
  }

  /** The newest map that this node has durably adopted. Any thread may call. */
  public ClusterMap map() {
    return maps.current();
  }

  /**
   * The newest map that a search for the cluster has found, adopted or not. Any thread may call.
   */
  public ClusterMap scouted() {
    return neighbours.scouted;
  }

  /** Whether it serves no device until an administrator has synced. Any thread may call. */
  public boolean awaitsAdministrator() {
    return neighbours.gateway.revocations.awaitsAdministrator();
  }

  /**
   * Whether its list has every revocation that was acked before it started. Any thread may call.
   */
  public boolean knowsRevocations() {
    return revocations.doubt() == Revocations.Doubt.SURE;
  }

  /** Where this node stands in each partition that it holds. Any thread may call. */
  public List<PartitionReport> report() {
    return shards.standing.reports();
  }

  /**
   * Stops being a gateway, and goes on as a replica. {@code done} is called, perhaps more than
   * once, when the last running sync has ended. May be called from any thread.
   */
  public void leave(Runnable done) {
    neighbours.gateway.leave(done);
  }

  /** Whether it votes everywhere, and has fetched what it missed. Any thread may call. */
  public boolean isCaughtUp() {
    return shards.standing.isCaughtUp() && !neighbours.notes.trust.isStalled();
  }

  /** Whether too few of its notaries answer for it to vote. Any thread may call. */
  public boolean lacksNotaries() {
    return neighbours.notes.trust.lacksNotaries();
  }

  /** Those that note its fsyncs. Any thread may call. */
  public List<Integer> notaries() {
    return neighbours.notes.trust.notaries();
  }

  /** Whether its gateway admits devices. Any thread may call. */
  public boolean servesDevices() {
    return revocations.isCurrent();
  }

  /** Starts to look for damage, and to reclaim idle parts, in the background. Call it once. */
  public void scrub(ScrubPolicy policy) {
    shards.scrub(policy);
  }

  /** The state of each replica. It completes only if every loop runs. Any thread may call. */
  public CompletableFuture<List<Health>> survey() {
    return shards.survey();
  }

  /** Completes once every shard has run a task. Any thread may call. */
  public CompletableFuture<?> probe() {
    return shards.probe();
  }

  /** Whether the disk has room for uploads. Any thread may call. */
  public boolean hasRoom() {
    return shards.hasRoom();
  }

  /** How long the fsync that is under way has taken, or zero. Any thread may call. */
  public long fsyncMillis() {
    return shards.fsyncMillis();
  }

  /** The nodes that it has tried in vain to reach for seconds. Any thread may call. */
  public List<Integer> unreachable() {
    return neighbours.peers.unreachable();
  }

  /** Returns the listener for one incoming link. */
  public Link.Listener accept() {
    return new Inbound(config, environment, maps, neighbours, shards);
  }
}
