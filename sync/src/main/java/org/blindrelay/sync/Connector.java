package org.blindrelay.sync;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Hellos;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Scout;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a link to some gateway. If one is slow to connect, it tries the next as well, and the first
 * to open wins. A gateway that falls silent is dropped, with more patience each time.
 */
final class Connector implements Link.Listener {
  private static final int HEDGE_MILLIS = 300;
  private static final int MAX_ATTEMPTS_AT_ONCE = 3;
  private static final int SCOUT_EVERY_MILLIS = 250;
  private static final int ATTEMPTS_BEFORE_SCOUTING = 5;
  private static final int MIN_RETRY_MILLIS = 25;
  private static final int MAX_RETRY_MILLIS = 500;
  private static final int OUTAGE_FRACTION = 32;
  private static final int MAX_RESUMED_OUTAGE_MILLIS = 10_000;
  private static final int MIN_CHECK_MILLIS = 100;
  private static final int IDLE_CHECK_MILLIS = 1000;
  private static final int MAX_PATIENCE = 5;

  /** Counted in checks rather than time, so that a pause of this device blames no gateway. */
  private static final int MAX_SILENT_CHECKS = 5;

  /** TCP and TLS. */
  private static final int ROUND_TRIPS_TO_OPEN = 2;

  interface Events {
    void connected();

    void received(Frame frame);

    /** A link was lost, or could not be opened. Another is on its way. */
    void lost(String reason, boolean notEnrolled);
  }

  /**
   * One dial.
   *
   * @param interrupted the place among the candidates that it left to go back and insist, or -1
   */
  private record Attempt(int node, long startedAt, int interrupted) {}

  final Calls calls = new Calls();
  final Forecheck forecheck;
  private final SyncHost host;
  private final Loop loop;
  private final Dialer dialer;
  private final Map<Link, Attempt> attempts = new LinkedHashMap<>();
  private final Referrals referrals = new Referrals();
  private final MapNews news;
  private final Scout scout;
  private Runnable onMapChange = () -> {};
  private @Nullable Events events;
  private List<Integer> candidates = List.of();
  private @Nullable Link link;
  private Loop.@Nullable Timer timer;
  private int gateway = -1;
  private int avoided = -1;
  private int dialled;
  private int unopened;
  private int failuresInARow;
  private int hedges;
  private int patience;
  private int silentChecks;
  private long bytesAtCheck;
  private long sentOnceDrained;
  private long offlineSince;
  private long roundTripMillis;
  private int promisedPulseMillis;
  private long earlierBytesSent;
  private long earlierBytesReceived;
  private boolean idle;
  private boolean wasServed;
  private boolean stopped;

  Connector(SyncHost host, Loop loop, Dialer dialer) {
    this.host = host;
    this.loop = loop;
    this.dialer = dialer;
    this.forecheck = new Forecheck(loop, host.holdings().verifier(), this);
    this.news = new MapNews(host, new NewsEvents());
    this.scout = new Scout(new Search(), loop, dialer, SCOUT_EVERY_MILLIS);
  }

  /** Sets the one task to run when the device's map may have changed under an open link. */
  void onMapChange(Runnable task) {
    onMapChange = task;
  }

  void doubtMap() {
    news.doubt();
  }

  private final class NewsEvents implements MapNews.Events {
    @Override
    public void send(Frame.Builder frame) {
      Connector.this.send(frame);
    }

    @Override
    public void drop(String reason) {
      Connector.this.drop(reason);
    }

    @Override
    public void mapChanged() {
      candidates = Gateways.inOrder(host);
      dialled = candidates.indexOf(gateway) + 1;
      referrals.forget();
      if (candidates.contains(gateway)) {
        onMapChange.run();
      } else {
        drop("it has left the cluster");
      }
    }
  }

  private final class Search implements Scout.Seeker {
    @Override
    public ClusterMap map() {
      return host.map();
    }

    @Override
    public Random random() {
      return host.random();
    }

    @Override
    public void found(ClusterMap map, int node) {
      host.adopt(map);
      scout.stop();
      referrals.forget();
      candidates = Gateways.inOrder(host);
      dialled = candidates.indexOf(node);
      unopened = 0;
      connect();
    }
  }

  /** Starts to connect, and keeps reconnecting until stopped. */
  void start(Events listener) {
    events = listener;
    candidates = Gateways.inOrder(host);
    offlineSince = loop.nowMillis();
    connect();
  }

