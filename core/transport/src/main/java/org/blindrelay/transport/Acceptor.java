package org.blindrelay.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.reconcile.Link;
import org.blindrelay.wire.Frame;

/**
 * Bounds the connections to one port, from before their handshakes. One that has yet to send a
 * frame is <em>silent</em>, and the oldest of those gives way when there are too many. A crowd of
 * newcomers does not push out the few whose handshakes have been answered, or none would ever end.
 * A device's standby link gives way to another device's first.
 */
public final class Acceptor {
  /** How much room there is. It may change while the port is open. */
  public interface Limits {
    /** A quarter of these may be silent. */
    int maxConnections();

    /** Whether there is room for the sender of this first frame, if others make some. */
    default boolean admits(Frame first, BooleanSupplier makeRoom) {
      return true;
    }
  }

  private final Limits limits;
  private final Supplier<Link.Listener> listeners;
  private final Set<FramedLink> connections = new HashSet<>();
  private final Set<FramedLink> silent = new LinkedHashSet<>();
  private final Set<FramedLink> answered = new LinkedHashSet<>();
  private final Set<FramedLink> standbys = new LinkedHashSet<>();
  private boolean closed;

  /** Each link gets its own listener. */
  public Acceptor(Limits limits, Supplier<Link.Listener> listeners) {
    this.limits = limits;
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

  /** Has the oldest silent connection give way, if there is one. */
  public synchronized void dropOldestSilent() {
    dropOldest(answered.size() > silent.size() ? answered : silent);
  }

  private static boolean dropOldest(Set<FramedLink> links) {
    boolean any = !links.isEmpty();
    if (any) {
      links.iterator().next().abort();
    }
    return any;
  }

  /** The listening end has done its part of a handshake. */
  synchronized void hasAnswered(FramedLink link) {
    if (silent.remove(link)) {
      answered.add(link);
    }
  }

  synchronized boolean admit(FramedLink link) {
    int maxConnections = limits.maxConnections();
    if (silent.size() + answered.size() >= maxConnections / 4) {
      dropOldestSilent();
    }
    return !closed
        && connections.size() < maxConnections
        && connections.add(link)
        && silent.add(link);
  }

  Link.Listener newListener() {
    return listeners.get();
  }

  /**
   * Returns whether the link may go on. One that may not, or that asks to join, still gives way
   * like a silent one.
   */
  synchronized boolean hasSpoken(FramedLink link, Frame first) {
    boolean admitted = limits.admits(first, () -> dropOldest(standbys));
    if (admitted && !first.hasJoinRequest()) {
      silent.remove(link);
      answered.remove(link);
      if (first.getHello().getStandby()) {
        standbys.add(link);
      }
    }
    return admitted;
  }

  synchronized void leave(FramedLink link) {
    connections.remove(link);
    silent.remove(link);
    answered.remove(link);
    standbys.remove(link);
  }
}
