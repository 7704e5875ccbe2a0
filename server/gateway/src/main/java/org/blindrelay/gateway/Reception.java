package org.blindrelay.gateway;

import java.util.function.BooleanSupplier;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.Refusal;

/**
 * Decides whether this node becomes a device's gateway. Thread-safe.
 *
 * <p>A node that is stopping takes nobody. One that has just started, or was frozen or cut off, is
 * busy catching up, so until it has done that it takes only devices that insist because they found
 * no other gateway.
 */
final class Reception {
  /** A node that waits longer than this for a peer is as good a gateway as any. */
  private static final int MAX_STARTING_MILLIS = 30_000;

  private final BooleanSupplier caughtUp;
  private final Loop loop;
  private long startingUntil;
  private volatile boolean leaving;

  Reception(Loop loop, BooleanSupplier caughtUp) {
    this.caughtUp = caughtUp;
    this.loop = loop;
    cameBack();
  }

  synchronized void cameBack() {
    startingUntil = loop.nowMillis() + MAX_STARTING_MILLIS;
  }

  /** Checks no signature, so that a cold node answers at once. */
  synchronized boolean sendsOn(Hello hello) {
    if (caughtUp.getAsBoolean()) {
      startingUntil = Long.MIN_VALUE;
    }
    boolean starting = loop.nowMillis() < startingUntil;
    return hello.hasDeviceCredential() && (leaving || (starting && !hello.getInsist()));
  }

  void leave() {
    leaving = true;
  }

  boolean isLeaving() {
    return leaving;
  }

  /** Tells the device to take another gateway, and ends the link. */
  void sendOn(Link link) {
    sendOn(link, leaving ? "it is stopping" : "it is catching up");
  }

  static void sendOn(Link link, String why) {
    link.send(Wire.refusal(Refusal.Reason.GO_ELSEWHERE, why).build());
    link.finish();
  }
}
