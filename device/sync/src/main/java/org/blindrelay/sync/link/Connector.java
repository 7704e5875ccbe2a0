package org.blindrelay.sync.link;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.sync.SyncHost;
import org.blindrelay.sync.cluster.Round;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a link to some gateway. From its start until it is stopped, it has a link, or is {@link
 * Dialling}, or both while the link is in {@link #doubt}. It handles the frames that concern the
 * link itself, and passes on the rest.
 */
public final class Connector implements Link.Listener {
  /** Longer than TCP takes to recover from a loss behind a queue of 10 s. */
  private static final int MAX_DOUBT_MILLIS = 45_000;

  /**
   * A link that lost packets to a full queue sends again at ever longer gaps. It gets so many times
   * what that queue added to a rival's handshake.
   */
  private static final int QUEUE_WAITS = 16;

  /** TCP and TLS. */
  private static final int ROUND_TRIPS_TO_OPEN = 2;

  private static final String RELOCATED = "the organization has moved to another cluster";

  public interface Events {
    void connected();

    void received(Frame frame);

    /** A link was lost, or could not be opened. Another is on its way. */
    void lost(String reason, boolean notEnrolled);

    /** The gateway has changed its word on {@link #isCrowded}. */
    default void crowdChanged() {}
  }

  /** What may be wrong with the open link, for as long as it {@code stands}. */
  private record Doubt(String reason, BooleanSupplier stands, Loop.Timer limit, boolean metQueue) {}

  public final Calls calls = new Calls();
  public final LinkMonitor monitor;
  public final SignaturePreverifier signaturePreverifier;
  private final SyncHost host;
  private final Loop loop;
  private final Dialling dialling;
  private final MapNews news;
  private final StatusPost statuses;
  private final ShortLinks shortLinks = new ShortLinks();
  private final SeedWatch seedWatch;
  private final FormerHosts formerHosts;
  private final Runnable onRelocation;
  private @Nullable PublicKey clusterOfLink;
  private Runnable onMapChange = () -> {};
  private @Nullable Events events;
  private @Nullable Link link;
  private @Nullable Doubt doubt;
  private int gateway = -1;
  private int lostGateway = -1;
  private int failedRivals;
  private boolean wasServed;
  private boolean endedByGateway;
  private boolean isCrowded;
  private long earlierBytesSent;
  private long earlierBytesReceived;

  public Connector(SyncHost host, Loop loop, Dialer dialer) {
    this.host = host;
    this.loop = loop;
    this.monitor = new LinkMonitor(loop, this::fellSilent);
    this.signaturePreverifier =
        new SignaturePreverifier(loop, host.verifiedStore().verifier(), this);
    this.news = new MapNews(host, new NewsEvents());
    this.statuses = new StatusPost(host, loop);
    this.seedWatch = new SeedWatch(host, loop, dialer);
    this.formerHosts = new FormerHosts(host, loop, dialer);
    this.onRelocation = () -> loop.execute(this::dropIfRelocated);
    this.dialling = new Dialling(host, loop, dialer, signaturePreverifier, this::retire);
  }

  /** Sets the one task to run when the device's map may have changed under an open link. */
  public void onMapChange(Runnable task) {
    onMapChange = task;
  }

  public void doubtMap() {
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
      ClusterMap map = host.map();
      if (gateway < map.nodes().size() && !map.isGone(gateway)) {
        onMapChange.run();
      } else {
        drop("it has left the cluster");
      }
    }
  }

  /** Starts to connect, and keeps reconnecting until stopped. */
  public void start(Events listener) {
    events = listener;
    seedWatch.start(dialling::start);
    formerHosts.tellEveryMinute();
    host.syncActivity().relocationListeners.add(onRelocation);
  }

  /**
   * Returns whether the link was to a cluster that the device has since left. Nothing that came
   * over it may count from that moment on.
   */
  public boolean dropIfRelocated() {
    boolean isStale = link != null && !host.map().cluster().equals(clusterOfLink);
    if (isStale) {
      drop(RELOCATED);
    }
    return isStale;
  }

  /** Dials any gateway but this one. -1 is none. */
  public void avoid(int node) {
    dialling.rotation.avoid(node);
  }

  /** Tells gateways that the link outlives its syncs, and that {@link #isCrowded} is heeded. */
  public void stayOnline() {
    dialling.staysOnline = true;
  }

  /** Whether this link's gateway has asked the device to put off its upkeep. */
  public boolean isCrowded() {
    return link != null && isCrowded;
  }

  /** Dials one node at a time for now, which saves data and costs time if one is silent. */
  public void dialSparingly() {
    dialling.hedgeLate();
  }

  public boolean isConnected() {
    return link != null;
  }

  /** Whether the link that was just lost had worked, until its gateway died or sent it on. */
  public boolean lostWorkingGateway() {
    return wasServed && endedByGateway;
  }

  /** Whether the link that was just lost was closed before any frame, as a full node does. */
  public boolean foundNoRoom() {
    return endedByGateway && !dialling.isAnswered();
  }

  /**
   * Tells the gateway that the sync is over. It then pulses less, and is checked less often.
   *
   * @param alone whether no other link brings the same pushes
   */
  public void rest(boolean alone) {
    monitor.rest(alone);
    dialling.setResting(true);
    send(Frame.newBuilder().setRelease(Release.newBuilder().setIdle(true)));
  }

  /** Leaves the device's status at the gateway, if one is due. The link must hold no lease. */
  public void leaveStatus(boolean synced, Instant now) {
    Frame.Builder status = link == null ? null : statuses.due(synced, now);
    if (status != null) {
      send(status);
    }
  }

  /** A sync is about to start. */
  public void wake() {
    monitor.wake();
    dialling.setResting(false);
  }

  public long bytesSent() {
    return earlierBytesSent + (link == null ? 0 : link.bytesSent());
  }

  public long bytesReceived() {
    return earlierBytesReceived + (link == null ? 0 : link.bytesReceived());
  }

  private void retire(Link ended) {
    earlierBytesSent += ended.bytesSent();
    earlierBytesReceived += ended.bytesReceived();
  }

  public int gateway() {
    return gateway;
  }

  /** The gateway of the link before, if that was another node; or -1. */
  public int lostGateway() {
    return lostGateway;
  }

  public long roundTripMillis() {
    return monitor.roundTripMillis();
  }

  public void send(Frame.Builder frame) {
    monitor.send(linksAreShort() ? shortLinks.askingForSmallReplies(frame) : frame);
  }

  /** Whether links keep breaking too soon for large frames. */
  public boolean linksAreShort() {
    return shortLinks.isLikelyShort(bytesOnLink());
  }

  private long bytesOnLink() {
    return link == null ? 0 : link.bytesSent() + link.bytesReceived();
  }

  public long unsentBytes() {
    return monitor.unsentBytes();
  }

  /** Gives up on this gateway, and moves to the next. */
  public void drop(String reason) {
    drop(reason, false, 0);
  }

  private void fellSilent() {
    long heard = bytesReceivedOnLink();
    doubt("it has gone silent", () -> bytesReceivedOnLink() == heard);
  }

  private long bytesReceivedOnLink() {
    return link == null ? 0 : link.bytesReceived();
  }

  /**
   * Dials another gateway, and gives this one up only if the doubt still stands when that has
   * opened. A handshake goes twice through whatever queue holds this link up, so a slow link wins.
   */
  public void doubt(String reason, BooleanSupplier stands) {
    if (doubt != null && !doubt.stands.getAsBoolean()) {
      settleDoubt();
    }
    if (link != null && doubt == null) {
      doubt = new Doubt(reason, stands, loop.after(MAX_DOUBT_MILLIS, this::settleDoubt), false);
      failedRivals = 0;
      dialling.start();
    }
  }

  private void settleDoubt() {
    if (doubt != null && doubt.stands.getAsBoolean()) {
      dialling.symptoms.stalled(gateway);
      if (!doubt.metQueue) {
        shortLinks.broke(bytesOnLink());
      }
      drop(doubt.reason);
    } else if (doubt != null) {
      endDoubt();
      dialling.stop();
      dialling.symptoms.forget();
    }
  }

  /**
   * Returns whether a rival that has opened met a queue of others' traffic. If so, the doubted link
   * gets longer. Nearby, a slow handshake more likely shows a busy node.
   */
  private boolean waitsOutQueue(Dialling.Attempt rival) {
    long usual = ROUND_TRIPS_TO_OPEN * roundTripMillis();
    long added = loop.nowMillis() - rival.startedAt() - usual;
    if (doubt == null
        || !doubt.stands.getAsBoolean()
        || roundTripMillis() < Round.FAR_MILLIS
        || added < usual / 2) {
      return false;
    }
    dialling.stop();
    doubt.limit.cancel();
    long wait = Math.min(QUEUE_WAITS * added, MAX_DOUBT_MILLIS);
    doubt = new Doubt(doubt.reason, doubt.stands, loop.after(wait, this::settleDoubt), true);
    return true;
  }

  private void endDoubt() {
    if (doubt != null) {
      doubt.limit.cancel();
      doubt = null;
    }
  }

  private void drop(String reason, boolean notEnrolled, long retryMillis) {
    if (link != null) {
      endDoubt();
      monitor.stop();
      link.abort();
      retire(link);
      link = null;
      dialling.restart(retryMillis);
      requireNonNull(events).lost("node " + gateway + ": " + reason, notEnrolled);
      wasServed = false;
      endedByGateway = false;
    }
  }

  public void madeProgress() {
    dialling.madeProgress();
  }

  /** What the user might do about a sync that gets nowhere. */
  public List<String> advice() {
    return dialling.advice();
  }

  public void stop() {
    host.syncActivity().relocationListeners.remove(onRelocation);
    seedWatch.stop();
    formerHosts.stop();
    endDoubt();
    monitor.stop();
    dialling.stop();
    if (link != null) {
      link.finish();
      retire(link);
      link = null;
    }
  }

  @Override
  public void opened(Link opened, Hash tlsPin) {
    Dialling.Attempt rival = dialling.attempt(opened);
    if (rival != null && !rival.cluster().equals(host.map().cluster())) {
      closed(opened, RELOCATED);
      return;
    } else if (rival != null && !waitsOutQueue(rival)) {
      settleDoubt();
    }
    Dialling.Attempt attempt = dialling.opened(opened);
    if (attempt != null) {
      link = opened;
      clusterOfLink = attempt.cluster();
      isCrowded = false;
      lostGateway = gateway == attempt.node() ? -1 : gateway;
      gateway = attempt.node();
      news.connected();
      statuses.connected();
      monitor.start(opened, (loop.nowMillis() - attempt.startedAt()) / ROUND_TRIPS_TO_OPEN);
      requireNonNull(events).connected();
    }
  }

  @Override
  public void received(Link from, Frame frame) {
    if (!from.equals(link) || dropIfRelocated() || leavesOnNoticeIn(frame)) {
      return;
    }
    monitor.received(frame);
    if (doubt != null && !doubt.stands.getAsBoolean()) {
      settleDoubt();
    }
    dialling.answered();
    if (frame.getPulse().hasSites()) {
      host.sites().heard(host.map(), gateway, frame.getPulse().getSites());
      return;
    } else if (frame.getPulse().hasCrowded()) {
      isCrowded = frame.getPulse().getCrowded();
      requireNonNull(events).crowdChanged();
      return;
    }
    if (frame.hasRefusal() && frame.getRefusal().getReason() == Refusal.Reason.UNAUTHENTICATED) {
      host.revocations().turnedAway(frame.getRefusal());
      drop(Wire.detail(frame.getRefusal()), true, 0);
    } else if (frame.getRefusal().getReason() == Refusal.Reason.GO_ELSEWHERE) {
      dialling.sentOnBy(gateway);
      endedByGateway = true;
      drop(Wire.detail(frame.getRefusal()));
    } else if (frame.hasRefusal() && frame.getRequest() == 0) {
      long wait = Round.retryDelay(frame.getRefusal().getRetryAfterMs(), host.random());
      drop(Wire.detail(frame.getRefusal()), false, wait);
    } else if (!frame.getStatusKey().isEmpty()) {
      statuses.offered(frame.getStatusKey());
    } else if (frame.hasMapUpdate()) {
      news.updated(frame);
    } else if (frame.hasRefusal() && frame.getMapVersion() != 0) {
      if (calls.awaits(frame)) {
        news.refused(frame.getMapVersion());
      }
    } else {
      dialling.accepted();
      if (frame.getRequest() != 0) {
        dialling.served();
        wasServed = true;
      }
      passOn(frame);
    }
  }

  private boolean leavesOnNoticeIn(Frame frame) {
    if (!frame.hasKnownRevocations()) {
      return false;
    }
    try {
      host.revocations().takeReinstatements(frame.getKnownRevocations());
    } catch (FormatException e) {
      drop("it sent a forged notice of moving: " + e.getMessage());
      return true;
    }
    return dropIfRelocated();
  }

  private void passOn(Frame frame) {
    Frame whole;
    try {
      whole = calls.awaits(frame) ? shortLinks.reassembled(frame) : frame;
    } catch (FormatException e) {
      drop("it sent a malformed reply: " + e.getMessage());
      return;
    }
    requireNonNull(events).received(whole);
  }

  @Override
  public void closed(Link closed, String reason) {
    Dialling.Attempt attempt = dialling.closed(closed);
    if (attempt != null && link != null) {
      if (++failedRivals == ClusterMap.REPLICAS) {
        settleDoubt();
      }
    } else if (attempt != null) {
      requireNonNull(events).lost("node " + attempt.node() + ": " + reason, false);
    } else if (closed.equals(link)) {
      shortLinks.broke(bytesOnLink());
      endedByGateway = true;
      drop(reason);
    }
  }
}
