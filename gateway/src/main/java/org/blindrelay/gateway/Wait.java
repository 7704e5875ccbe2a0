package org.blindrelay.gateway;

import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.host.Measure;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.ShorterLine;

/** One device's wait in its gateway's line, by what its hello has said. */
final class Wait implements Admission.Waiter {
  private static final int MAX_EARLIER_WAIT_MILLIS = 120_000;

  /** A device on a slow link may prefer to stay. */
  private static final int OFFER_LINE_EVERY_MILLIS = 1000;

  private final Gateway gateway;
  private final Consumer<Frame.Builder> device;
  private final Runnable admit;
  private final List<Integer> alternatives;
  private boolean resumes;
  private long earlierMillis;
  private long mayOfferLineAt;

  Wait(Gateway gateway, Hello hello, Consumer<Frame.Builder> device, Runnable admit) {
    this.gateway = gateway;
    this.device = device;
    this.admit = admit;
    this.alternatives = hello.getAlternativesList().stream().limit(ClusterMap.REPLICAS).toList();
    this.resumes = hello.getResumes();
    this.earlierMillis =
        Math.min(Integer.toUnsignedLong(hello.getWaitedMs()), MAX_EARLIER_WAIT_MILLIS);
  }

  /** Returns false if the line is full. A device that was being served elsewhere goes first. */
  boolean join() {
    long waited = resumes ? gateway.admission.waitMillis() + 1 : earlierMillis;
    resumes = false;
    earlierMillis = 0;
    mayOfferLineAt = gateway.loop.nowMillis() + OtherLines.MIN_GAIN_MILLIS;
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
      device.accept(Frame.newBuilder().setPulse(Pulse.newBuilder().setShorterLine(shorter)));
    }
    return shorter != null;
  }
}
