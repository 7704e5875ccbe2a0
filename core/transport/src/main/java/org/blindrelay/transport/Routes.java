package org.blindrelay.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * The ways to an address: through the proxy, if there is one, and straight to each of the host's
 * addresses. They race to the end of the handshake, so one that answers wrongly holds up no other.
 *
 * @param sockets null for the system's own
 */
record Routes(@Nullable SocketFactory sockets, @Nullable ProxySettings proxies, Resolver resolver) {
  /** As RFC 8305 recommends. */
  private static final int ADDRESS_HEAD_START_MILLIS = 250;

  /** A tablet keeps its settings when it leaves the ship, and with it the proxy. */
  private static final int PROXY_HEAD_START_MILLIS = 1000;

  interface Resolver {
    InetAddress[] addressesOf(String host) throws UnknownHostException;
  }

  interface Handshake<T> {
    T over(Socket socket) throws IOException;
  }

  /** Returns the first handshake to succeed. Every socket that it opens goes into {@code owned}. */
  <T> T open(String address, OwnedSockets owned, Handshake<T> handshake) throws IOException {
    InetSocketAddress target = Addresses.parse(address);
    List<Race.Way<T>> ways = new ArrayList<>();
    if (proxies != null && proxies.covers(target)) {
      ProxySettings settings = proxies;
      ways.add(() -> handshake.over(tunnel(settings.proxyFor(target), target, owned)));
    }
    ways.add(() -> reach(target, owned, handshake));
    return Race.run(ways, PROXY_HEAD_START_MILLIS);
  }

  private Socket tunnel(HttpProxy proxy, InetSocketAddress target, OwnedSockets owned)
      throws IOException {
    return proxy.tunnel(target, () -> reach(proxy.address(), owned, socket -> socket));
  }

  private <T> T reach(InetSocketAddress named, OwnedSockets owned, Handshake<T> handshake)
      throws IOException {
    List<Race.Way<T>> ways = new ArrayList<>();
    for (InetAddress address : Addresses.alternatingFamilies(resolver, named.getHostString())) {
      ways.add(() -> handshake.over(connect(address, named.getPort(), owned)));
    }
    return Race.run(ways, ADDRESS_HEAD_START_MILLIS);
  }

  private Socket connect(InetAddress address, int port, OwnedSockets owned) throws IOException {
    owned.checkWanted();
    Socket socket =
        sockets == null ? new Socket(Proxy.NO_PROXY) : sockets.createSocket(address, port);
    owned.add(socket);
    if (sockets == null) {
      ReceiveBuffer.widen(socket);
      socket.connect(new InetSocketAddress(address, port));
    }
    return socket;
  }
}
