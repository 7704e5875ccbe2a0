package org.blindrelay.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.wire.Frame;
import org.conscrypt.Conscrypt;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** How a device's link opens, over real sockets on loopback. */
class DiallingTest {
  private static final int PATIENCE_SECONDS = 60;
  private static final Frame SMALL = Frame.newBuilder().setRequest(1).build();

  private final List<AutoCloseable> resources = new ArrayList<>();
  private final End accepted = End.echoing();

  /** Sends each frame back, or keeps the first that is not {@link #SMALL}. */
  private static final class End implements Link.Listener {
    final CompletableFuture<Hash> pin = new CompletableFuture<>();
    final CompletableFuture<Frame> reply = new CompletableFuture<>();
    final CompletableFuture<Link> link = new CompletableFuture<>();
    boolean echoes;

    static End echoing() {
      End end = new End();
      end.echoes = true;
      return end;
    }

    @Override
    public void opened(Link opened, Hash tlsPin) {
      link.complete(opened);
      pin.complete(tlsPin);
    }

    @Override
    public void received(Link from, Frame frame) {
      if (echoes) {
        from.send(frame);
      } else if (!frame.equals(SMALL)) {
        reply.complete(frame);
      }
    }

    @Override
    public void closed(Link from, String reason) {
      pin.completeExceptionally(new IOException(reason));
      reply.completeExceptionally(new IOException(reason));
    }
  }

  @AfterEach
  void close() throws Exception {
    Security.removeProvider("Conscrypt");
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  private int listen(String address, int port) {
    PeerListener listener =
        PeerListener.start(new InetSocketAddress(address, port), () -> accepted);
    resources.add(listener);
    return listener.port();
  }

  /** Dials a name that has these addresses. */
  private Link dial(End end, int port, Hash pin, String... addresses) throws UnknownHostException {
    InetAddress[] found = new InetAddress[addresses.length];
    for (int i = 0; i < found.length; i++) {
      found[i] = InetAddress.getByName(addresses[i]);
    }
    Link link = new TlsDialer(new Routes(null, null, name -> found)).dial("node:" + port, pin, end);
    resources.add(link::abort);
    return link;
  }

  private Hash open(int port, Hash pin, String... addresses) throws Exception {
    End end = new End();
    dial(end, port, pin, addresses);
    return end.pin.get(PATIENCE_SECONDS, SECONDS);
  }

  private static void assumeLocal(String address) {
    try (ServerSocket unused = new ServerSocket(0, 1, InetAddress.getByName(address))) {
      // It can be bound.
    } catch (IOException e) {
      assumeTrue(false, "this machine has no " + address);
    }
  }

  @Test
  void aSilentAddressHoldsUpNoOtherAndIsHungUpOn() throws Exception {
    assumeLocal("127.0.0.2");
    int port = listen("127.0.0.1", 0);
    try (ServerSocket silent = new ServerSocket(port, 1, InetAddress.getByName("127.0.0.2"))) {
      open(port, null, "127.0.0.2", "127.0.0.1");

      try (Socket loser = silent.accept()) {
        loser.setSoTimeout(PATIENCE_SECONDS * 1000);
        assertThat(loser.getInputStream().readAllBytes()).as("a hello, and the end").isNotEmpty();
      }
    }
  }

  /** A device compares its count with its gateway's, to know whether all has arrived. */
  @Test
  void anOpenLinkCountsOnlyTheBytesOfTheAddressThatWon() throws Exception {
    assumeLocal("127.0.0.2");
    int port = listen("127.0.0.1", 0);
    resources.add(new ServerSocket(port, 1, InetAddress.getByName("127.0.0.2")));
    End end = new End();
    Link link = dial(end, port, null, "127.0.0.2", "127.0.0.1");
    end.pin.get(PATIENCE_SECONDS, SECONDS);

    assertThat(accepted.link.get(PATIENCE_SECONDS, SECONDS).bytesReceived())
        .isEqualTo(link.bytesSent());
  }

  @Test
  void anAddressWithAnotherCertificateIsPassedOver() throws Exception {
    assumeLocal("127.0.0.2");
    int port = listen("127.0.0.1", 0);
    listen("127.0.0.2", port);
    Hash pin = open(port, null, "127.0.0.1");

    assertThat(open(port, pin, "127.0.0.2", "127.0.0.3", "127.0.0.1")).isEqualTo(pin);
    assertThatThrownBy(() -> open(port, pin, "127.0.0.2", "127.0.0.3"))
        .hasMessageContainingAll("its certificate is not the one", "refused");
  }

  // field-6
  @Test
  void aLoginPageInPlainHttpIsNamed() throws Exception {
    ServerSocket page = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    resources.add(page);
    End end = new End();
    dial(end, page.getLocalPort(), Hash.ZERO, "127.0.0.1");

    try (Socket caller = page.accept()) {
      caller.getOutputStream().write("HTTP/1.1 302 Found\r\n\r\n".getBytes(US_ASCII));
      assertThatThrownBy(() -> end.pin.get(PATIENCE_SECONDS, SECONDS))
          .hasMessageContaining("something else answers at that address, such as a login page");
    }
  }

  @Test
  void anIpv6AddressIsUsedWhereNoIpv4OneWorks() throws Exception {
    assumeLocal("::1");
    int port = listen("::1", 0);

    assertThat(open(port, null, "127.0.0.1", "::1")).isEqualTo(open(port, null, "::1"));
  }

  /** This module's tests have a Conscrypt as old as Android 10's. */
  @Test
  void androidTensTlsCarriesFramesAndItsBytesAreCounted() throws Exception {
    assumeTrue(Conscrypt.isAvailable(), "that version was built only for x86");
    assertThat(Conscrypt.version().minor()).isEqualTo(2);
    Security.addProvider(Conscrypt.newProvider());
    int port = listen("127.0.0.1", 0);
    End end = new End();
    Frame large = Frame.newBuilder().setDevice(ByteString.copyFrom(new byte[500_000])).build();

    Link link = dial(end, port, null, "127.0.0.1");
    link.send(SMALL);
    link.send(large);

    assertThat(end.reply.get(PATIENCE_SECONDS, SECONDS)).isEqualTo(large);
    assertThat(link.bytesReceived()).isBetween(500_000L, 505_000L);
    assertThatThrownBy(() -> open(port, Hash.ZERO, "127.0.0.1"))
        .hasMessageContaining("its certificate is not the one");
  }
}
