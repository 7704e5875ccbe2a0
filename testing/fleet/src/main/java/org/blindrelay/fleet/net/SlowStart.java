package org.blindrelay.fleet.net;

import java.util.ArrayDeque;

/**
 * How much one side of a connection may have unacknowledged, as in Linux when nothing is lost: ten
 * packets at first, twice as much after each round trip that used it, and less after a silence.
 */
final class SlowStart {
  static final int FIRST_WINDOW_BYTES = 10 * 1448;

  /** A sender's timeout is its round trip and so much. Each in silence halves the window. */
  private static final long TIMEOUT_MARGIN_NANOS = 200_000_000;

  private record Flight(int bytes, long acknowledged) {}

  private final long roundTripNanos;
  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private long window = FIRST_WINDOW_BYTES;
  private long inFlight;
  private long mostInFlight;
  private long lastDeparture;

  SlowStart(long roundTripNanos) {
    this.roundTripNanos = roundTripNanos;
  }

  /** How many bytes may be sent now. */
  long room(long now) {
    while (!flights.isEmpty() && flights.element().acknowledged - now <= 0) {
      int bytes = flights.remove().bytes;
      inFlight -= bytes;
      window = Math.max(window, Math.min(window + bytes, 2 * mostInFlight));
    }
    long timeouts = (now - lastDeparture) / (roundTripNanos + TIMEOUT_MARGIN_NANOS);
    if (flights.isEmpty() && timeouts > 0) {
      window = Math.max(FIRST_WINDOW_BYTES, window >> Math.min(timeouts, Long.SIZE - 1));
      mostInFlight = 0;
      lastDeparture = now;
    }
    return window - inFlight;
  }

  /** When there will be more room. Ask only while there is none. */
  long nextAcknowledgement() {
    return flights.element().acknowledged;
  }

  /** Counts bytes that leave the line's queue at that time. */
  void sent(int bytes, long departure) {
    flights.add(new Flight(bytes, departure + roundTripNanos));
    inFlight += bytes;
    mostInFlight = Math.max(mostInFlight, inFlight);
    lastDeparture = departure;
  }
}
