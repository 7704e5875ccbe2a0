package org.blindrelay.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/** Opens one link's socket, and ties it to the link's {@link Traffic}. */
final class CountedSockets extends DialSockets {
  private final @Nullable SocketFactory custom;
  private final Traffic traffic;
  private volatile @Nullable Thread asker;

  CountedSockets(@Nullable SocketFactory custom, Traffic traffic) {
    this.custom = custom;
    this.traffic = traffic;
  }

  boolean wasAskedByThisThread() {
    return Thread.currentThread().equals(asker);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    asker = Thread.currentThread();
    Socket socket = custom == null ? new Socket(Proxy.NO_PROXY) : custom.createSocket(host, port);
    traffic.countAt(socket);
    if (custom == null) {
      socket.connect(new InetSocketAddress(host, port));
    }
    return new CountedSocket(socket, traffic);
  }
}
