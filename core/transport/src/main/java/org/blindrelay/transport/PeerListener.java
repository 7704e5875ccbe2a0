package org.blindrelay.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;

/** Lets shipmates dial this device. Each listener has a new certificate, which is never stored. */
public final class PeerListener implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 128;
  private static final int RETRY_MILLIS = 100;

  private final ServerSocket server;
  private final Acceptor acceptor;

  private PeerListener(ServerSocket server, Acceptor acceptor) {
    this.server = server;
    this.acceptor = acceptor;
  }

  /** Listens at the address, on any free port if its port is 0. Each link gets its own listener. */
  public static PeerListener start(InetSocketAddress address, Supplier<Link.Listener> listeners) {
    TlsIdentity identity = TlsIdentity.generate();
    SSLContext tls = Tls.listening(Tls.installed(), identity);
    try {
      if (address.isUnresolved()) {
        throw new UnknownHostException("no such host");
      }
      ServerSocket server =
          new ServerSocket(address.getPort(), MAX_CONNECTIONS, address.getAddress());
      PeerListener listener =
          new PeerListener(server, new Acceptor(() -> MAX_CONNECTIONS, listeners));
      LinkThreads.POOL.execute(() -> listener.acceptAll(tls, identity.pin()));
      return listener;
    } catch (IOException e) {
      throw Acceptor.cannotListen(address, e);
    }
  }

  public int port() {
    return server.getLocalPort();
  }

  /** Stops listening, and drops every link. */
  @Override
  public void close() {
    try {
      server.close();
    } catch (IOException ignored) {
      // It is gone either way.
    }
    acceptor.close();
  }

  private void acceptAll(SSLContext tls, Hash tlsPin) {
    while (!server.isClosed()) {
      try {
        SocketLink.accept(server.accept(), tls, tlsPin, acceptor);
      } catch (IOException e) {
        LinkThreads.pause(RETRY_MILLIS); // Closed, or out of file descriptors for now.
      }
    }
  }
}
