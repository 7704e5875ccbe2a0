package org.blindrelay.transport;

import io.grpc.CallOptions;
import io.grpc.ChannelLogger;
import io.grpc.ClientStreamTracer;
import io.grpc.DecompressorRegistry;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.internal.ClientStream;
import io.grpc.internal.ClientStreamListener;
import io.grpc.internal.ClientTransportFactory;
import io.grpc.internal.DisconnectError;
import io.grpc.internal.ManagedClientTransport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.blindrelay.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The dialling end of a link. Its stream starts with the connection, so the first frames leave with
 * the end of the TLS handshake, a round trip before a gRPC channel would send them.
 */
final class DialledLink extends StreamLink<ClientStream> implements ClientStreamListener {
  private static final CallOptions OPTIONS =
      CallOptions.DEFAULT.withOnReadyThreshold(Wire.BUFFER_BYTES);
  private static final ChannelLogger SILENT =
      new ChannelLogger() {
        @Override
        public void log(ChannelLogLevel level, String message) {}

        @Override
        public void log(ChannelLogLevel level, String format, Object... arguments) {}
      };

  private final PinnedTrust trust;
  private final Traffic traffic = new Traffic();
  private volatile @Nullable ManagedClientTransport transport;
  private volatile boolean hasStream;

  DialledLink(PinnedTrust trust, Listener listener, Executor callbacks) {
    super(listener, callbacks);
    this.trust = trust;
  }

  /** May block, to look up the host. */
  @SuppressWarnings("FutureReturnValueIgnored") // Its failure closes the link.
  void connect(String address, Dialling dialer) {
    try {
      Dialling.Attempt attempt =
          new Dialling.Attempt(
              Addresses.resolve(address),
              trust,
              traffic,
              new CompletableFuture<>(),
              new CompletableFuture<>());
      ManagedClientTransport connection = start(dialer.transport(attempt), attempt.address());
      attempt.started().complete(null);
      attempt.usable().thenRun(() -> openStream(connection)).exceptionally(this::fail);
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      fail(e);
    }
  }

  private @Nullable Void fail(Throwable cause) {
    close(Status.UNAVAILABLE.withCause(cause));
    return null;
  }

  private ManagedClientTransport start(ClientTransportFactory factory, InetSocketAddress target) {
    ManagedClientTransport connection =
        factory.newClientTransport(
            target,
            new ClientTransportFactory.ClientTransportOptions().setAuthority("blindrelay"),
            SILENT);
    Runnable begin = connection.start(new Cleaner(factory));
    if (begin != null) {
      begin.run();
    }
    transport = connection;
    if (isClosed()) {
      release(Status.CANCELLED);
    }
    return connection;
  }

  private void openStream(ManagedClientTransport connection) {
    hasStream = true;
    ClientStream stream =
        connection.newStream(
            Wire.CONNECT, new Metadata(), OPTIONS, new ClientStreamTracer[] {traffic});
    stream.optimizeForDirectExecutor();
    stream.setDecompressorRegistry(DecompressorRegistry.emptyInstance());
    stream.setMaxInboundMessageSize(MAX_FRAME_BYTES);
    stream.start(this);
    attach(stream);
  }

  @Override
  Hash tlsPin() {
    return trust.pin();
  }

  @Override
  void end(ClientStream stream) {
    stream.halfClose();
  }

  @Override
  void release(Status why) {
    // TLS cannot say goodbye while a write is stuck, or in mid-handshake.
    Wire.later(1, traffic::hangUp);
    ManagedClientTransport connection = transport;
    if (connection != null) {
      connection.shutdownNow(Status.CANCELLED);
    }
  }

  @Override
  public void headersRead(Metadata headers) {}

  @Override
  public void closed(Status status, RpcProgress progress, Metadata trailers) {
    closeAfterFrames(status);
  }

  @Override
  public long bytesSent() {
    return traffic.sent.get();
  }

  @Override
  public long bytesReceived() {
    return traffic.received.get();
  }

  /** Frees a connection's maker once the connection has gone. A stream reports its own end. */
  private final class Cleaner implements ManagedClientTransport.Listener {
    private final ClientTransportFactory factory;

    Cleaner(ClientTransportFactory factory) {
      this.factory = factory;
    }

    @Override
    public void transportTerminated() {
      factory.close();
    }

    @Override
    public void transportShutdown(Status status, DisconnectError error) {
      if (!hasStream) {
        close(status);
      }
    }

    @Override
    public void transportReady() {}

    @Override
    public void transportInUse(boolean inUse) {}
  }
}
