package org.blindrelay.transport;

import io.grpc.internal.ClientTransportFactory;
import io.grpc.okhttp.OkHttpBridge;
import io.grpc.okhttp.OkHttpChannelBuilder;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** A device's dialer. It holds nothing that needs closing, and keeps no TLS session. */
public final class GrpcDialer extends Dialling {
  private final @Nullable SocketFactory sockets;

  /**
   * Makes a dialer.
   *
   * @param sockets opens connections, through {@code createSocket(InetAddress, int)}; null for the
   *     system's own
   */
  public GrpcDialer(@Nullable SocketFactory sockets) {
    // This transport calls back while holding its lock, so listeners get another thread.
    super(Wire.THREADS);
    this.sockets = sockets;
  }

  @Override
  protected ClientTransportFactory transport(
      InetSocketAddress address,
      TrustManager trust,
      Traffic traffic,
      CompletableFuture<Void> usable)
      throws GeneralSecurityException {
    SSLContext tls = SSLContext.getInstance(Wire.TLS_VERSION);
    tls.init(new KeyManager[0], new TrustManager[] {trust}, null);
    CountedSockets counted = new CountedSockets(sockets, traffic);
    // The transport takes streams from the end of the task in which it opens the socket and
    // shakes hands, but announces that only a round trip later.
    Executor threads =
        task ->
            Wire.THREADS.execute(
                () -> {
                  task.run();
                  if (counted.wasAskedByThisThread()) {
                    usable.complete(null);
                  }
                });
    return OkHttpBridge.transports(
        OkHttpChannelBuilder.forTarget("blindrelay")
            .socketFactory(counted)
            .sslSocketFactory(tls.getSocketFactory())
            .tlsConnectionSpec(new String[] {Wire.TLS_VERSION}, new String[] {Wire.TLS_CIPHER})
            // The pin names the other side; its certificate holds no host name.
            .hostnameVerifier((host, session) -> true)
            .transportExecutor(threads)
            .scheduledExecutorService(Wire.TIMERS)
            .flowControlWindow(Wire.WINDOW_BYTES));
  }
}