  /** Dials any gateway but this one. -1 is none. */
  void avoid(int node) {
    avoided = node;
  }

  boolean isConnected() {
    return link != null;
  }

  /** Tells the gateway that the sync is over. It then pulses less, and is checked less often. */
  void rest() {
    send(Frame.newBuilder().setRelease(Release.newBuilder().setIdle(true)));
    setIdle(true);
  }

  /** A sync is about to start. */
  void wake() {
    setIdle(false);
  }

  private void setIdle(boolean now) {
    idle = now;
    if (link != null) {
      silentChecks = 0;
      checkLater();
    }
  }

  long bytesSent() {
    return earlierBytesSent + (link == null ? 0 : link.bytesSent());
  }

  long bytesReceived() {
    return earlierBytesReceived + (link == null ? 0 : link.bytesReceived());
  }

  private void retire(Link ended) {
    earlierBytesSent += ended.bytesSent();
    earlierBytesReceived += ended.bytesReceived();
  }

  int gateway() {
    return gateway;
  }

  long roundTripMillis() {
    return roundTripMillis;
  }

  void send(Frame.Builder frame) {
    if (link != null) {
      Frame built = frame.build();
      sentOnceDrained = Math.max(sentOnceDrained, link.bytesSent()) + built.getSerializedSize();
      link.send(built);
    }
  }

  /** A little less than what waits in the link, which adds bytes of its own. */
  long unsentBytes() {
    return link == null ? 0 : Math.max(0, sentOnceDrained - link.bytesSent());
  }

  private void connect() {
    if (attempts.size() == MAX_ATTEMPTS_AT_ONCE) {
      Link oldest = attempts.keySet().iterator().next();
      attempts.remove(oldest);
      oldest.abort();
      retire(oldest);
    }
    if (++unopened > ATTEMPTS_BEFORE_SCOUTING) {
      scout.start();
    }
    ClusterMap map = host.map();
    // The device may have been given another map since the candidates were chosen.
    if (candidates.stream().anyMatch(node -> !isIn(map, node))) {
      candidates = Gateways.inOrder(host);
      referrals.forget();
    }
    int insistOn = referrals.nextInsistence();
    // The node that sent this device on may have been dialled under another map.
    boolean insists = insistOn >= 0 && isIn(map, insistOn);
    int node = insists ? insistOn : nextCandidate();
    ClusterMap.Node target = map.nodes().get(node);
    Link attempt = dialer.dial(target.address(), target.tlsPin(), forecheck);
    attempts.put(attempt, new Attempt(node, loop.nowMillis(), insists ? dialled : -1));
    boolean resumes = wasServed && loop.nowMillis() - offlineSince < MAX_RESUMED_OUTAGE_MILLIS;
    Frame.Builder hello =
        Hellos.ofDevice(host.credential(), host.signer(), target.tlsPin()).toBuilder();
    hello.setHello(hello.getHello().toBuilder().setInsist(insists).setResumes(resumes));
    attempt.send(hello.setMapVersion(map.version()).build());
    after(
        (long) HEDGE_MILLIS << Math.min(hedges, MAX_PATIENCE),
        () -> {
          hedges++;
          connect();
        });
  }

  private static boolean isIn(ClusterMap map, int node) {
    return node < map.nodes().size() && !map.isGone(node);
  }

  private int nextCandidate() {
    int node = candidates.get(dialled++ % candidates.size());
    return node != avoided ? node : candidates.get(dialled++ % candidates.size());
  }

  /** Gives up on this gateway, and moves to the next. */
  void drop(String reason) {
    drop(reason, false);
  }

  private void drop(String reason, boolean notEnrolled) {
    if (link != null) {
      link.abort();
      retire(link);
      link = null;
      offlineSince = loop.nowMillis();
      failed("node " + gateway + ": " + reason, notEnrolled, MAX_RETRY_MILLIS);
    }
  }

  private void failed(String reason, boolean notEnrolled, long longestWait) {
    // The replicas of the busiest space are tried back to back; after that the fault is wider.
    int waits = ++failuresInARow - ClusterMap.REPLICAS;
    long delay = waits < 0 ? 0 : (long) MIN_RETRY_MILLIS << Math.min(waits, MAX_PATIENCE);
    after(Math.min(delay, longestWait), this::connect);
    requireNonNull(events)
        .lost(scout.isSearching() ? reason + MapNews.ADVICE : reason, notEnrolled);
  }

