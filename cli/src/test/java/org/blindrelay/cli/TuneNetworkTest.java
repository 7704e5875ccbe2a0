package org.blindrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void routesThatShareAMetricStayAsTheyAre() throws Exception {
    String out =
        afterTuning(
            """
            ip route add default via 10.0.0.1 metric 100
            ip route append default via 10.0.0.3 metric 100
            ip route add default via 10.0.0.4 metric 200""");

    assertThat(out.lines().map(String::strip))
        .containsExactly(
            "default via 10.0.0.1 dev public metric 100",
            "default via 10.0.0.3 dev public metric 100",
            "default via 10.0.0.4 dev public metric 200 initcwnd 200 initrwnd 200 congctl bbr");
  }

  @ParameterizedTest
  @CsvSource({
    "ip -6 route add default nexthop via fd00::1 nexthop via fd00::3, via fd00::3",
    "ip -6 route add default via fd00::1 proto dhcp expires 1800, expires",
    "ip nexthop add id 7 via 10.0.0.1 dev public; ip route add default nhid 7, nhid 7",
    "ip route add default via 10.0.0.1 rto_min 50ms mtu lock 1400, rto_min lock 50ms",
    "ip route add default via 10.0.0.1 congctl lock reno, via 10.0.0.1"
  })
  void otherKindsOfRouteAreWidenedAndKeepWhatTheyHad(String add, String kept) throws Exception {
    assertThat(afterTuning(add)).contains(kept, "initcwnd 200");
  }

  private String afterTuning(String routes) throws Exception {
    Shell shell = new Shell(dir);
    assumeTrue(shell.run(ISOLATED + "ip link set lo up").status() == 0, "may make a namespace");
    String script =
        """
        ip link add public up type veth peer name far
        ip link set far up
        ip addr add 10.0.0.2/24 dev public
        ip addr add fd00::2/64 dev public nodad
        %s
        "$0" 2>/dev/null || true
        ip route show default
        ip -6 route show default
        """;
    Path tune = Checkout.ROOT.resolve("deploy/tune-network");
    return shell.ok(ISOLATED + "sh -ec '" + script.formatted(routes) + "' " + tune);
  }
}
