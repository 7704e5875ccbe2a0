package org.blindrelay.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.reconcile.Link;

/**
 * Bounds the connections to one port, from before their handshakes. One that has yet to send a
 * frame is <em>silent</em>, and the oldest of those gives way when there are too many.
 */
public final class Acceptor {
  private final int maxConnections;
  private final Supplier<Link.Listener> listeners;
  private final Set<FramedLink> connections = new HashSet<>();
  private final Set<FramedLink> silent = new LinkedHashSet<>();
  private boolean closed;

  /** A quarter of {@code maxConnections} may be silent. Each link gets its own listener. */
  public Acceptor(int maxConnections, Supplier<Link.Listener> listeners) {
    this.maxConnections = maxConnections;
    this.listeners = listeners;
  }

  public static BlindrelayException cannotListen(InetSocketAddress address, IOException cause) {
    return new BlindrelayException(
        ("cannot listen on " + address.getHostString() + ":" + address.getPort())
            + (" (" + cause.getMessage() + "); free that port or choose another"),
        cause);
  }

  /** Drops every link, and admits no more. */
  public void close() {
    List<FramedLink> open;
    synchronized (this) {
      closed = true;
      open = new ArrayList<>(connections);
    }
    open.forEach(Link::abort);
  }

  synchronized boolean admit(FramedLink link) {
    if (silent.size() >= maxConnections / 4) {
      silent.iterator().next().abort();
    }
    return !closed
        && connections.size() < maxConnections
        && connections.add(link)
        && silent.add(link);
  }

  Link.Listener newListener() {
    return listeners.get();
  }

  synchronized void hasSpoken(FramedLink link) {
    silent.remove(link);
  }

  synchronized void leave(FramedLink link) {
    connections.remove(link);
    silent.remove(link);
  }
}
