package org.blindrelay.transport;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * A device's link, over a blocking socket. One thread connects, reads and calls the listener.
 * Another writes, while there is something to write.
 */
final class SocketLink extends FramedLink {
  /** The most that one TLS record holds. */
  private static final int READ_BYTES = 16 << 10;

  private final Object state = new Object();
  private @Nullable Socket socket;
  private boolean socketClosed;
  private @Nullable OutputStream out;
  private boolean writeWaits;

  private SocketLink(Listener listener) {
    super(listener);
  }

  private SocketLink(Acceptor acceptor) {
    super(acceptor);
  }

  static SocketLink dial(
      String address, PinnedTrust trust, @Nullable SocketFactory sockets, Listener listener) {
    SocketLink link = new SocketLink(listener);
    link.begin();
    link.run(() -> link.connect(Addresses.resolve(address), trust, sockets));
    return link;
  }

  static void accept(Socket socket, SSLContext tls, Hash tlsPin, Acceptor acceptor) {
    SocketLink link = new SocketLink(acceptor);
    link.own(socket);
    if (link.begin()) {
      link.run(() -> link.serve(socket, tls, false, () -> tlsPin));
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  private void run(Work work) {
    later(
        () -> {
          try {
            work.run();
          } catch (IOException | RuntimeException e) {
            fail(e);
          }
        });
  }

  private void connect(InetSocketAddress to, PinnedTrust trust, @Nullable SocketFactory sockets)
      throws IOException {
    Socket plain =
        sockets == null
            ? new Socket(Proxy.NO_PROXY)
            : sockets.createSocket(to.getAddress(), to.getPort());
    own(plain);
    if (sockets == null) {
      plain.connect(to);
    }
    serve(plain, Tls.dialling(Tls.installed(), trust), true, trust::pin);
  }

  private void serve(Socket plain, SSLContext tls, boolean dialled, Supplier<Hash> tlsPin)
      throws IOException {
    plain.setTcpNoDelay(true);
    Socket counted = new CountedSocket(plain, this::countSent, this::countReceived);
    SSLSocket secure =
        (SSLSocket) tls.getSocketFactory().createSocket(counted, "blindrelay", 0, true);
    secure.setUseClientMode(dialled);
    secure.setEnabledProtocols(Tls.protocols());
    try {
      secure.startHandshake();
      readAll(secure, tlsPin.get());
      fail(null);
    } catch (IOException e) {
      fail(e);
    }
    secure.close(); // The socket beneath is closed, so this only frees TLS's memory.
  }

  private void readAll(SSLSocket secure, Hash tlsPin) throws IOException {
    OutputStream opened = secure.getOutputStream();
    open(tlsPin);
    synchronized (state) {
      out = opened;
      if (writeWaits) {
        startWriting();
      }
    }
    InputStream in = secure.getInputStream();
    byte[] buffer = new byte[READ_BYTES];
    for (int count; (count = in.read(buffer)) >= 0; ) {
      take(ByteBuffer.wrap(buffer, 0, count));
    }
  }

  @Override
  protected void startWriting() {
    synchronized (state) {
      OutputStream opened = out;
      writeWaits = opened == null;
      if (opened != null) {
        run(() -> writeAll(opened));
      }
    }
  }

  private void writeAll(OutputStream opened) throws IOException {
    for (Records records; (records = next()) != null; ) {
      byte[] bytes = new byte[records.size()];
      records.writeTo(ByteBuffer.wrap(bytes));
      opened.write(bytes);
    }
  }

  @Override
  protected void later(Runnable task) {
    LinkThreads.POOL.execute(task);
  }

  private void own(Socket opened) {
    boolean late;
    synchronized (state) {
      socket = opened;
      late = socketClosed;
    }
    if (late) {
      closeSocket();
    }
  }

  /** Closes the socket beneath TLS, which could not say goodbye while a write is stuck. */
  @Override
  protected void closeSocket() {
    Socket open;
    synchronized (state) {
      socketClosed = true;
      open = socket;
    }
    try {
      if (open != null) {
        open.close();
      }
    } catch (IOException ignored) {
      // It is gone either way.
    }
  }
}
