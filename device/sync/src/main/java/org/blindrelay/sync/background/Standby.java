package org.blindrelay.sync.background;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.blindrelay.access.Chunks;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Briefs;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Quorums;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.sync.download.ReplicaCursors;
import org.blindrelay.sync.download.SignedRead;
import org.blindrelay.sync.download.UsualReplicas;
import org.blindrelay.sync.link.Connector;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Read;
import org.jspecify.annotations.Nullable;

/**
 * An online device's second link, to another gateway. It brings the pushes while a node on the
 * first's path is silent, so a frozen gateway hardly delays them, and it can change places with the
 * first. Nothing rests on it: its answers are not read, and if it cannot be had the device does
 * without for a while. A metered link does without too, to save its handshakes and pulses. During a
 * long sync it is lent to {@link Overtaking}.
 */
final class Standby {
  private static final int RENEW_MILLIS = 30_000;

  /** A node that restarts is usually back by then, and takes its share of the links again. */
  private static final int MIN_REDIAL_MILLIS = 10_000;

  private static final int FULL_FACTOR = 8;
  private static final int MAX_LOSSES = 3;

  /** It doubles with each loss past those, to 16 s. */
  private static final long BORROW_PAUSE_MILLIS = 250;

  private static final int MIN_PATIENCE_MILLIS = 40;
  private static final int PATIENCE_ROUND_TRIPS = 3;
  private static final int MAX_SWAPS = 3;

  private final SyncHost host;
  private final Loop loop;
  private final IntFunction<Connector> connect;
  private @Nullable Connector connector;
  private Loop.Timer redial = () -> {};
  private Set<Hash> watched = Set.of();
  private long renewAt = Long.MIN_VALUE;
  private long borrowAt = Long.MIN_VALUE;
  private long quickestSyncMillis = Long.MAX_VALUE;
  private long bytesAtSwap;
  private int mainGateway;
  private int watchedFor;
  private int losses;
  private int swaps;

  /** {@code connect} starts a connector that avoids a node. */
  Standby(SyncHost host, Loop loop, IntFunction<Connector> connect) {
    this.host = host;
    this.loop = loop;
    this.connect = connect;
  }

  /** Call it after each sync that completed through that gateway, with the time that it took. */
  void tend(int gateway, long syncMillis) {
    mainGateway = gateway;
    if (host.following().coverage().isMetered()) {
      stop();
      return;
    }
    boolean due = loop.nowMillis() >= renewAt;
    quickestSyncMillis = due ? syncMillis : Math.min(quickestSyncMillis, syncMillis);
    if (due) {
      renewAt = loop.nowMillis() + RENEW_MILLIS;
      losses = 0;
      swaps = 0;
    }
    if (connector == null) {
      connector = due ? connect.apply(mainGateway) : null;
      return;
    }
    connector.avoid(mainGateway);
    if (!connector.isConnected()) {
      if (due) {
        stop();
      }
    } else if (connector.gateway() == mainGateway) {
      connector.drop("it is the first link's gateway too");
    } else if (due || watchedFor != mainGateway || !watched.equals(followed())) {
      watch(connector);
    }
  }

  /** Its connector, which it starts if there is none, unless that has just failed too often. */
  @Nullable Connector borrow(int gateway) {
    if (connector == null && loop.nowMillis() >= borrowAt) {
      connector = connect.apply(gateway);
    }
    return connector;
  }

  /** The borrower has had every item pushed to it, which {@link #tend} is to end. */
  void watchedOtherwise() {
    watched = Set.of();
  }

  /** While a sync runs, the cursors are about to move, so the watch waits for {@link #tend}. */
  void connected(Connector opened, boolean syncing) {
    bytesAtSwap = -1;
    if (syncing) {
      watched = Set.of();
      opened.rest(false);
    } else {
      watch(opened);
    }
  }

  boolean exists() {
    return connector != null;
  }

  void lost() {
    if (++losses > MAX_LOSSES) {
      stop();
      borrowAt = loop.nowMillis() + (BORROW_PAUSE_MILLIS << Math.min(losses - MAX_LOSSES, 6));
    }
  }

