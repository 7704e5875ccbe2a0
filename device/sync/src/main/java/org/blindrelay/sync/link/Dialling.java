package org.blindrelay.sync.link;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.ClusterDiscovery;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Revocations;
import org.jspecify.annotations.Nullable;

/**
 * Opens a link to some gateway. If one is slow to connect, it tries the next as well, and the first
 * to open wins. The next may become a {@link Spare}. Now and then it starts with a race between
 * {@link Sites}. If none opens, or one sends the device on although it insists, a {@link
 * ClusterDiscovery} looks for another map meanwhile.
 */
final class Dialling {
  private static final int HEDGE_MILLIS = 300;
  private static final int MAX_DOUBLINGS = 5;
  private static final int MAX_ATTEMPTS_AT_ONCE = 3;
  private static final int LASTING_LINK_MILLIS = 60_000;
  private static final int ATTEMPTS_BEFORE_SCOUTING = 5;
  private static final int SCOUT_EVERY_MILLIS = 250;
  private static final int MIN_RETRY_MILLIS = 25;
  private static final int MAX_RETRY_MILLIS = 500;
  private static final int OUTAGE_FRACTION = 32;
  private static final int MAX_RESUMED_OUTAGE_MILLIS = 10_000;
  private static final Duration MAX_WAIT_AFTER_DROP = Duration.ofSeconds(16);

  /** A pass of the search dials many nodes, so it rests for so many of those waits. */
  private static final int WAITS_BETWEEN_SEARCHES = 8;

  record Attempt(
      Rotation.Turn turn, PublicKey cluster, ClusterMap.Node target, long startedAt, Frame hello) {
    int node() {
      return turn.node();
    }
  }

  final Rotation rotation;
  final Symptoms symptoms = new Symptoms();
  private final SyncHost host;
  private final Loop loop;
  private final Dialer dialer;
  private final Link.Listener listener;
  private final Consumer<Link> retire;
  private final ClusterDiscovery clusterDiscovery;
  private final BackOff afterDrops;
  private final Spare spare;
  private final Map<Link, Attempt> attempts = new LinkedHashMap<>();

  /** The nodes that it has insisted on in vain since one last took it. */
  private final Set<Integer> refusers = new HashSet<>();

  /** The attempts that started together, to show which site is nearest. */
  private final Set<Link> racers = new HashSet<>();

  private @Nullable Attempt winner;
  private Loop.@Nullable Timer timer;
  private int unopened;
  private int hedges;
  private int failuresInARow;
  private int drops;
  private long waitAfterDrop;
  private long offlineSince;
  private long syncingSince;
  private boolean hasLink;
  private boolean isAnswered;
  private boolean isInsisting;
  private boolean isResting;
  private boolean hasRested;
  private boolean wasServed;
  boolean staysOnline;

  /** {@code listener} hears every link, and {@code retire} is given each that does not win. */
  Dialling(SyncHost host, Loop loop, Dialer dialer, Link.Listener listener, Consumer<Link> retire) {
    this.host = host;
    this.loop = loop;
    this.dialer = dialer;
    this.listener = listener;
    this.retire = retire;
    this.rotation = new Rotation(host);
    this.spare = new Spare(loop, retire);
    this.syncingSince = loop.nowMillis();
    this.afterDrops =
        new BackOff(Duration.ofMillis(MAX_RETRY_MILLIS), MAX_WAIT_AFTER_DROP, host.random());
    this.clusterDiscovery = new ClusterDiscovery(new Search(), loop, dialer, SCOUT_EVERY_MILLIS);
  }

  /** Dials now, and goes on until a link opens or it is stopped. */
  void start() {
    spare.discard(); // A doubt is settled by a handshake that is made now.
    hasLink = false;
    offlineSince = loop.nowMillis();
    int count = winner == null ? rotation.startRace(offlineSince) : 0;
    hedges += count; // The first keeps as much time as if the others had been its hedges.
    for (int i = 0; i < Math.max(1, count); i++) {
      dial();
    }
    if (count > 0) {
      racers.addAll(attempts.keySet());
    }
  }

  /** The same after a link was lost, once it has waited at least this long. */
  void restart(long leastMillis) {
    hasLink = false;
    offlineSince = loop.nowMillis();
    if (winner != null && offlineSince - winner.startedAt >= LASTING_LINK_MILLIS) {
      rotation.lostAfterLong(winner.node());
    }
    // A handshake ends for the device before it does for the node, so an open link proves little.
    dialIn(Math.max(isAnswered ? leastMillis : countDrop(), countFailure()));
  }

