package org.blindrelay.transport;

import io.grpc.internal.ClientTransportFactory;
import io.grpc.okhttp.OkHttpBridge;
import io.grpc.okhttp.OkHttpChannelBuilder;
import java.security.GeneralSecurityException;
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
  protected ClientTransportFactory transport(Attempt attempt) throws GeneralSecurityException {
    SSLContext tls = SSLContext.getInstance(Wire.TLS_VERSION);
    tls.init(new KeyManager[0], new TrustManager[] {attempt.trust()}, null);
    CountedSockets counted = new CountedSockets(sockets, attempt.traffic());
    return OkHttpBridge.transports(
        OkHttpChannelBuilder.forTarget("blindrelay")
            .socketFactory(counted)
            .sslSocketFactory(tls.getSocketFactory())
            .tlsConnectionSpec(new String[] {Wire.TLS_VERSION}, new String[] {Wire.TLS_CIPHER})
            // The pin names the other side; its certificate holds no host name.
            .hostnameVerifier((host, session) -> true)
            .transportExecutor(task -> run(task, attempt, counted))
            .scheduledExecutorService(Wire.TIMERS)
            .flowControlWindow(Wire.WINDOW_BYTES));
  }

  /**
   * The transport takes streams as soon as it has shaken hands, but says so only a round trip
   * later. Its start queues the steps of connecting one by one. Held back until all are queued,
   * they run as one task, and the end of the task that opened the socket is that moment.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The transport handles its tasks' failures.
  private static void run(Runnable task, Attempt attempt, CountedSockets counted) {
    attempt
        .started()
        .thenRunAsync(
            () -> {
              task.run();
              if (counted.wasAskedByThisThread()) {
                attempt.usable().complete(null);
              }
            },
            Wire.THREADS);
  }
}
