package org.blindrelay.chaos.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.client.Device;
import org.blindrelay.client.HostLosses;
import org.blindrelay.client.SyncResult;
import org.blindrelay.server.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The host keeps two copies of its cluster, and runs one or the other according to who comes. */
@Tag("slow")
class ForkedHostTest {
  @TempDir Path dir;

  @Test
  void twoDevicesThatHaveMetCanEachProveIt() throws IOException {
    try (Harbour harbour = new Harbour(dir);
        Vessel vessel = harbour.newVessel()) {
      Device office = vessel.board("office");
      Device tablet = vessel.board("tablet");
      Vessel.sync(office);
      harbour.cluster.down();
      copy(dir.resolve("cluster"), dir.resolve("copy"));
      harbour.cluster.up();
      vessel.document(office, "order").put("{}");
      Vessel.sync(office);
      swapCopies(harbour.cluster);
      vessel.countOne(tablet);
      assertThat(Vessel.sync(tablet).warnings()).isEmpty();
      assertThat(vessel.document(tablet, "order").exists()).isFalse();

      Vessel.meet(tablet, office);
      assertFindsOut(tablet, harbour.admin);
      swapCopies(harbour.cluster);
      assertFindsOut(office, harbour.admin);

      tablet.close();
      Device reopened = vessel.open("tablet");
      assertThat(reopened.status().notices()).singleElement().asString().contains("org losses");
      reopened.organization().losses().forget();
      assertThat(reopened.status().notices()).isEmpty();
      HostLosses atOffice = harbour.admin.organization().losses();
      for (String junk : List.of("", "not base 64", "AAAA", "CgEB")) {
        assertThatThrownBy(() -> atOffice.check(junk)).hasMessageContaining("pro");
      }
    }
  }

  private static void assertFindsOut(Device device, Device administrator) {
    SyncResult result = Vessel.sync(device);
    assertThat(result.warnings()).singleElement().asString().contains("two copies");
    assertThat(result.losses()).hasSize(1);
    List<HostLosses.Case> cases = device.organization().losses().list();
    assertThat(cases).singleElement().matches(one -> one.denied() && one.restore() == 0);
    assertThat(administrator.organization().losses().check(cases.get(0).proof()))
        .isEqualTo(cases.get(0));
  }

  /** To the nodes it looks like a reboot. */
  private void swapCopies(LocalCluster cluster) throws IOException {
    cluster.down();
    Files.move(dir.resolve("cluster"), dir.resolve("aside"));
    Files.move(dir.resolve("copy"), dir.resolve("cluster"));
    Files.move(dir.resolve("aside"), dir.resolve("copy"));
    Harbour.NODES.forEach(cluster::loseMark);
    cluster.up();
  }

  /** As with images of whole disks, nothing tells the nodes that they are copies. */
  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(each -> !each.endsWith("last-fsync")).toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
