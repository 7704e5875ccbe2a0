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
 * <p>A node that is stopping takes nobody. One that has just started is slow, and busy catching up,
 * so until it has done that it takes only devices that insist because they found no other gateway.
 */
final class Reception {
  /** A node that waits longer than this for a peer is as good a gateway as any. */
  private static final int MAX_STARTING_MILLIS = 30_000;

  private final BooleanSupplier caughtUp;
  private volatile boolean starting = true;
  private volatile boolean leaving;

  Reception(Loop loop, BooleanSupplier caughtUp) {
    this.caughtUp = caughtUp;
    loop.execute(() -> loop.after(MAX_STARTING_MILLIS, () -> starting = false));
  }

  /** Checks no signature, so that a cold node answers at once. */
  boolean sendsOn(Hello hello) {
    if (starting && caughtUp.getAsBoolean()) {
      starting = false;
    }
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
    sendOn(link, leaving ? "it is stopping" : "it has just started, and is catching up");
  }

  static void sendOn(Link link, String why) {
    link.send(Wire.refusal(Refusal.Reason.GO_ELSEWHERE, why).build());
    link.finish();
  }
}
