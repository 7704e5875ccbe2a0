package org.blindrelay.transport;

import io.grpc.okhttp.InternalOkHttpServerBuilder;
import io.grpc.okhttp.OkHttpBridge;
import io.grpc.okhttp.OkHttpServerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.reconcile.Link;

/** Lets shipmates dial this device. Each listener has a new certificate, which is never stored. */
public final class PeerListener implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 128;

  private final Acceptor acceptor;

  private PeerListener(Acceptor acceptor) {
    this.acceptor = acceptor;
  }

  /** Listens at the address, on any free port if its port is 0. Each link gets its own listener. */
  public static PeerListener start(InetSocketAddress address, Supplier<Link.Listener> listeners) {
    TlsIdentity identity = TlsIdentity.generate();
    OkHttpServerBuilder builder =
        OkHttpServerBuilder.forPort(
                address,
                OkHttpBridge.credentials(sockets(identity), Wire.TLS_VERSION, Wire.TLS_CIPHER))
            .transportExecutor(Wire.THREADS)
            .scheduledExecutorService(Wire.TIMERS)
            .flowControlWindow(Wire.WINDOW_BYTES)
            .maxConcurrentCallsPerConnection(1)
            .maxInboundMessageSize(Acceptor.MAX_MESSAGE_BYTES)
            .keepAliveTime(Acceptor.KEEP_ALIVE_SECONDS, TimeUnit.SECONDS);
    Acceptor acceptor =
        new Acceptor(
            InternalOkHttpServerBuilder.buildTransportServers(builder, Acceptor.TRACERS),
            identity.pin(),
            MAX_CONNECTIONS,
            new Acceptor.Handlers(listeners, Wire.THREADS, Runnable::run));
    acceptor.start(address);
    return new PeerListener(acceptor);
  }

  public int port() {
    return acceptor.port();
  }

  /** Stops listening, and drops every link. */
  @Override
  public void close() {
    acceptor.close();
  }

  private static SSLSocketFactory sockets(TlsIdentity identity) {
    try {
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null);
      store.setKeyEntry(
          "peer", identity.key(), new char[0], new Certificate[] {identity.certificate()});
      keys.init(store, new char[0]);
      SSLContext tls = SSLContext.getInstance(Wire.TLS_VERSION);
      tls.init(keys.getKeyManagers(), new TrustManager[0], null);
      return tls.getSocketFactory();
    } catch (GeneralSecurityException | IOException e) {
      throw new BlindrelayException(
          "cannot set up TLS 1.3 (" + e + "); install a provider of it", e);
    }
  }
}
