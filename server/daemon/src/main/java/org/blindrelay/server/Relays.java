package org.blindrelay.server;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.transport.Addresses;
import org.blindrelay.transport.Daemons;

/**
 * Carries the traffic between a local cluster's nodes through this process, so that it can be cut
 * without root. A cut is silent, as with lost packets: nothing is refused or closed, and what TCP
 * would send again arrives once it heals. Each ordered pair of nodes costs a port and three
 * threads.
 */
final class Relays implements AutoCloseable {
  private static final int BUFFER_BYTES = 128 << 10;

  private record Pair(int from, int to) {}

  private interface Pump {
    void run() throws IOException, InterruptedException;
  }

  private volatile ClusterMap map;
  private final Map<Pair, ServerSocket> doors = new HashMap<>();
  private final Set<Integer> isolated = new HashSet<>();

  Relays(ClusterMap map) {
    this.map = map;
  }

  /** A line for each node: its address, a space, and where one node is to dial it. */
  synchronized String routes(int from, ClusterMap newest) {
    map = newest;
    StringJoiner routes = new StringJoiner("\n");
    for (int to = 0; to < map.nodes().size(); to++) {
      if (to != from && !map.isGone(to)) {
        int port = doors.computeIfAbsent(new Pair(from, to), this::open).getLocalPort();
        routes.add(map.nodes().get(to).address() + " " + Ports.LOOPBACK + ":" + port);
      }
    }
    return routes.toString();
  }

  /** Dials by the routes in a file, which may gain nodes while this process runs. */
  static Dialer detour(Path routes, Dialer network) {
    return (address, pin, listener) ->
        network.dial(
            Disk.read(routes)
                .lines()
                .filter(line -> line.startsWith(address + " "))
                .map(line -> line.substring(address.length() + 1))
                .findFirst()
                .orElse(address),
            pin,
            listener);
  }

  synchronized void isolate(int node) {
    isolated.add(node);
  }

  synchronized void rejoin(int node) {
    isolated.remove(node);
    notifyAll();
  }

  /** Stops accepting. Open connections end with their nodes. */
  @Override
  public synchronized void close() {
    isolated.clear();
    notifyAll();
    try {
      for (ServerSocket door : doors.values()) {
        door.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    doors.clear();
  }

  private ServerSocket open(Pair pair) {
    try {
      ServerSocket door = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
      background(
          () -> {
            while (!door.isClosed()) {
              Socket caller = door.accept();
              background(() -> connect(pair, caller));
            }
          });
      return door;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void connect(Pair pair, Socket caller) throws IOException, InterruptedException {
    try (caller;
        Socket called = new Socket()) {
      awaitPassable(pair);
      called.connect(Addresses.resolve(map.nodes().get(pair.to).address()));
      background(() -> copy(pair, called, caller));
      copy(pair, caller, called);
    }
  }

  private void copy(Pair pair, Socket from, Socket to) throws IOException, InterruptedException {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      to.setTcpNoDelay(true);
      InputStream in = from.getInputStream();
      for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
        awaitPassable(pair);
        to.getOutputStream().write(buffer, 0, count);
      }
    } finally {
      awaitPassable(pair);
      to.close();
    }
  }

  private synchronized void awaitPassable(Pair pair) throws InterruptedException {
    while (isolated.contains(pair.from) || isolated.contains(pair.to)) {
      wait();
    }
  }

  private static void background(Pump pump) {
    Runnable task =
        () -> {
          try {
            pump.run();
          } catch (IOException | InterruptedException ignored) {
            // One side has gone, and the other has been closed to tell it so.
          }
        };
    Daemons.start("blindrelay-relay", task);
  }
}