  /** The sync got somewhere, so the next failure is retried at once. */
  void madeProgress() {
    failuresInARow = 0;
    referrals.forget();
  }

  void stop() {
    stopped = true;
    cancelTimer();
    scout.stop();
    abortAttempts();
    if (link != null) {
      link.finish();
      retire(link);
      link = null;
    }
  }

  @Override
  public void opened(Link opened, Hash tlsPin) {
    Attempt attempt = attempts.remove(opened);
    if (attempt != null) {
      abortAttempts();
      link = opened;
      sentOnceDrained = 0;
      gateway = attempt.node;
      // Going on from a node that it went back to would try the same two others for ever.
      dialled = attempt.interrupted >= 0 ? attempt.interrupted : candidates.indexOf(gateway) + 1;
      hedges = 0;
      unopened = 0;
      scout.stop();
      news.connected();
      roundTripMillis = (loop.nowMillis() - attempt.startedAt) / ROUND_TRIPS_TO_OPEN;
      silentChecks = 0;
      promisedPulseMillis = 0;
      checkLater();
      requireNonNull(events).connected();
    }
  }

  @Override
  public void received(Link from, Frame frame) {
    if (!from.equals(link)) {
      return;
    }
    expectPulseIn(Math.min(frame.getPulse().getNextMs(), IDLE_CHECK_MILLIS));
    if (frame.hasRefusal() && frame.getRefusal().getReason() == Refusal.Reason.UNAUTHENTICATED) {
      host.revocations().turnedAway(frame.getRefusal());
      drop(Wire.detail(frame.getRefusal()), true);
    } else if (frame.getRefusal().getReason() == Refusal.Reason.GO_ELSEWHERE) {
      referrals.sentOnBy(gateway);
      drop(Wire.detail(frame.getRefusal()));
    } else if (frame.hasRefusal() && frame.getRequest() == 0) {
      drop(Wire.detail(frame.getRefusal()));
      after(Round.retryDelay(frame.getRefusal().getRetryAfterMs(), host.random()), this::connect);
    } else if (frame.hasMapUpdate()) {
      news.updated(frame);
    } else if (frame.hasRefusal() && frame.getMapVersion() != 0) {
      if (calls.awaits(frame)) {
        news.refused(frame.getMapVersion());
      }
    } else {
      wasServed |= frame.getRequest() != 0;
      requireNonNull(events).received(frame);
    }
  }

  @Override
  public void closed(Link closed, String reason) {
    Attempt attempt = attempts.remove(closed);
    if (attempt != null) {
      retire(closed);
      // Such an attempt costs little, and waiting should add only a fraction to an outage.
      long fraction = (loop.nowMillis() - offlineSince) / OUTAGE_FRACTION;
      long wait = Math.min(MIN_RETRY_MILLIS + fraction, MAX_RETRY_MILLIS);
      failed("node " + attempt.node + ": " + reason, false, wait);
    } else if (closed.equals(link)) {
      drop(reason);
    }
  }

  /** A gateway speaks less often to a device that has long been in its line. */
  private void expectPulseIn(int millis) {
    if (millis != promisedPulseMillis) {
      promisedPulseMillis = millis;
      silentChecks = 0;
      checkLater();
    }
  }

  private void checkLater() {
    long least = idle ? IDLE_CHECK_MILLIS : Math.max(MIN_CHECK_MILLIS, promisedPulseMillis);
    after(Math.max(least, roundTripMillis) << patience, this::check);
  }

  private void check() {
    if (link == null) {
      return;
    }
    silentChecks = link.bytesReceived() == bytesAtCheck ? silentChecks + 1 : 0;
    bytesAtCheck = link.bytesReceived();
    if (silentChecks < MAX_SILENT_CHECKS) {
      checkLater();
    } else {
      patience = Math.min(patience + 1, MAX_PATIENCE);
      drop("it has gone silent");
    }
  }

  private void abortAttempts() {
    new ArrayList<>(attempts.keySet()).forEach(Link::abort);
    attempts.keySet().forEach(this::retire);
    attempts.clear();
  }

  private void after(long millis, Runnable task) {
    cancelTimer();
    if (!stopped) {
      timer = loop.after(millis, task);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
