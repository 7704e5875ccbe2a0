package org.blindrelay.node;

import static org.blindrelay.replica.PartitionReport.Phase.ANNOUNCING;
import static org.blindrelay.replica.PartitionReport.Phase.LEAVING;

import java.util.List;
import java.util.Random;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.gateway.Gateway;
import org.blindrelay.gateway.Nodes;
import org.blindrelay.host.Maps;
import org.blindrelay.host.NodeConfig;
import org.blindrelay.host.NodeEnvironment;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.ClusterDiscovery;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.reconcile.Responder;
import org.blindrelay.replica.PartitionReport;
import org.blindrelay.replica.Shards;
import org.blindrelay.replica.notary.NotedEngine;
import org.blindrelay.wire.Frame;

/**
 * A node's dealings with other nodes, on the gateway's loop. It sorts what comes back over the
 * outgoing links, and takes each new map to all that depends on it.
 */
final class Neighbours implements Nodes {
  private static final int CHECK_MILLIS = 1000;
  private static final int CHECKS_BEFORE_ASKING = 2;
  private static final int CHECKS_BEFORE_SCOUTING = 30;
  private static final int CUT_OFF_CHECKS_BEFORE_SCOUTING = 5;
  private static final int SCOUT_EVERY_MILLIS = 10_000;
  private static final int MAX_CHECKS_BETWEEN_ASKS = 16;

  final Gateway gateway;
  final MapFollower news;
  final Peers peers;

  final NoteExchange notes;
  private final int self;
  private final Loop loop;
  private final NodeEvents events;
  private final Maps maps;
  private final Shards shards;
  private final NewsBatches batches;
  final PullWindows pulls;
  private final ClusterDiscovery clusterDiscovery;
  private final Farewells farewells;
  private final Random random;
  volatile ClusterMap scouted;
  private boolean started;
  private boolean checking;
  private long checks;
  private long askAtCheck;
  private long cutOffChecks;

  Neighbours(
      NodeConfig config,
      NodeEnvironment environment,
      NotedEngine engine,
      Maps maps,
      Shards shards) {
    this.loop = environment.gateway();
    this.events = environment.events();
    this.maps = maps;
    this.scouted = maps.current();
    this.shards = shards;
    this.self = config.self();
    this.gateway =
        new Gateway(config, environment, engine, maps, shards.revocations, shards.verifier, this);
    this.peers = new Peers(config, environment, maps, this::received, this::replied, this::lost);
    this.news = new MapFollower(config, environment, maps, this::ask, this::adopted);
    this.notes = new NoteExchange(config, environment, engine, maps, shards, this);
    this.farewells = new Farewells(config, environment, maps);
    this.random = environment.random();
    this.clusterDiscovery =
        new ClusterDiscovery(new Search(), loop, environment.dialer(), SCOUT_EVERY_MILLIS);
    this.pulls = new PullWindows(loop, this::stamp, peers::send);
    this.batches =
        new NewsBatches(loop, (node, frame) -> ask(node, frame.setRequest(loop.nowMillis())));
  }

  private final class Search implements ClusterDiscovery.Seeker {
    @Override
    public ClusterMap map() {
      return maps.newest();
    }

    @Override
    public Random random() {
      return random;
    }

    @Override
    public void found(ClusterMap map, int node) {
      if (map.version() > scouted.version()) {
        scouted = map;
      }
      news.adopt(map);
    }
  }

  /** Call it once the store's fate is decided. */
  void start() {
    maps.start(
        () -> {
          started = true;
          seat(maps.current());
          news.askStranger();
          gateway.start();
        });
  }

  /** Sends one of this node's replicas' own requests. May be called from any loop. */
  void sendSoon(int node, Frame.Builder frame) {
    loop.execute(
        () -> {
          if (frame.hasGrowth()) {
            batches.add(node, frame.build());
          } else if (Responder.serves(frame)) {
            pulls.ask(node, frame);
          } else {
            ask(node, frame);
          }
        });
  }

  private void ask(int node, Frame.Builder frame) {
    peers.send(node, stamp(frame).build());
  }

