package org.blindrelay.gateway;

import java.util.function.Consumer;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Pulse;
import org.jspecify.annotations.Nullable;

/**
 * When a gateway shows one device that it is still there, so that the device can tell a frozen or
 * cut-off gateway from a busy one. Any other frame does as well as a pulse.
 */
final class Heartbeats {
  static final int SYNCING_MILLIS = 100;
  private static final int SLOWEST_MILLIS = 1000;

  /**
   * An online device that starts a sync turns to its other link after 40 ms of silence, or three
   * round trips. A busy node adds up to two rounds to this, which slow its handshakes too.
   */
  private static final int WAKING_MILLIS = 15;

  private static final int MAX_ASKED_MILLIS = 60_000;

  /** A long line would otherwise take the node's time and network from those it serves. */
  private static final int LINE_FRACTION = 2;

  /** Beyond a second. A frozen gateway then adds about half to the wait so far. */
  private static final int LONG_LINE_FRACTION = 8;

  enum State {
    IDLE,
    IN_LINE,
    SYNCING
  }

  private final Loop loop;
  private final Consumer<Pulse.Builder> send;
  private final Runnable onBeat;
  private final int slowestInLineMillis;
  private State state = State.IDLE;
  private long since;
  private boolean spoken;
  private long spokeAt;
  private int askedMillis;
  private Loop.@Nullable Timer timer;

  /** {@code onBeat} runs whenever a pulse is due, sent or not. */
  Heartbeats(Loop loop, boolean waitsForPulses, Consumer<Pulse.Builder> send, Runnable onBeat) {
    this.slowestInLineMillis = waitsForPulses ? Wire.MAX_PULSE_GAP_IN_LINE_MILLIS : SLOWEST_MILLIS;
    this.loop = loop;
    this.send = send;
    this.onBeat = onBeat;
    this.spokeAt = loop.nowMillis();
  }

  void enter(State next) {
    if (next != state) {
      boolean wakes = state == State.IDLE && timer != null;
      state = next;
      since = loop.nowMillis();
      if (next != State.IDLE) {
        beatIn(wakes ? WAKING_MILLIS : SYNCING_MILLIS);
      }
    } else if (timer == null || (state == State.IDLE && idleBeatMillis() < SLOWEST_MILLIS)) {
      beatIn(idleBeatMillis()); // A standby link may be idle from its first frame.
    }
  }

  /** The gap that the device wants from now on, or zero for the usual one. Call it first. */
  void ask(int millis) {
    askedMillis = Math.max(0, Math.min(millis, MAX_ASKED_MILLIS));
  }

  /** An idle device asks for less than the usual gap when a long frame is about to follow. */
  private int idleBeatMillis() {
    return askedMillis == 0
        ? SLOWEST_MILLIS
        : Math.max(SYNCING_MILLIS, Math.min(askedMillis, SLOWEST_MILLIS));
  }

  /** The device has been sent something. */
  void spoke() {
    spoken = true;
    spokeAt = loop.nowMillis();
  }

  void stop() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void beatIn(int millis) {
    stop();
    spoken = false;
    timer = loop.after(millis, this::beat);
  }

  private void beat() {
    Pulse.Builder pulse = Pulse.newBuilder();
    int next = state == State.IDLE ? idleBeatMillis() : SYNCING_MILLIS;
    if (state == State.IN_LINE) {
      long waited = loop.nowMillis() - since;
      next = (int) Math.max(next, Math.min(waited / LINE_FRACTION, SLOWEST_MILLIS));
      next = (int) Math.max(next, Math.min(waited / LONG_LINE_FRACTION, slowestInLineMillis));
      pulse.setNextMs(next);
    }
    if (!spoken && loop.nowMillis() - spokeAt >= askedMillis) {
      send.accept(pulse);
    }
    beatIn(next);
    onBeat.run();
  }
}