  void stop() {
    spare.discard();
    endSearch();
    endAttempts();
  }

  private void endSearch() {
    refusers.clear();
    clusterDiscovery.stop();
  }

  private void endAttempts() {
    cancelTimer();
    new ArrayList<>(attempts.keySet()).forEach(this::abandon);
    racers.clear();
    unopened = 0;
    hedges = 0;
  }

  /** The gateway has sent a frame, whatever it says. */
  void answered() {
    isAnswered = true;
    drops = 0;
    waitAfterDrop = 0;
    afterDrops.reset();
  }

  /**
   * A connection was made, and ended with no answer. A swamped node drops one to make room for the
   * next, so a fleet that came straight back would never let a handshake finish. Returns the wait.
   */
  private long countDrop() {
    waitAfterDrop = ++drops > ClusterMap.REPLICAS ? afterDrops.nextMillis() : 0;
    return waitAfterDrop;
  }

  boolean isAnswered() {
    return isAnswered;
  }

  @Nullable Attempt attempt(Link link) {
    return attempts.get(link);
  }

  /**
   * Stops dialling, and returns the attempt that has won, unless that link had been given up. Once
   * a node has refused, an open link proves nothing, so the search goes on until one takes the
   * device.
   */
  @Nullable Attempt opened(Link link) {
    spare.opened(link);
    Attempt attempt = attempts.remove(link);
    if (attempt != null) {
      boolean wonRace = racers.contains(link);
      // On links that keep breaking, a spare would be about to break too.
      if (winner == null && !wonRace) {
        keepSpare(attempt);
      }
      winner = attempt;
      endAttempts();
      if (refusers.isEmpty()) {
        endSearch();
      }
      hasLink = true;
      isAnswered = false;
      isInsisting = attempt.turn.insists();
      rotation.won(attempt.turn);
      if (wonRace) {
        rotation.wonRace(attempt.node(), attempt.target, loop.nowMillis());
      }
      greet(link, attempt);
    }
    return attempt;
  }

  /** It is the one whose turn comes next. */
  private void keepSpare(Attempt first) {
    for (Map.Entry<Link, Attempt> each : attempts.entrySet()) {
      Attempt loser = each.getValue();
      if (loser.startedAt > first.startedAt) {
        spare.keep(each.getKey(), loser.target, loser.startedAt);
        attempts.remove(each.getKey());
        return;
      }
    }
  }

  /** Not before the link is open, since a handshake with a swamped node is part of the wait. */
  private void greet(Link link, Attempt attempt) {
    long now = loop.nowMillis();
    Frame.Builder hello = attempt.hello.toBuilder();
    if (host.map().hasZones()) {
      hello.setHello(
          hello.getHello().toBuilder()
              .setAssumedSites(host.sites().assumedAt(host.map(), attempt.node())));
    }
    hello.setHello(
        hello.getHello().toBuilder()
            .setStatusKeyTag(host.ownStatus().keyTag())
            .setInsist(attempt.turn.insists())
            .setStandby(rotation.avoidsAny())
            .setStaysOnline(staysOnline)
            .setWaitsForPulses(true)
            .setResumes(wasServed && hasRested && now - offlineSince < MAX_RESUMED_OUTAGE_MILLIS)
            .setWaitedMs(isResting ? 0 : (int) Math.min(now - syncingSince, Integer.MAX_VALUE)));
    link.send(hello.setMapVersion(host.map().version()).build());
  }

  /** If that link was an attempt, returns it, and dials the next node soon. */
  @Nullable Attempt closed(Link link) {
    spare.closed(link);
    Attempt attempt = attempts.get(link);
    if (attempt != null) {
      abandon(link);
      waitAfterDrop = link.bytesSent() > 0 ? countDrop() : 0;
      // One that never connected costs little, and waiting should add only a fraction to an outage.
      long fraction = (loop.nowMillis() - offlineSince) / OUTAGE_FRACTION;
      dialIn(Math.max(waitAfterDrop, Math.min(countFailure(), MIN_RETRY_MILLIS + fraction)));
    }
    return attempt;
  }

  /** The gateway has told the device to take another. */
  void sentOnBy(int node) {
    rotation.sentOnBy(node);
    if (isInsisting) {
      refusers.add(node);
    }
  }

