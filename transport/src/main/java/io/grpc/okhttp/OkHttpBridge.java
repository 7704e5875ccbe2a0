package io.grpc.okhttp;

import io.grpc.ServerCredentials;
import io.grpc.internal.ClientTransportFactory;
import io.grpc.okhttp.internal.ConnectionSpec;
import javax.net.ssl.SSLSocketFactory;

/**
 * blindrelay's way to two things that grpc-okhttp keeps to this package. Unlike reflection, it
 * stops compiling if they change. journal/transport.md says why links bypass gRPC's channels.
 */
public final class OkHttpBridge {
  private OkHttpBridge() {}

  public static ClientTransportFactory transports(OkHttpChannelBuilder builder) {
    return builder.buildTransportFactory();
  }

  /** The public way to choose a listener's TLS version needs all of OkHttp 2. */
  public static ServerCredentials credentials(
      SSLSocketFactory sockets, String protocol, String... ciphers) {
    ConnectionSpec spec =
        new ConnectionSpec.Builder(true)
            .supportsTlsExtensions(true)
            .tlsVersions(protocol)
            .cipherSuites(ciphers)
            .build();
    return new SslSocketFactoryServerCredentials.ServerCredentials(sockets, spec);
  }
}