  @Override
  public boolean send(int node, Frame request) {
    if (node != self) {
      return peers.send(node, request);
    }
    shards.serve(request, reply -> loop.execute(() -> gateway.received(self, reply)));
    return true;
  }

  @Override
  public long backlogMillis() {
    return shards.backlogMillis();
  }

  @Override
  public long usualFsyncMillis() {
    return shards.usualFsyncMillis();
  }

  @Override
  public boolean isSuspect(int node) {
    return peers.isSuspect(node);
  }

  @Override
  public boolean othersAgreeOn(int suspect) {
    return peers.othersAgreeOn(suspect);
  }

  @Override
  public void watch(int node) {
    if (node != self) {
      peers.watch(node);
    }
  }

  @Override
  public void askForMap() {
    news.askAround();
  }

  @Override
  public void syncSoon() {
    shards.syncSoon();
  }

  @Override
  public boolean isCaughtUp() {
    return shards.standing.isCaughtUp();
  }

  @Override
  public Frame.Builder stamp(Frame.Builder frame) {
    frame.setRevocationsHash(shards.revocations.shortHash());
    return frame.setMapVersion(maps.current().version());
  }

  private void lost(int node) {
    gateway.lost(node);
    noteIfCutOff();
  }

  private void received(int node, Frame frame) {
    Reply passed = frame.hasReplica() ? null : Reply.of(frame);
    if (passed != null) {
      replied(node, passed);
      return;
    } else if (frame.hasMapUpdate()) {
      news.updated(node, frame);
      return;
    }
    news.heard(node, frame.getMapVersion());
    if (frame.hasNoteReply()) {
      notes.trust.received(node, frame.getNoteReply());
      return;
    } else if (frame.hasPulse()) {
      gateway.revocations.tookNews(node, frame);
      return;
    }
    pulls.received(node, frame);
    if (frame.hasReplica()
        && frame.hasObjects()
        && !gateway.revocations.hasListOf(frame.getReplica())) {
      gateway.revocations.whenAbleToDate(() -> shards.dispatch(frame, reply -> {}));
    } else if (frame.hasReplica()) {
      shards.dispatch(frame, reply -> {});
    } else {
      gateway.revocations.received(frame);
    }
  }

  private void replied(int node, Reply reply) {
    news.heard(node, reply.mapVersion());
    gateway.received(node, reply);
  }

  private void adopted(ClusterMap map) {
    peers.adopt(map);
    notes.links.adopt(map);
    if (started) {
      seat(map);
    }
    events.adopted(map);
  }

  private void seat(ClusterMap map) {
    shards.adopt(map);
    farewells.adopt(map);
    if (map.hasZones()) {
      peers.keepTiming(gateway::timed);
    }
    checks = 0;
    askAtCheck = CHECKS_BEFORE_ASKING;
    checkLater();
  }

  /** A node whose replicas wait for nothing must still find the cluster, to be a gateway. */
  private void noteIfCutOff() {
    if (peers.areAllLost()) {
      checkLater();
    }
  }

  /** Runs only while something is unsettled, so an idle node pays nothing for it. */
  private void checkLater() {
    if (!checking) {
      checking = true;
      loop.after(CHECK_MILLIS, this::check);
    }
  }

  private void check() {
    checking = false;
    List<PartitionReport> reports = shards.standing.reports();
    boolean waiting =
        reports.stream().anyMatch(one -> one.phase() == ANNOUNCING || one.phase() == LEAVING);
    if (++checks == askAtCheck) {
      askAtCheck += Math.min(checks, MAX_CHECKS_BETWEEN_ASKS);
      // Those whom it waits for may be named only by an old map.
      if (waiting) {
        news.askAround();
      }
    }
    cutOffChecks = peers.areAllLost() ? cutOffChecks + 1 : 0;
    if ((checks >= CHECKS_BEFORE_SCOUTING && waiting)
        || cutOffChecks >= CUT_OFF_CHECKS_BEFORE_SCOUTING) {
      clusterDiscovery.start(); // Every certificate that it knows may have been replaced.
    } else {
      clusterDiscovery.stop();
    }
    if (news.askStranger() || !shards.isSettled() || cutOffChecks > 0) {
      checkLater();
    }
  }
}
