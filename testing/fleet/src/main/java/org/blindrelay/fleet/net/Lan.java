package org.blindrelay.fleet.net;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A ship's local network. All its traffic takes turns at one speed, as on one wireless channel. */
public final class Lan {
  private static final long ROUND_TRIP_NANOS = 2_000_000;

  final Line line;
  private final List<InetSocketAddress> listeners = new CopyOnWriteArrayList<>();

  public Lan(double megabitsPerSecond) {
    Pacer channel = new Pacer(megabitsPerSecond);
    line = new Line(channel, channel, ROUND_TRIP_NANOS);
  }

  /** From now on, connections to that address cross this network and not the ship's link. */
  public void add(InetSocketAddress listener) {
    listeners.add(listener);
  }

  /** Each as host and port. */
  public List<String> addresses() {
    return listeners.stream()
        .map(at -> at.getAddress().getHostAddress() + ":" + at.getPort())
        .toList();
  }

  boolean has(InetSocketAddress address) {
    return listeners.contains(address);
  }
}
