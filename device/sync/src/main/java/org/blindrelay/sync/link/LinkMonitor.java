package org.blindrelay.sync.link;

import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * Watches a device's open link: how far bytes have got each way, and whether the gateway has fallen
 * silent. It decides nothing, since a long queue is as silent as a frozen gateway.
 */
public final class LinkMonitor {
  private static final int MIN_CHECK_MILLIS = 100;
  private static final int MAX_SYNCING_PULSE_MILLIS = 1000;

  /** One a second, with TCP's reply, comes to 11 MB a day. */
  private static final int RESTING_PULSE_MILLIS = 30_000;

  /** With no standby, only the missing pulses tell that pushes have stopped too. */
  private static final int LONE_RESTING_PULSE_MILLIS = 7000;

  private static final int MAX_PATIENCE = 5;
  private static final int PATIENCE_FALLS_MILLIS = 30_000;

  /** Counted in checks rather than time, so that a pause of this device blames no gateway. */
  private static final int MAX_SILENT_CHECKS = 5;

  /** More than a pulse that the link has read and the loop has yet to see. */
  private static final int MIN_PARTIAL_FRAME_BYTES = 256;

  /** A frame that may be on its way for longer than a resting gateway's pulses allow. */
  private static final int LONG_FRAME_BYTES = 8 * 1024;

  private final Loop loop;
  private final Runnable onSilence;
  private @Nullable Link link;
  private Loop.@Nullable Timer timer;
  private int restingPulseMillis;
  private long roundTripMillis;
  private long quickestReplyMillis;
  private long timedRequest;
  private long timedSince;
  private int promisedPulseMillis;
  private int patience;
  private long patienceSince;
  private int silentChecks;
  private long bytesAtCheck;
  private long bytesAccountedFor;
  private long sentOnceDrained;
  private long deliveredBytes;
  private long movedAt;
  private boolean held;
  private boolean gatewayRests;

  LinkMonitor(Loop loop, Runnable onSilence) {
    this.loop = loop;
    this.onSilence = onSilence;
    this.movedAt = loop.nowMillis();
  }

  void start(Link opened, long roundTrip) {
    link = opened;
    roundTripMillis = roundTrip;
    quickestReplyMillis = roundTrip;
    timedRequest = 0;
    promisedPulseMillis = 0;
    bytesAccountedFor = opened.bytesReceived();
    sentOnceDrained = 0;
    deliveredBytes = 0;
    gatewayRests = true;
    held = false;
    checkAfresh();
  }

  void stop() {
    link = null;
    checkAfresh();
  }

  /**
   * The least that the handshake or any reply has shown. A link may last for weeks, and have opened
   * while its gateway was cold or swamped.
   */
  long roundTripMillis() {
    return roundTripMillis;
  }

  void rest(boolean alone) {
    restingPulseMillis = alone ? LONE_RESTING_PULSE_MILLIS : RESTING_PULSE_MILLIS;
    checkAfresh();
  }

  void wake() {
    restingPulseMillis = 0;
    checkAfresh();
  }

  /** Sends a frame, which says how often the gateway is to pulse. */
  void send(Frame.Builder frame) {
    if (link == null) {
      return;
    }
    time(frame.getRequest());
    Frame built = frame.setPulseMs(pulseMillis()).build();
    if (gatewayRests && built.getSerializedSize() > LONG_FRAME_BYTES) {
      Frame.Builder ahead = Frame.newBuilder().setRelease(Release.newBuilder().setIdle(true));
      link.send(ahead.setPulseMs(Math.max(MIN_CHECK_MILLIS, pulseMillis())).build());
    }
    gatewayRests = built.getRelease().getIdle();
    sentOnceDrained = Math.max(sentOnceDrained, link.bytesSent()) + built.getSerializedSize();
    link.send(built);
  }

