package org.blindrelay.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.blindrelay.format.Build;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.server.LocalCluster.State;
import org.blindrelay.transport.TlsIdentity;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the operator is told of a node that speaks another protocol. */
class OtherVersionsTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  /** What such a node does with a frame that it cannot read. */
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
}
