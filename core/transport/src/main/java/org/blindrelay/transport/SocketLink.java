package org.blindrelay.transport;

import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * A device's link, over a blocking socket. One thread connects, reads and calls the listener.
 * Another writes, while there is something to write.
 */
final class SocketLink extends FramedLink {
  private final OwnedSockets sockets = new OwnedSockets();
  private final Object state = new Object();
  private @Nullable TlsStream out;
  private boolean writeWaits;
  private @Nullable Connection chosen;

  /** Dialled connections that finished their handshakes before one was chosen. */
  private final List<Connection> rivals = new ArrayList<>();

  private SocketLink(Listener listener) {
    super(listener);
  }

  private SocketLink(Acceptor acceptor) {
    super(acceptor);
  }

  static SocketLink dial(String address, @Nullable Hash tlsPin, Routes routes, Listener listener) {
    SocketLink link = new SocketLink(listener);
    link.begin();
    link.run(
        () -> link.serve(routes.open(address, link.sockets, socket -> link.greet(socket, tlsPin))));
    return link;
  }

  static void accept(Socket socket, SSLContext tls, Hash tlsPin, Acceptor acceptor)
      throws IOException {
    SocketLink link = new SocketLink(acceptor);
    link.sockets.add(socket);
    if (link.begin()) {
      link.run(
          () ->
              link.serve(link.new Connection(socket, () -> Tls.engine(tls, false), () -> tlsPin)));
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

  private Connection greet(Socket socket, @Nullable Hash tlsPin) throws IOException {
    PinnedTrust trust = new PinnedTrust(tlsPin);
    SSLContext tls = Tls.dialling(Tls.installed(), trust);
    Connection connection;
    try {
      connection = new Connection(socket, () -> Tls.engine(tls, true), trust::pin);
    } catch (IOException e) {
      throw trust.hasRefused() ? new IOException(PinnedTrust.REFUSAL, e) : e;
    }
    synchronized (state) {
      rivals.add(connection);
      releaseLosers();
    }
    return connection;
  }

  private void releaseLosers() {
    if (chosen != null) {
      rivals.remove(chosen);
      rivals.forEach(loser -> loser.stream.release());
      rivals.clear();
    }
  }

  /**
   * A socket after its handshake. Several may race, and the link counts the bytes of all until one
   * is chosen. From then on it counts that one's alone, as the other side does.
   */
  private final class Connection {
    final TlsStream stream;
    final Hash tlsPin;
    private int handshakeSent;
    private int handshakeReceived;

    Connection(Socket socket, Supplier<SSLEngine> engine, Supplier<Hash> pin) throws IOException {
      stream = new TlsStream(socket, engine, bytes -> count(bytes, 0), bytes -> count(0, bytes));
      stream.shakeHands();
      tlsPin = pin.get();
    }

    private void count(int sent, int received) {
      synchronized (state) {
        if (chosen == null) {
          handshakeSent += sent;
          handshakeReceived += received;
        }
        if (chosen == null || equals(chosen)) {
          countSent(sent);
          countReceived(received);
        }
      }
    }

    void choose() {
      synchronized (state) {
        chosen = this;
        releaseLosers();
        countSent(handshakeSent - (int) bytesSent());
        countReceived(handshakeReceived - (int) bytesReceived());
      }
      sockets.keepOnly(stream.socket);
    }
  }

  private void serve(Connection connection) throws IOException {
    TlsStream stream = connection.stream;
    connection.choose();
    try {
      open(connection.tlsPin);
      synchronized (state) {
        out = stream;
        if (writeWaits) {
          startWriting();
        }
      }
      for (ByteBuffer plain; (plain = stream.read()) != null; ) {
        take(plain);
      }
      fail(null);
    } finally {
      stream.release();
    }
  }

  @Override
  protected void startWriting() {
    synchronized (state) {
      TlsStream opened = out;
      writeWaits = opened == null;
      if (opened != null) {
        run(() -> writeAll(opened));
      }
    }
  }

  private void writeAll(TlsStream stream) throws IOException {
    for (Records records; (records = next()) != null; ) {
      byte[] bytes = new byte[records.size()];
      records.writeTo(bytes);
      stream.write(ByteBuffer.wrap(bytes));
    }
  }

  @Override
  protected void later(Runnable task) {
    LinkThreads.POOL.execute(task);
  }

  /** Closes the socket beneath TLS, which could not say goodbye while a write is stuck. */
  @Override
  protected void closeSocket() {
    sockets.keepOnly(null);
  }
}
