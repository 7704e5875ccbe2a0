package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.MulticastSocket;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.DeviceOptions;
import org.blindrelay.client.Unlock;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.discovery.Shipmates;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs in a network namespace with only loopback, so that no multicast reaches a real network. */
@Tag("slow")
class NearbyTest {
  private static final String ISOLATED = "unshare --net --map-root-user ";

  private static final Unlock LOCK =
      Unlock.passphrase("correct horse battery staple".toCharArray());

  @TempDir Path dir;
  private Shell shell;

  @BeforeEach
  void enrol() {
    shell = new Shell(dir);
    assumeTrue(shell.run(ISOLATED + "ip link set lo up").status() == 0, "no network namespaces");
    DeviceOptions options = DeviceOptions.defaults().withoutFsync();
    try (Device admin = Internals.createOrganization(dir.resolve("admin"), LOCK, "o", options);
        Device tablet = Device.request(dir.resolve("tablet"), LOCK, "tablet", options)) {
      tablet.join(admin.enroll(tablet.enrolmentRequest()));
      admin.createSpace("aurora").add("tablet", Role.WRITER);
      admin.space("aurora").document("survey").put("{}");
    }
  }

  @Test
  void twoAppsWithNoClusterSeeEachOthersEdits() throws IOException {
    Files.writeString(
        dir.resolve("ship"),
        """
        ip link set lo up multicast on
        query=
        trap 'kill $(jobs -p); wait' EXIT
        api() { curl -sf -H @$1/app/header "$(<$1/app/url)/v1/spaces/aurora/documents/survey$query" "${@:2}"; }
        for home in admin tablet; do
          blindrelay --home $home app --nearby 127.0.0.1 > $home.out &
          until grep -qs open.html $home.out; do kill -0 $!; sleep 0.1; done
        done
        until api tablet > /dev/null; do sleep 0.2; done
        query=?seen=latest api tablet -X PUT -d '{"keel": "straight"}' > /dev/null
        until api admin | grep straight; do sleep 0.2; done
        """);
    assertThat(shell.ok(ISOLATED + "bash -eu ship")).contains("\"status\":\"on_device\"");
  }

  /** A shipmate who comes into range has long since announced, and is found only by asking. */
  @Test
  void everySearchAsksTheNetwork() {
    assertThat(linesOf(TwoSearches.class)).containsExactly("asked", "asked");
  }

  private List<String> linesOf(Class<?> program) {
    String java = "\"$JAVA_HOME/bin/java\" -cp \"$1\" \"$2\"";
    String script = "ip link set lo up multicast on; " + java;
    String arguments =
        "'%s' '%s'".formatted(System.getProperty("java.class.path"), program.getName());

    return shell.ok(ISOLATED + "bash -ec '" + script + "' - " + arguments).lines().toList();
  }

  @Test
  void shipmatesAreFoundAgainWhenTheNetworkComesBack() {
    assertThat(linesOf(Outage.class)).containsExactly("[10.9.0.1:7000]", "[10.9.0.1:7001]");
  }

  /** Says whom it finds before an outage, and the announcement that only a mended pair can pass. */
  static final class Outage {
    public static void main(String[] args) throws IOException, InterruptedException {
      ip("link add wifi up type veth peer name router");
      ip("link set router up");
      ip("address add 10.9.0.1/24 dev wifi");
      Thread.sleep(1500); // Until the interface counts as running.
      InetAddress own = InetAddress.getByName("10.9.0.1");
      try (Device tablet = Device.open(Path.of("tablet"), LOCK, DeviceOptions.defaults());
          Device admin = Device.open(Path.of("admin"), LOCK, DeviceOptions.defaults());
          Shipmates seeker = Shipmates.on(own, tablet);
          Shipmates server = Shipmates.on(own, admin)) {
        server.announce(7000);
        System.out.println(seek(seeker, "10.9.0.1:7000"));
        ip("link set wifi down");
        server.announce(7001);
        for (int second = 0; second < 16; second++) {
          seeker.find(Duration.ofSeconds(1));
        }
        ip("link set wifi up");
        System.out.println(seek(seeker, "10.9.0.1:7001"));
      }
    }

    private static void ip(String arguments) throws IOException, InterruptedException {
      assertThat(new ProcessBuilder(("ip " + arguments).split(" ")).start().waitFor()).isZero();
    }

    private static List<String> seek(Shipmates seeker, String address) {
      for (int second = 0; second < 45; second++) {
        if (seeker.find(Duration.ofSeconds(1)).contains(address)) {
          return List.of(address);
        }
      }
      return List.of();
    }

    private Outage() {}
  }

  /** Searches twice, and says for each search whether a question went out. */
  static final class TwoSearches {
    public static void main(String[] args) throws IOException {
      InetAddress own = InetAddress.getLoopbackAddress();
      try (Device tablet = Device.open(Path.of("tablet"), LOCK, DeviceOptions.defaults());
          Shipmates nearby = Shipmates.on(own, tablet)) {
        for (int search = 0; search < 2; search++) {
          try (MulticastSocket ear = new MulticastSocket(5353)) {
            ear.joinGroup(
                new InetSocketAddress("224.0.0.251", 0), NetworkInterface.getByInetAddress(own));
            ear.setSoTimeout(20_000);
            nearby.find(Duration.ofSeconds(1));
            awaitQuestion(ear);
            System.out.println("asked");
          }
        }
      }
    }

    private static void awaitQuestion(MulticastSocket ear) throws IOException {
      DatagramPacket packet = new DatagramPacket(new byte[9000], 9000);
      do {
        ear.receive(packet);
      } while (!new String(packet.getData(), ISO_8859_1).contains("_blindrelay"));
    }

    private TwoSearches() {}
  }

  @Test
  void aTabletFindsItsShipmateAndSyncsWithIt() throws IOException {
    Files.writeString(
        dir.resolve("ship"),
        """
        ip link set lo up multicast on
        query=
        blindrelay --home admin peer serve --port 7000 --announce > serving &
        trap "kill $!; wait" EXIT
        until grep -q Listening serving; do kill -0 $!; sleep 0.1; done
        for attempt in 1 2 3; do blindrelay --home tablet sync --nearby 127.0.0.1 && break; done
        """);
    assertThat(shell.ok(ISOLATED + "bash -eu ship"))
        .contains("127.0.0.1:7000, not with the cluster", "received 1 change");
  }
}
