package org.blindrelay.server;

import io.grpc.internal.ClientTransportFactory;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.InternalNettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyBridge;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.transport.Acceptor;
import org.blindrelay.transport.Dialling;
import org.blindrelay.transport.TlsIdentity;
import org.blindrelay.transport.Wire;

/**
 * A node's links, in both directions, over Netty and BoringSSL. Listeners run on Netty's threads.
 */
final class NettyNetwork extends Dialling {
  private static final int MAX_CONNECTIONS = 16_384;
  private static final int CONNECT_MILLIS = 5000;

  NettyNetwork() {
    super(Runnable::run);
  }

  /** Returns an acceptor for the address, yet to be started. */
  static Acceptor acceptor(InetSocketAddress address, TlsIdentity tls, Acceptor.Handlers handlers) {
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address)
            .sslContext(build(SslContextBuilder.forServer(tls.key(), tls.certificate())))
            // The handshake's signature costs less than handing it to another thread.
            .directExecutor()
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .withChildOption(ChannelOption.TCP_NODELAY, true)
            .flowControlWindow(Wire.WINDOW_BYTES)
            .maxConcurrentCallsPerConnection(1)
            .maxInboundMessageSize(Acceptor.MAX_MESSAGE_BYTES)
            .keepAliveTime(Acceptor.KEEP_ALIVE_SECONDS, TimeUnit.SECONDS);
    return new Acceptor(
        NettyBridge.server(builder, Acceptor.TRACERS), tls.pin(), MAX_CONNECTIONS, handlers);
  }

  @Override
  protected ClientTransportFactory transport(Attempt attempt) {
    attempt.usable().complete(null); // Netty holds writes back until the handshake is over.
    return InternalNettyChannelBuilder.buildTransportFactory(
        NettyChannelBuilder.forAddress(attempt.address())
            .sslContext(build(SslContextBuilder.forClient().trustManager(attempt.trust())))
            .withOption(ChannelOption.TCP_NODELAY, true)
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .flowControlWindow(Wire.WINDOW_BYTES));
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return GrpcSslContexts.configure(builder, SslProvider.OPENSSL)
          .protocols(Wire.TLS_VERSION)
          .build();
    } catch (SSLException e) {
      throw new BlindrelayException("cannot set up TLS (" + e + "); check identity.json", e);
    }
  }
}
