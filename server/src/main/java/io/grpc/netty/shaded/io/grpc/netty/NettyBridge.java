package io.grpc.netty.shaded.io.grpc.netty;

import io.grpc.MetricRecorder;
import io.grpc.ServerStreamTracer;
import io.grpc.internal.InternalServer;
import java.util.List;

/**
 * blindrelay's way to the server that grpc-netty keeps to this package. Unlike the public one, it
 * shows connections before their handshake, and can close them. See journal/transport.md.
 */
public final class NettyBridge {
  private NettyBridge() {}

  public static InternalServer server(
      NettyServerBuilder builder, List<ServerStreamTracer.Factory> tracers) {
    return builder.buildTransportServers(tracers, new MetricRecorder() {});
  }
}
