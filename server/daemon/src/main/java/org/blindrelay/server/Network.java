package org.blindrelay.server;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.transport.Acceptor;
import org.blindrelay.transport.PinnedTrust;
import org.blindrelay.transport.Tls;
import org.blindrelay.transport.TlsIdentity;
import org.jspecify.annotations.Nullable;

/**
 * A node's links, in both directions, with BoringSSL's TLS. One {@link Reactor} calls their
 * listeners.
 */
final class Network implements Dialer, AutoCloseable {
  private static final int BACKLOG = 4096;
  private static final int ACCEPTS_PER_TURN = 64;
  private static final int ACCEPT_RETRY_MILLIS = 100;

  /**
   * It is never used, and those of TLS 1.3 are always on. But Conscrypt parses the list of older
   * suites for each link, and takes from it which kinds of key a listener may have.
   */
  private static final String OLDER_SUITE = "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256";

  private final Provider provider = BoringSsl.load();
  private final CompletableFuture<Void> broken = new CompletableFuture<>();
  private final Reactor reactor =
      new Reactor(Runtime.getRuntime().availableProcessors(), broken::completeExceptionally);

  private final LinkBudget budget;

  Network() {
    this(LinkBudget.ofThisProcess());
  }

  Network(LinkBudget budget) {
    this.budget = budget;
    reactor.start();
  }

  LinkBudget budget() {
    return budget;
  }

  /** Runs loops on the network's own threads, so that a frame reaches them with no thread woken. */
  Reactor reactor() {
    return reactor;
  }

  /** Fails if one of the threads has died. The process must then end. */
  CompletableFuture<Void> broken() {
    return broken;
  }

  @Override
  public Link dial(String address, @Nullable Hash tlsPin, Link.Listener listener) {
    PinnedTrust trust = new PinnedTrust(tlsPin);
    SSLContext context = Tls.dialling(provider, trust);
    SSLEngine tls = budget.takeOutgoing() ? engine(context, true) : null;
    return tls == null
        ? new FailedLink(reactor, listener, "this node has no file descriptors left for a link")
        : ChannelLink.dial(reactor, budget, address, tls, trust::pin, listener);
  }

  /** For a link that the budget has counted. Null if descriptors have run out all the same. */
  private @Nullable SSLEngine engine(SSLContext context, boolean dialled) {
    try {
      SSLEngine engine = Tls.engine(context, dialled);
      engine.setEnabledCipherSuites(new String[] {OLDER_SUITE});
      return engine;
    } catch (RuntimeException e) {
      budget.release();
      Log.warn("cannot set up a link (" + e.getMessage() + "); check the limit on open files");
      return null;
    }
  }

  /**
   * Starts to listen, on any free port if the address's is 0.
   *
   * @param listeners makes one listener for each link
   * @param pace the queue into which listeners put frames
   */
  Port listen(
      InetSocketAddress address,
      TlsIdentity identity,
      Supplier<Link.Listener> listeners,
      Executor pace) {
    try {
      return new Port(address, identity, new Acceptor(budget, listeners), pace);
    } catch (IOException e) {
      throw Acceptor.cannotListen(address, e);
    }
  }

  /** Ends the threads, and with them every socket. */
  @Override
  public void close() {
    reactor.stop();
  }

  /** Otherwise the key would be converted for each handshake. */
  private TlsIdentity toNative(TlsIdentity identity) {
    try {
      PrivateKey key =
          (PrivateKey) KeyFactory.getInstance("EC", provider).translateKey(identity.key());
      return new TlsIdentity(key, identity.certificate());
    } catch (GeneralSecurityException e) {
      throw new BlindrelayException("cannot set up TLS (" + e + "); check identity.json", e);
    }
  }

  /** A socket that listens. */
  final class Port implements AutoCloseable {
    private final SSLContext tls;
    private final Hash tlsPin;
    private final Acceptor acceptor;
    private final Executor pace;
    private final ServerSocketChannel server;
    private final SelectionKey key;

    private Port(InetSocketAddress address, TlsIdentity identity, Acceptor acceptor, Executor pace)
        throws IOException {
      this.tls = Tls.listening(provider, toNative(identity));
      this.tlsPin = identity.pin();
      this.acceptor = acceptor;
      this.pace = pace;
      server = ServerSocketChannel.open();
      try {
        server.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(address, BACKLOG);
        key = reactor.register(server, 0, this::accept);
      } catch (IOException e) {
        server.close();
        throw e;
      }
      reactor.execute(() -> watch(SelectionKey.OP_ACCEPT));
    }

    int number() {
      return server.socket().getLocalPort();
    }

    /** Stops listening, and drops every link. */
    @Override
    public void close() {
      acceptor.close();
      reactor.execute(
          () -> {
            try {
              server.close();
            } catch (IOException ignored) {
              // It is gone either way.
            }
          });
    }

    private void watch(int operations) {
      if (key.isValid()) {
        key.interestOps(operations);
      }
    }

    private void accept() {
      try {
        for (int i = 0; i < ACCEPTS_PER_TURN; i++) {
          SocketChannel accepted = server.accept();
          if (accepted == null) {
            return;
          }
          SSLEngine engine = budget.takeIncoming() ? engine(tls, false) : null;
          if (engine == null) {
            accepted.close();
            acceptor.dropOldestSilent(); // So that the next try finds room.
            return;
          }

          ChannelLink.accept(reactor, budget, accepted, engine, tlsPin, acceptor, pace);
        }
      } catch (IOException e) {
        watch(0); // Out of file descriptors for now.
        reactor.after(ACCEPT_RETRY_MILLIS, () -> watch(SelectionKey.OP_ACCEPT));
      }
    }
  }
}
