package org.blindrelay.replica;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.blindrelay.access.Organization;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Signer;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.replica.scrub.ScrubPolicy;
import org.blindrelay.store.Engine;

/**
 * One server, for the life of one process: a gateway for devices, and a replica of some partitions.
 *
 * <p>A task that throws {@code StoreException} means that the disk failed. Its owner must then stop
 * every loop, reopen the engine and make a new node, which catches up like any other.
 */
public final class Node {
  public static final long DEFAULT_DEVICE_QUOTA_BYTES = 16L << 30;

  /**
   * Who this node is.
   *
   * @param map where to start, unless the store has a newer one
   * @param deviceQuotaBytes how much one device may upload to one partition
   */
  public record Config(
      ClusterMap map, int self, Signer signer, Organization organization, long deviceQuotaBytes) {
    public Config(ClusterMap map, int self, Signer signer, Organization organization) {
      this(map, self, signer, organization, DEFAULT_DEVICE_QUOTA_BYTES);
    }
  }

  /** What the node runs on. Partitions are dealt to the shards' loops; {@code disk} fsyncs. */
  public record Environment(
      Loop gateway, List<Loop> shards, Loop disk, Dialer dialer, Random random, Events events) {}

  /** What the node tells its owner, from any loop. */
  public interface Events {
    void log(String line);

    /** Another process has taken over this node's identity, so this one must exit. */
    void superseded();

    /** The node has durably adopted a newer map, from its owner or from a peer. */
    default void adopted(ClusterMap map) {}

    /**
     * The oldest version of the map under which the node may start to vote. A node that was
     * restored from a backup has none until its map is vouched for.
     */
    default long votesFromVersion() {
      return 0;
    }

    /** Called on the hot path. */
    default void measured(Measure what, long amount) {}

    /** Each measure's sum so far, or for one that is timed its count. */
    default Map<String, Long> totals() {
      return Map.of();
    }

    default void took(Measure what, long millis) {
      measured(what, 1000 * millis);
    }
  }

  private final Config config;
  private final Environment environment;
  private final Shards shards;
  private final Gateway gateway;

  public Node(Config config, Engine unmarked, Mark mark, Environment environment) {
    MarkedEngine engine = new MarkedEngine(unmarked, mark, environment.random().nextLong());
    Maps maps = new Maps(engine, config.map(), environment);
    KnownRevocations revocations = new KnownRevocations(engine, config.organization(), environment);
    this.config = config;
    this.environment = environment;
    this.shards = new Shards(config, environment, maps, revocations);
    this.gateway = new Gateway(config, environment, maps, shards);
    shards.open(engine, gateway.neighbours::sendSoon);
  }

  /** Starts catching up. Links may be accepted before or after. */
  public void start() {
    environment.gateway().execute(gateway.neighbours::start);
  }

  /** Takes a map from whoever decides them. An older one is ignored. Any thread may call. */
  public void adopt(ClusterMap map) {
    environment.gateway().execute(() -> gateway.neighbours.news.adopt(map));
  }

  /** The newest map that this node has durably adopted. Any thread may call. */
  public ClusterMap map() {
    return gateway.maps.current();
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
    gateway.leave(done);
  }

  /** Whether it counts toward the quorums of all its partitions. May be called from any thread. */
  public boolean votesEverywhere() {
    return shards.standing.votesEverywhere();
  }

  /** Starts to look for damage, and to reclaim idle parts, in the background. Call it once. */
  public void scrub(ScrubPolicy policy) {
    shards.scrub(policy);
  }

  /** The state of each replica. It completes only if every loop runs. Any thread may call. */
  public CompletableFuture<List<Health>> survey() {
    return shards.survey();
  }

  /** Returns the listener for one incoming link. */
  public Link.Listener accept() {
    return new Inbound(config, environment.gateway(), gateway, shards);
  }
}
