package org.blindrelay.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.blindrelay.format.Build;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.server.LocalCluster.State;
import org.blindrelay.transport.PinnedTrust;
import org.blindrelay.transport.Tls;
import org.blindrelay.transport.TlsIdentity;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What each side is told when the other speaks another protocol, as the builds with gRPC did. */
class OtherVersionsTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  /** What such a build's node does with a dialler that does not ask for HTTP/2. */
  private static final Link.Listener HANGS_UP =
      new Link.Listener() {
        @Override
        public void opened(Link link, Hash tlsPin) {}

        @Override
        public void received(Link link, Frame frame) {
          link.abort();
        }

        @Override
        public void closed(Link link, String reason) {}
      };

  private final Network network = new Network();

  @AfterEach
  void stop() {
    network.close();
  }

  private int listen(int port, TlsIdentity identity, Link.Listener listener) {
    InetSocketAddress address = new InetSocketAddress(LOOPBACK, port);
    return network.listen(address, identity, () -> listener, Runnable::run).number();
  }

  @Test
  void aNodeWithAnotherProtocolIsToBeUpgradedAndNotDeclaredLost(@TempDir Path dir) {
    int port = LocalCluster.freeBasePort();
    LocalCluster.create(
        dir, 3, port, LocalClusterTest.ORGANIZATION, LocalCluster.Options.defaults());
    listen(port, ClusterLayout.node(dir, 0).tls(), HANGS_UP);
    listen(port + 1, ClusterLayout.node(dir, 1).tls(), new FirstFrame(frame -> OpenLinks.REFUSER));

    try (Operator operator = new Operator(dir)) {
      ClusterStatus status = operator.status();

      assertThat(status.nodes())
          .map(ClusterStatus.Member::state)
          .containsExactly(State.INCOMPATIBLE, State.DOWN, State.DOWN);
      assertThat(status.troubles())
          .singleElement()
          .satisfies(
              trouble -> {
                assertThat(trouble.remedy()).startsWith("upgrade node 0 to " + Build.VERSION);
                assertThat(trouble.command()).isEmpty();
              });
    }
  }

  @Test
  void aDiallerThatSpeaksHttp2IsToldToUpgradeInAGoawayFrame() throws Exception {
    int port = listen(0, TlsIdentity.generate(), new Heard());
    try (SSLSocket socket =
        (SSLSocket)
            Tls.dialling(null, new PinnedTrust(null))
                .getSocketFactory()
                .createSocket(LOOPBACK, port)) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {"h2"});
      socket.setSSLParameters(parameters);
      socket.setSoTimeout(1000 * Heard.PATIENCE_SECONDS);
      socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));

      DataInputStream in = new DataInputStream(socket.getInputStream());
      assertThat(in.readNBytes(9)).as("no settings").containsExactly(0, 0, 0, 4, 0, 0, 0, 0, 0);
      int lengthAndType = in.readInt();
      in.skipNBytes(5);
      assertThat(socket.getApplicationProtocol()).isEqualTo("h2");
      assertThat(lengthAndType & 0xff).isEqualTo(7);
      assertThat(new String(in.readNBytes(lengthAndType >> 8), US_ASCII))
          .contains("blindrelay " + Build.VERSION, "0.1.0", "upgrade");
    }
  }
}
