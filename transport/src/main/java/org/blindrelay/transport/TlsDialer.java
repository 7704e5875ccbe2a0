package org.blindrelay.transport;

import javax.net.SocketFactory;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.jspecify.annotations.Nullable;

/** A device's dialer. It holds nothing that needs closing, and keeps no TLS session. */
public final class TlsDialer implements Dialer {
  private final @Nullable SocketFactory sockets;

  /**
   * Makes a dialer.
   *
   * @param sockets opens connections, through {@code createSocket(InetAddress, int)}; null for the
   *     system's own
   */
  public TlsDialer(@Nullable SocketFactory sockets) {
    this.sockets = sockets;
  }

  @Override
  public Link dial(String address, @Nullable Hash tlsPin, Link.Listener listener) {
    return SocketLink.dial(address, new PinnedTrust(tlsPin), sockets, listener);
  }
}
