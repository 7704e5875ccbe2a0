package org.blindrelay.fleet.net;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.fleet.workload.Draws;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.transport.DialSockets;
import org.jspecify.annotations.Nullable;

/**
 * All of one device's connections. Of those to servers it counts the bytes, TLS included, and
 * resets them all each time the device has moved its drawn number of bytes.
 */
public final class DeviceNetwork extends DialSockets {
  /** Hands over the bytes that got through. */
  interface Delivery {
    void deliver(int bytes) throws IOException;
  }

  /** What a device has moved since {@link #begin}. */
  public record Usage(long bytesSent, long bytesReceived, int drops) {}

  private final Traffic traffic;
  private final @Nullable Line line;
  private final @Nullable Lan lan;
  private final List<LinkSocket> sockets = new ArrayList<>();
  private Workload.@Nullable Drops drops;
  private Draws dropDraws = new Draws(0);
  private long bytesUntilDrop = Long.MAX_VALUE;
  private long offlineUntil = System.nanoTime();
  private long bytesSent;
  private long bytesReceived;
  private int dropCount;

  /** Without a line, the link is unthrottled. */
  public DeviceNetwork(Traffic traffic, @Nullable Line line) {
    this(traffic, line, null);
  }

  public DeviceNetwork(Traffic traffic, @Nullable Line line, @Nullable Lan lan) {
    this.lan = lan;
    this.traffic = traffic;
    this.line = line;
  }

  /** Starts counting afresh, and from now on drops as told. */
  public synchronized void begin(Workload.@Nullable Drops settings, Draws draws) {
    drops = settings;
    dropDraws = draws;
    bytesSent = 0;
    bytesReceived = 0;
    bytesUntilDrop = drawGap();
  }

  public synchronized Usage usage() {
    return new Usage(bytesSent, bytesReceived, dropCount);
  }

  boolean isShipmate(InetSocketAddress address) {
    return lan != null && lan.has(address);
  }

  @Nullable Line lineTo(InetSocketAddress address) {
    return lan != null && lan.has(address) ? lan.line : line;
  }

  /** Registers a connection that is about to open, and returns its server's number. */
  synchronized int admit(LinkSocket socket, InetSocketAddress address) throws ConnectException {
    if (System.nanoTime() - offlineUntil < 0) {
      throw new ConnectException("Network is unreachable");
    }
    int server = traffic.serverAt(address);
    sockets.add(socket);
    return server;
  }

  synchronized void forget(LinkSocket socket) {
    sockets.remove(socket);
  }

  /** Counts bytes as they come off the line, and returns how many got through before a drop. */
  int carry(int server, int bytes, boolean sent, Delivery delivery) throws IOException {
    int taken;
    List<LinkSocket> dropped = List.of();
    synchronized (this) {
      if (System.nanoTime() - offlineUntil < 0) {
        throw new SocketException("Connection reset");
      }
      taken = (int) Math.min(bytes, bytesUntilDrop);
      bytesUntilDrop -= taken;
      bytesSent += sent ? taken : 0;
      bytesReceived += sent ? 0 : taken;
      if (bytesUntilDrop == 0 && drops != null) {
        dropped = List.copyOf(sockets);
        dropCount++;
        offlineUntil = System.nanoTime() + Workload.nanos(drops.outageSeconds());
        bytesUntilDrop = drawGap();
      }
    }
    traffic.add(server, taken);
    try {
      delivery.deliver(taken);
    } finally {
      dropped.forEach(LinkSocket::reset);
    }
    return taken;
  }

  private long drawGap() {
    return drops == null
        ? Long.MAX_VALUE
        : Math.max(1, (long) Math.ceil(dropDraws.exponential(drops.meanBytes())));
  }

  @Override
  public Socket createSocket() {
    return new LinkSocket(this);
  }
}
