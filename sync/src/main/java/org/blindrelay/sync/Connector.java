package org.blindrelay.sync;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Calls;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a link to some gateway. From its start until it is stopped, it either has a link or is
 * {@link Dialling}. It handles the frames that concern the link itself, and passes on the rest.
 */
final class Connector implements Link.Listener {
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

  final Calls calls = new Calls();
  final Forecheck forecheck;
  private final SyncHost host;
  private final Loop loop;
  private final Dialling dialling;
  private final MapNews news;
  private Runnable onMapChange = () -> {};
  private @Nullable Events events;
  private @Nullable Link link;
  private Loop.@Nullable Timer timer;
  private int gateway = -1;
  private int patience;
  private int silentChecks;
  private long bytesAtCheck;
  private long sentOnceDrained;
  private long roundTripMillis;
  private int promisedPulseMillis;
  private long earlierBytesSent;
  private long earlierBytesReceived;
  private boolean idle;

  Connector(SyncHost host, Loop loop, Dialer dialer) {
    this.host = host;
    this.loop = loop;
    this.forecheck = new Forecheck(loop, host.holdings().verifier(), this);
    this.news = new MapNews(host, new NewsEvents());
    this.dialling = new Dialling(host, loop, dialer, forecheck, this::retire);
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
      if (dialling.rotation.goOnAfter(gateway)) {
        onMapChange.run();
      } else {
        drop("it has left the cluster");
      }
    }
  }

  /** Starts to connect, and keeps reconnecting until stopped. */
  void start(Events listener) {
    events = listener;
    dialling.start();
  }

  /** Dials any gateway but this one. -1 is none. */
  void avoid(int node) {
    dialling.rotation.avoid(node);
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

  /** Gives up on this gateway, and moves to the next. */
  void drop(String reason) {
    drop(reason, false, 0);
  }

  /** The same for a link that no longer carries what it should. */
  void dropStalled(String reason) {
    dialling.symptoms.stalled(gateway);
    drop(reason);
  }

  private void drop(String reason, boolean notEnrolled, long retryMillis) {
    if (link != null) {
      cancelTimer();
      link.abort();
      retire(link);
      link = null;
      dialling.restart(retryMillis);
      requireNonNull(events).lost("node " + gateway + ": " + reason, notEnrolled);
    }
  }

  void madeProgress() {
    dialling.madeProgress();
  }

  /** What the user might do about a sync that gets nowhere. */
  List<String> advice() {
    return dialling.advice();
  }

  void stop() {
    cancelTimer();
    dialling.stop();
    if (link != null) {
      link.finish();
      retire(link);
      link = null;
    }
  }

  @Override
  public void opened(Link opened, Hash tlsPin) {
    Dialling.Attempt attempt = dialling.opened(opened);
    if (attempt != null) {
      link = opened;
      sentOnceDrained = 0;
      gateway = attempt.node();
      news.connected();
      roundTripMillis = (loop.nowMillis() - attempt.startedAt()) / ROUND_TRIPS_TO_OPEN;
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
      drop(Wire.detail(frame.getRefusal()), true, 0);
    } else if (frame.getRefusal().getReason() == Refusal.Reason.GO_ELSEWHERE) {
      dialling.rotation.sentOnBy(gateway);
      drop(Wire.detail(frame.getRefusal()));
    } else if (frame.hasRefusal() && frame.getRequest() == 0) {
      long wait = Round.retryDelay(frame.getRefusal().getRetryAfterMs(), host.random());
      drop(Wire.detail(frame.getRefusal()), false, wait);
    } else if (frame.hasMapUpdate()) {
      news.updated(frame);
    } else if (frame.hasRefusal() && frame.getMapVersion() != 0) {
      if (calls.awaits(frame)) {
        news.refused(frame.getMapVersion());
      }
    } else {
      if (frame.getRequest() != 0) {
        dialling.served();
      }
      requireNonNull(events).received(frame);
    }
  }

  @Override
  public void closed(Link closed, String reason) {
    Dialling.Attempt attempt = dialling.closed(closed);
    if (attempt != null) {
      requireNonNull(events).lost("node " + attempt.node() + ": " + reason, false);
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
    cancelTimer();
    timer = loop.after(Math.max(least, roundTripMillis) << patience, this::check);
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
      dropStalled("it has gone silent");
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