  /** Does without for a random while, since thousands may have lost the same gateway. */
  void redialLater() {
    stop();
    renewAt = loop.nowMillis() + RENEW_MILLIS;
    int wait = MIN_REDIAL_MILLIS + host.random().nextInt(RENEW_MILLIS - MIN_REDIAL_MILLIS);
    redial = loop.after(wait, () -> borrow(mainGateway));
  }

  /** The cluster may be full, and every device that asks again costs it a handshake. */
  void doWithout() {
    stop();
    renewAt = loop.nowMillis() + Round.retryDelay(RENEW_MILLIS, host.random()) * FULL_FACTOR;
    borrowAt = renewAt;
  }

  /** Hands over its link for good, and opens another {@link #redialLater later}. */
  Connector promote() {
    Connector ready = requireNonNull(connector);
    connector = null;
    mainGateway = ready.gateway();
    ready.avoid(-1);
    redialLater();
    return ready;
  }

  void stop() {
    redial.cancel();
    if (connector != null) {
      connector.stop();
      connector = null;
    }
  }

  /** How long a sync may hear nothing before it asks to {@link #swap}. Each swap doubles it. */
  long patienceMillis(Connector main) {
    // Both are upper bounds. A handshake with a busy node can take far longer than a later sync.
    long roundTrip = Math.min(main.roundTripMillis(), quickestSyncMillis);
    return Math.max(MIN_PATIENCE_MILLIS, PATIENCE_ROUND_TRIPS * roundTrip) << swaps;
  }

  /** Whether it has a link, which is not one that was set aside and has been silent since. */
  boolean isReady() {
    return connector != null
        && connector.isConnected()
        && connector.bytesReceived() != bytesAtSwap
        && swaps < MAX_SWAPS;
  }

  /** Hands over its link, and keeps the silent one, which may only be slow. */
  Connector swap(Connector silent) {
    Connector ready = requireNonNull(connector);
    swaps++;
    connector = silent;
    bytesAtSwap = silent.bytesReceived();
    silent.avoid(ready.gateway());
    silent.rest(false);
    ready.avoid(-1);
    return ready;
  }

  private Set<Hash> followed() {
    Set<Hash> spaces = host.following().spaces();
    spaces.removeIf(space -> !host.following().coverage().isFollowed(space));
    return spaces;
  }

  /** Asks from the saved cursors, so the answers are short. */
  private void watch(Connector link) {
    watched = followed();
    watchedFor = mainGateway;
    List<Ask> all =
        host.following().hasManySpaces()
            ? briefAsks()
            : watched.stream().map(this::ask).collect(toList());
    for (List<Ask> asks : SignedRead.batches(all, ask -> ask)) {
      Read.Builder read = Read.newBuilder().setWatch(true).setQuorumOnly(true).addAllAsks(asks);
      read.setStandbyFor(mainGateway);
      Calls.Group unread = link.calls.group(link::send);
      unread.ask(Frame.newBuilder().setRead(read), reply -> {});
      unread.forget();
    }
    link.rest(false);
  }

  /** These give no cursors, so the answers are empty. */
  private List<Ask> briefAsks() {
    ClusterMap map = host.map();
    Map<Integer, List<Hash>> byPartition =
        watched.stream().collect(groupingBy(map::partitionNumber, TreeMap::new, toList()));
    List<Ask> asks = new ArrayList<>();
    byPartition.forEach(
        (partition, all) -> {
          UsualReplicas usual = new UsualReplicas(host, new Quorums(map, partition), mainGateway);
          for (List<Hash> spaces : Chunks.of(all, Briefs.MAX_SPACES)) {
            Ask.Builder ask = usual.ask(spaces.get(0)).setSource(usual.besides(mainGateway));
            spaces.forEach(space -> Briefs.add(ask, space, 0, 0));
            asks.add(ask.build());
          }
        });
    return asks;
  }

  /** Names a replica on which the first link's pushes do not depend. */
  private Ask ask(Hash space) {
    ClusterMap map = host.map();
    Quorums quorums = new Quorums(map, map.partitionNumber(space));
    List<Integer> members = quorums.members();
    ReplicaCursors replicaCursors = new ReplicaCursors(host, quorums, mainGateway, space, null);
    int pusher =
        replicaCursors.furthestBesides(members, mainGateway, members.get(replicaCursors.source()));
    return replicaCursors.ask(quorums.epoch()).setSource(pusher).build();
  }
}
