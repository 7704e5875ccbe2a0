package org.blindrelay.transport;

import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.internal.InternalServer;
import io.grpc.internal.ServerListener;
import io.grpc.internal.ServerStream;
import io.grpc.internal.ServerStreamListener;
import io.grpc.internal.ServerTransport;
import io.grpc.internal.ServerTransportListener;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;

/**
 * Turns the connections to one of gRPC's servers into links, one for each connection.
 *
 * <p>Connections are bounded. One that has yet to send a frame is <em>silent</em>: it has a few
 * seconds to do so, and the oldest gives way when there are too many.
 */
public final class Acceptor implements ServerListener, AutoCloseable {
  /** For a server's builder. The link's own limit applies first, with a better message. */
  public static final int MAX_MESSAGE_BYTES = 8 * Link.MAX_FRAME_BYTES;

  /** For a server's builder: how long a dead connection may go unnoticed. */
  public static final int KEEP_ALIVE_SECONDS = 60;

  /** For a server's builder. */
  public static final List<ServerStreamTracer.Factory> TRACERS =
      Collections.singletonList(
          new ServerStreamTracer.Factory() {
            @Override
            public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
              return new AcceptedLink.Meter();
            }
          });

  private static final int SILENT_SECONDS = 20;

  /**
   * Who hears about links.
   *
   * @param listeners makes one listener for each link
   * @param callbacks calls the listeners
   * @param pace the queue into which listeners put frames. A link reads on only when a task has
   *     passed through it, so a fast sender cannot fill it.
   */
  public record Handlers(Supplier<Link.Listener> listeners, Executor callbacks, Executor pace) {}

  private final InternalServer server;
  private final Hash tlsPin;
  private final int maxConnections;
  private final Handlers handlers;
  private final Set<Connection> connections = new HashSet<>();
  private final Set<Connection> silent = new LinkedHashSet<>();
  private boolean closed;

  /** A quarter of {@code maxConnections} may be silent. */
  public Acceptor(InternalServer server, Hash tlsPin, int maxConnections, Handlers handlers) {
    this.server = server;
    this.tlsPin = tlsPin;
    this.maxConnections = maxConnections;
    this.handlers = handlers;
  }

  /** Starts to listen at the address that the server was built for. */
  public void start(InetSocketAddress address) {
    try {
      server.start(this);
    } catch (IOException e) {
      server.shutdown();
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw new BlindrelayException(
          ("cannot listen on " + address.getHostString() + ":" + address.getPort())
              + (" (" + cause.getMessage() + "); free that port or choose another"),
          e);
    }
  }

  public int port() {
    return ((InetSocketAddress) server.getListenSocketAddress()).getPort();
  }

  /** Stops listening, and drops every link. */
  @Override
  public void close() {
    List<Connection> open;
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      open = new ArrayList<>(connections);
    }
    server.shutdown();
    open.forEach(Connection::hangUp);
  }

  @Override
  public synchronized ServerTransportListener transportCreated(ServerTransport transport) {
    Connection connection = new Connection(transport);
    if (silent.size() >= maxConnections / 4) {
      Connection oldest = silent.iterator().next();
      silent.remove(oldest);
      connections.remove(oldest);
      oldest.hangUp();
    }
    if (closed || connections.size() >= maxConnections) {
      connection.hangUp();
    } else {
      connections.add(connection);
      silent.add(connection);
    }
    return connection;
  }

  @Override
  public void serverShutdown() {}

  private synchronized boolean admits(Connection connection) {
    return connections.contains(connection);
  }

  /** One TCP connection, from before its handshake. */
  final class Connection implements ServerTransportListener {
    private final ServerTransport transport;
    private final AtomicBoolean hasStream = new AtomicBoolean();
    private volatile Future<?> deadline;
    private volatile boolean spoken;
    private volatile boolean terminated;

    private Connection(ServerTransport transport) {
      this.transport = transport;
      this.deadline = Wire.after(SILENT_SECONDS, () -> transport.shutdownNow(Status.CANCELLED));
    }

    void hasSpoken() {
      if (!spoken) {
        spoken = true;
        deadline.cancel(false);
        synchronized (Acceptor.this) {
          silent.remove(this);
        }
      }
    }

    void hangUp() {
      if (!terminated) {
        Wire.THREADS.execute(() -> transport.shutdownNow(Status.CANCELLED));
      }
    }

    void hangUpAfter(int seconds) {
      if (!terminated) {
        deadline.cancel(false);
        deadline = Wire.after(seconds, this::hangUp);
      }
    }

    @Override
    public void streamCreated(ServerStream stream, String method, Metadata headers) {
      if (!hasStream.getAndSet(true)
          && method.equals(Wire.CONNECT.getFullMethodName())
          && admits(this)) {
        new AcceptedLink(stream, this, handlers, tlsPin).start();
      } else {
        stream.setListener(new Deaf());
        stream.close(
            Status.UNIMPLEMENTED.withDescription(
                "a connection carries one call, to " + Wire.CONNECT.getFullMethodName()),
            new Metadata());
      }
    }

    @Override
    public Attributes transportReady(Attributes attributes) {
      return attributes;
    }

    @Override
    public void transportTerminated() {
      terminated = true;
      deadline.cancel(false);
      synchronized (Acceptor.this) {
        connections.remove(this);
        silent.remove(this);
      }
    }
  }

  /** Hears a refused stream, from which nothing is ever read. */
  private static final class Deaf implements ServerStreamListener {
    @Override
    public void messagesAvailable(MessageProducer producer) {}

    @Override
    public void onReady() {}

    @Override
    public void halfClosed() {}

    @Override
    public void closed(Status status) {}
  }
}
