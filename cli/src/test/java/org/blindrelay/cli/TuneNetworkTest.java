package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs deploy/tune-network in a network namespace of its own. */
@Tag("slow")
class TuneNetworkTest {
  private static final String ISOLATED = "unshare --net --map-root-user ";

  @TempDir Path dir;

  @Test
  void itWidensTheDefaultRouteAloneAndMayRunAgain() throws Exception {
    Shell shell = new Shell(dir);
    assumeTrue(shell.run(ISOLATED + "ip link set lo up").status() == 0, "may make a namespace");
    String script =
        """
        ip link set lo up
        ip route add 192.0.2.0/24 dev lo
        ip route add default dev lo metric 100 mtu 1400 initcwnd 4
        "$0"
        "$0"
        cat /proc/sys/net/ipv4/tcp_notsent_lowat
        ip route show
        """;
    Path tune = Checkout.ROOT.resolve("deploy/tune-network");

    String out = shell.ok(ISOLATED + "sh -ec '" + script + "' " + tune);

    assertThat(out.lines().map(String::strip))
        .containsExactly(
            "131072",
            "default dev lo scope link metric 100 mtu 1400 initcwnd 200 initrwnd 200 congctl bbr",
            "192.0.2.0/24 dev lo scope link");
  }
}