  /** The gateway has taken the device, if only into its line, which no search would shorten. */
  void accepted() {
    isInsisting = false;
    if (!refusers.isEmpty()) {
      endSearch();
    }
  }

  /** The device has had its wait in line. If it stays online, it asks to skip the next. */
  void served() {
    wasServed = true;
  }

  /** A sync's age is its place in every line, however many links it takes. */
  void setResting(boolean now) {
    syncingSince = isResting ? loop.nowMillis() : syncingSince;
    isResting = now;
    hasRested |= now;
    if (now) {
      spare.discard();
    }
  }

  /** The sync got somewhere, so the next failure is retried at once. */
  void madeProgress() {
    failuresInARow = 0;
    rotation.forgetReferrer();
    symptoms.forget();
  }

  /** What the user might do about the trouble so far, if it points to anything. */
  List<String> advice() {
    attempts.forEach(this::examine);
    return symptoms.advice(unopened > ATTEMPTS_BEFORE_SCOUTING);
  }

  private void dial() {
    if (attempts.size() == MAX_ATTEMPTS_AT_ONCE) {
      abandon(attempts.keySet().iterator().next());
    }
    if (++unopened > ATTEMPTS_BEFORE_SCOUTING || !refusers.isEmpty()) {
      clusterDiscovery.start();
    }
    Rotation.Turn turn = rotation.next();
    ClusterMap.Node target = host.map().nodes().get(turn.node());
    Spare.Taken kept = spare.take(target);
    Link link =
        kept != null ? kept.link() : dialer.dial(target.address(), target.tlsPin(), listener);
    long startedAt = kept == null ? loop.nowMillis() : kept.startedAt();
    Frame hello = Hellos.ofDevice(host.credential(), host.signer(), target.tlsPin());
    attempts.put(link, new Attempt(turn, host.map().cluster(), target, startedAt, hello));
    cancelTimer();
    timer = loop.after(doubled(HEDGE_MILLIS, hedges), this::hedge);
    if (kept != null && kept.isOpen()) {
      listener.opened(link, target.tlsPin());
    }
  }

  /** Until a link opens, a slow dial gets the longest time before another joins it. */
  void hedgeLate() {
    hedges = MAX_DOUBLINGS;
    if (!attempts.isEmpty()) {
      cancelTimer();
      timer = loop.after(doubled(HEDGE_MILLIS, hedges), this::hedge);
    }
  }

  private void hedge() {
    hedges++;
    dial();
  }

  private void dialIn(long millis) {
    cancelTimer();
    timer = loop.after(millis, this::dial);
  }

  /** Returns the wait. The replicas of the busiest space are tried back to back. */
  private long countFailure() {
    int waits = ++failuresInARow - ClusterMap.REPLICAS;
    return waits < 0 ? 0 : Math.min(doubled(MIN_RETRY_MILLIS, waits), MAX_RETRY_MILLIS);
  }

  private static long doubled(long millis, int times) {
    return millis << Math.min(times, MAX_DOUBLINGS);
  }

  private void abandon(Link link) {
    examine(link, requireNonNull(attempts.remove(link)));
    link.abort();
    retire.accept(link);
  }

  private void examine(Link link, Attempt attempt) {
    symptoms.unopened(attempt.node(), link, loop.nowMillis() - attempt.startedAt);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private final class Search implements ClusterDiscovery.Seeker {
    @Override
    public ClusterMap map() {
      return host.map();
    }

    @Override
    public Random random() {
      return host.random();
    }

    @Override
    public long extraRestMillis() {
      return WAITS_BETWEEN_SEARCHES * waitAfterDrop;
    }

    @Override
    public List<ClusterMap> formerClusters() {
      return host.revocations().list().relocations().formerClusters();
    }

    @Override
    public void heardOfRelocation(Revocations notices) {
      host.revocations().takeReinstatements(notices);
    }

    @Override
    public void found(ClusterMap map, int node) {
      boolean needsAnyNode = unopened > ATTEMPTS_BEFORE_SCOUTING && !refusers.contains(node);
      if (hasLink || (map.equals(host.map()) && !needsAnyNode)) {
        return;
      }
      host.adopt(map.withLaterEndorsementsOf(host.map()));
      endSearch();
      rotation.goOnFrom(node);
      unopened = 0;
      dial();
    }
  }
}