  /** A shorter round trip counts only from a frame that asks the gateway for quicker pulses. */
  private void time(long request) {
    roundTripMillis = quickestReplyMillis;
    if (timedRequest == 0 || loop.nowMillis() - timedSince >= roundTripMillis) {
      timedRequest = request;
      timedSince = loop.nowMillis();
    }
  }

  /** Ten pulses a second, with TCP's replies, would take a fifth of a link of 20 kbit/s. */
  private int pulseMillis() {
    if (restingPulseMillis > 0) {
      return restingPulseMillis;
    }
    return roundTripMillis > MIN_CHECK_MILLIS
        ? (int) Math.min(roundTripMillis, MAX_SYNCING_PULSE_MILLIS)
        : 0;
  }

  /** A little less than what has yet to be handed to the socket, which adds bytes of its own. */
  long unsentBytes() {
    return link == null ? 0 : Math.max(0, sentOnceDrained - link.bytesSent());
  }

  void received(Frame frame) {
    if (link == null) {
      return;
    }
    if (timedRequest != 0 && frame.getRequest() == timedRequest) {
      timedRequest = 0;
      quickestReplyMillis = Math.min(quickestReplyMillis, loop.nowMillis() - timedSince);
    }
    bytesAccountedFor = link.bytesReceived();
    long delivered = Math.min(frame.getPulse().getReceivedBytes(), link.bytesSent());
    if (delivered > deliveredBytes) {
      deliveredBytes = delivered;
      movedAt = loop.nowMillis();
    }
    if (frame.hasPulse() && frame.getPulse().getReceivedBytes() > 0) {
      held = frame.getPulse().getHolding();
    } else if (frame.getRequest() != 0) {
      held = false;
    }
    // A gateway speaks less often to a device that has long been in its line.
    int promised = Math.min(frame.getPulse().getNextMs(), Wire.MAX_PULSE_GAP_IN_LINE_MILLIS);
    if (promised != promisedPulseMillis) {
      promisedPulseMillis = promised;
      checkAfresh();
    }
  }

  /** How long the gateway has said that it may be silent, while the device stands in its line. */
  public int promisedPulseMillis() {
    return promisedPulseMillis;
  }

  /** Whether the last pulse said that the gateway has had all that was sent. */
  public boolean isAllDelivered() {
    return link != null && deliveredBytes >= Math.max(sentOnceDrained, link.bytesSent());
  }

  /** Whether the gateway's last word was that some requests are waiting their turn. */
  public boolean isHeld() {
    return link != null && held;
  }

  /** When bytes were last seen to reach the gateway, or part of a long frame to come from it. */
  public long movedAt() {
    if (link != null && link.bytesReceived() - bytesAccountedFor > MIN_PARTIAL_FRAME_BYTES) {
      bytesAccountedFor = link.bytesReceived();
      movedAt = loop.nowMillis();
    }
    return movedAt;
  }

  private void checkAfresh() {
    silentChecks = 0;
    checkLater();
  }

  private void checkLater() {
    if (timer != null) {
      timer.cancel();
    }
    long least = Math.max(MIN_CHECK_MILLIS, promisedPulseMillis);
    long millis = Math.max(Math.max(least, roundTripMillis) << patience, pulseMillis() / 2);
    Link watched = link;
    timer = watched == null ? null : loop.after(millis, () -> check(watched));
  }

  private void check(Link watched) {
    silentChecks = watched.bytesReceived() == bytesAtCheck ? silentChecks + 1 : 0;
    bytesAtCheck = watched.bytesReceived();
    long now = loop.nowMillis();
    if (silentChecks == MAX_SILENT_CHECKS) {
      patience = Math.min(patience + 1, MAX_PATIENCE);
      patienceSince = now;
      checkAfresh();
      onSilence.run();
      return;
    } else if (silentChecks == 0 && patience > 0 && now - patienceSince >= PATIENCE_FALLS_MILLIS) {
      patience--;
      patienceSince = now;
    }
    checkLater();
  }
}
