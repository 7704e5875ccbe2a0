package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConnectingTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  private final CompletableFuture<SocketChannel> outcome = new CompletableFuture<>();
  private final Reactor reactor = new Reactor(1, outcome::completeExceptionally);

  /** Bound, so that nobody else takes its port, and not listening. */
  private final Socket deaf = new Socket();

  @BeforeEach
  void start() throws Exception {
    deaf.bind(new InetSocketAddress(HERE, 0));
    reactor.start();
  }

  @AfterEach
  void stop() throws Exception {
    reactor.stop();
    deaf.close();
  }

  private SocketChannel connect(int... ports) throws Exception {
    List<InetSocketAddress> addresses =
        Arrays.stream(ports).mapToObj(port -> new InetSocketAddress(HERE, port)).toList();
    reactor.execute(
        new Connecting(reactor, addresses, outcome::complete, outcome::completeExceptionally)
            ::start);
    return Heard.await(outcome);
  }

  @Test
  void anAddressThatRefusesIsPassedOver() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, HERE);
        SocketChannel socket = connect(deaf.getLocalPort(), server.getLocalPort())) {
      assertThat(socket.socket().getPort()).isEqualTo(server.getLocalPort());
    }
  }

  @Test
  void ifAllRefuseItSaysSo() {
    assertThatThrownBy(() -> connect(deaf.getLocalPort(), deaf.getLocalPort()))
        .hasRootCauseInstanceOf(ConnectException.class);
  }
}
