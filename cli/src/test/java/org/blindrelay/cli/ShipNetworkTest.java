package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.blindrelay.format.Build;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The command and real nodes, with a ship's network between. The nodes listen on loopback under the
 * name shore.test. Each JVM looks names up in a file, so no question leaves this machine.
 */
@Tag("slow")
class ShipNetworkTest {
  private static final String HOSTS = "BLINDRELAY_JAVA_OPTS+=' -Djdk.net.hosts.file=%s'\n";
  private static final String NO_PROXIES = "unset https_proxy HTTPS_PROXY no_proxy NO_PROXY\n";

  @TempDir static Path dir;
  private static Shell shell;
  private static Shell.Job nodes;
  private static int port;
  private ShipProxy proxy;

  @BeforeAll
  static void startNodes() throws IOException {
    shell = new Shell(dir);
    port = LocalCluster.freeBasePort();
    Files.writeString(dir.resolve("ashore"), "127.0.0.1 shore.test\n");
    shell.ok(
        """
        blindrelay --home t org create Tidewater > org.json
        blindrelay cluster init --dir c --org org.json --host=shore.test:{%d,%d,%d}
        sed -i s/0.0.0.0/127.0.0.1/ c/node-*/node.json
        blindrelay --home t org connect c/cluster.json
        """
            .formatted(port, port + 1, port + 2));
    // An owned node stops at the end of its input.
    nodes =
        shell.start(
            HOSTS.formatted("ashore -Dblindrelay.owned=true")
                + """
                for node in c/node-*; do
                  until [[ -e over || ! -e org.json ]]; do sleep 0.1; done | blindrelay server --dir $node &
                done
                wait
                """);
    assertThat(sync("127.0.0.1 shore.test", "", "").status()).isZero();
  }

  @AfterAll
  static void stopNodes() {
    shell.ok("touch over");
    nodes.await();
  }

  @BeforeEach
  void startProxy() throws IOException {
    proxy = new ShipProxy();
  }

  @AfterEach
  void stopProxy() throws IOException {
    proxy.close();
  }

  /** Syncs with these lines in the ship's file of hosts, after a line of script. */
  private static Shell.Result sync(String hosts, String first, String options) throws IOException {
    Files.writeString(dir.resolve("aboard"), hosts + "\n");
    return shell.run(
        NO_PROXIES + HOSTS.formatted("aboard") + first + "\nblindrelay --home t sync " + options);
  }

  private String exportProxy(String login) {
    return "export https_proxy=http://" + login + "@127.0.0.1:" + proxy.port();
  }

  @Test
  void theStatusShowsEachNodesVersion() {
    String status = shell.ok(HOSTS.formatted("ashore") + "blindrelay cluster status --dir c");

    assertThat(status.lines().filter(line -> line.contains(" " + Build.VERSION + " "))).hasSize(3);
  }

  @Test
  void aShipWhoseOnlyWayOutIsAProxySyncs() throws IOException {
    Shell.Result result = sync("", exportProxy(ShipProxy.LOGIN), "");

    assertThat(result.status()).as(result.err()).isZero();
    assertThat(proxy.asked).isNotEmpty().allMatch(target -> target.startsWith("shore.test:"));
  }

  @Test
  void theJvmsProxyIsUsedToo() throws IOException {
    String settings =
        "-Dhttps.proxyHost=127.0.0.1 -Dhttps.proxyUser=anna -Dhttps.proxyPassword=s3cret";
    Shell.Result result =
        sync(
            "",
            "BLINDRELAY_JAVA_OPTS+=' %s -Dhttps.proxyPort=%d'".formatted(settings, proxy.port()),
            "");

    assertThat(result.status()).as(result.err()).isZero();
  }

  @Test
  void aRefusedLoginIsExplainedAndNotShown() throws IOException {
    Shell.Result result = sync("", exportProxy("anna:guess"), "--timeout 2");

    assertThat(result.status()).isEqualTo(Exit.NOT_UP_TO_DATE);
    assertThat(result.out() + result.err()).contains("refused the login").doesNotContain("guess");
  }

  @Test
  void aTabletThatHasLeftItsProxyBehindGoesStraight() throws IOException {
    Shell.Result result = sync("127.0.0.1 shore.test", exportProxy("anna:guess"), "");

    assertThat(result.status()).as(result.err()).isZero();
  }

  @Test
  void aLinkThatDropsLargePacketsIsNamedAsTheCause() throws IOException {
    proxy.longestBurst = 1400;

    Shell.Result result = sync("", exportProxy(ShipProxy.LOGIN), "--timeout 5");

    assertThat(result.status()).isEqualTo(Exit.NOT_UP_TO_DATE);
    assertThat(result.out() + result.err()).contains("MTU").doesNotContain("org connect");
  }

  @Test
  void aNameWhoseFirstAddressIsSilentIsReachedAtItsSecond() throws IOException {
    List<ServerSocket> silent = new ArrayList<>();
    try {
      for (int node = 0; node < 3; node++) {
        silent.add(new ServerSocket(port + node, 50, InetAddress.getByName("127.0.0.2")));
      }
      Shell.Result result = sync("127.0.0.2 shore.test\n127.0.0.1 shore.test", "", "");

      assertThat(result.status()).as(result.err()).isZero();
    } finally {
      for (ServerSocket socket : silent) {
        socket.close();
      }
    }
  }
}
