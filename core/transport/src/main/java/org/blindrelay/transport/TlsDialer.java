package org.blindrelay.transport;

import java.net.InetAddress;
import javax.net.SocketFactory;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.jspecify.annotations.Nullable;

/** A device's dialer. It holds nothing that needs closing, and keeps no TLS session. */
public final class TlsDialer implements Dialer {
  private final Routes routes;

  /**
   * Makes a dialer that uses no proxy.
   *
   * @param sockets opens connections, through {@code createSocket(InetAddress, int)}; null for the
   *     system's own
   */
  public TlsDialer(@Nullable SocketFactory sockets) {
    this(new Routes(sockets, null, InetAddress::getAllByName));
  }

  TlsDialer(Routes routes) {
    this.routes = routes;
  }

  /** Makes a dialer that uses the HTTP proxy that the JVM or the environment names, if any. */
  public static TlsDialer throughProxy() {
    return new TlsDialer(
        new Routes(null, new ProxySettings(System::getenv), InetAddress::getAllByName));
  }

  @Override
  public Link dial(String address, @Nullable Hash tlsPin, Link.Listener listener) {
    return SocketLink.dial(address, tlsPin, routes, listener);
  }
}
