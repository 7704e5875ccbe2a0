package org.blindrelay.transport;

import io.grpc.internal.ClientTransportFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.net.ssl.TrustManager;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.jspecify.annotations.Nullable;

/** A dialer, given one of gRPC's transports. Each dial is one connection that shares nothing. */
public abstract class Dialling implements Dialer {
  /**
   * One dial.
   *
   * @param started completes when the call that starts the connection has returned
   * @param usable to be completed as soon as the connection can be given a stream
   */
  public record Attempt(
      InetSocketAddress address,
      TrustManager trust,
      Traffic traffic,
      CompletableFuture<Void> started,
      CompletableFuture<Void> usable) {}

  private final Executor callbacks;

  /** Listeners are called on {@code callbacks}. */
  protected Dialling(Executor callbacks) {
    this.callbacks = callbacks;
  }

  /** Returns the maker of one connection. It may block. */
  protected abstract ClientTransportFactory transport(Attempt attempt)
      throws IOException, GeneralSecurityException;

  @Override
  public final Link dial(String address, @Nullable Hash tlsPin, Link.Listener listener) {
    DialledLink link = new DialledLink(new PinnedTrust(tlsPin), listener, callbacks);
    Wire.THREADS.execute(() -> link.connect(address, this));
    return link;
  }
}
