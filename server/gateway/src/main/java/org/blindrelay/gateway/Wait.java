package org.blindrelay.gateway;

import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.host.Measure;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.ShorterLine;
import org.jspecify.annotations.Nullable;

/** One device's wait in its gateway's line, by what its hello has said. */
final class Wait implements Admission.Waiter {
  /** As long as a device stands in a line that does not move. */
  private static final int MAX_EARLIER_WAIT_MILLIS = 15 * 60_000;

  /** A device on a slow link may prefer to stay. */
  private static final int OFFER_LINE_EVERY_MILLIS = 1000;

  private final Gateway gateway;
  private final Consumer<Frame.Builder> device;
  private final Runnable admit;
  private final List<Integer> alternatives;
  private boolean resumes;

  /** When the sync began that the link was opened for, until that has joined the line. */
  private @Nullable Long beganAt;

  private long joinedAt;
  private long mayOfferLineAt;

  /** A swamped node may read a hello seconds after it was written. */
  Wait(
      Gateway gateway,
      Hello hello,
      long helloAgeMillis,
      Consumer<Frame.Builder> device,
      Runnable admit) {
    this.gateway = gateway;
    this.device = device;
    this.admit = admit;
    this.alternatives = hello.getAlternativesList().stream().limit(ClusterMap.REPLICAS).toList();
    this.resumes = hello.getResumes();
    this.beganAt =
        gateway.loop.nowMillis()
            - helloAgeMillis
            - Math.min(Integer.toUnsignedLong(hello.getWaitedMs()), MAX_EARLIER_WAIT_MILLIS);
  }

  /** Returns false if the line is full. A subscriber whose link has just broken goes first. */
  boolean join() {
    joinedAt = gateway.loop.nowMillis();
    long age = beganAt == null ? 0 : joinedAt - beganAt;
    long waited = resumes ? Math.max(age, gateway.admission.waitMillis() + 1) : age;
    resumes = false;
    beganAt = null;
    mayOfferLineAt = joinedAt + PeerQueueDelays.MIN_GAIN_MILLIS;
    return gateway.admission.join(this, waited);
  }

  void leave() {
    gateway.admission.leave(this);
  }

  @Override
  public void admit() {
    admit.run();
  }

  @Override
  public boolean offerShorterLine(long waitedMillis) {
    long now = gateway.loop.nowMillis();
    ShorterLine shorter =
        now < mayOfferLineAt ? null : gateway.lines.shorter(alternatives, waitedMillis, now);
    if (shorter != null) {
      mayOfferLineAt = now + OFFER_LINE_EVERY_MILLIS;
      gateway.events.measured(Measure.DEVICES_SENT_ON, 1);
      // The oldest would head any line, but has lost no more to this one than its time here.
      int gain = (int) Math.min(shorter.getByMs(), now - joinedAt);
      Pulse.Builder offer = Pulse.newBuilder().setShorterLine(shorter.toBuilder().setByMs(gain));
      device.accept(Frame.newBuilder().setPulse(offer));
    }
    return shorter != null;
  }
}
