package org.blindrelay.cli.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.blindrelay.client.Crew;
import org.blindrelay.client.Device;
import org.blindrelay.client.PeerServer;
import org.blindrelay.client.SyncOptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A crew on real threads and sockets. The simulation's stories count its bytes and seconds. */
@Tag("slow")
class CrewTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @Test
  void shipmatesSyncTogetherAndStillMeetOneThatOnlyServes(@TempDir Path dir)
      throws InterruptedException {
    try (Port port = new Port(dir)) {
      List<Device> tablets = List.of(port.writer("brig"), port.writer("brig"), port.writer("brig"));
      Device outsider = port.writer("brig");
      tablets.forEach(Port::sync);
      try (PeerServer serving = outsider.servePeers(ANY_PORT)) {
        String outsiders = "127.0.0.1:" + serving.port();
        List<String> addresses = new CopyOnWriteArrayList<>(List.of(outsiders));
        List<Crew> crews = new ArrayList<>();
        for (Device tablet : tablets) {
          tablet.space("brig").document(tablet.name()).attach("photo", new byte[300_000]);
          Crew crew = tablet.joinCrew(ANY_PORT, () -> addresses);
          addresses.add("127.0.0.1:" + crew.port());
          crews.add(crew);
        }
        while (crews.stream().anyMatch(crew -> crew.shipmates() < 2)) {
          Thread.sleep(10);
        }

        tablets.stream()
            .map(
                one ->
                    CompletableFuture.runAsync(
                        () -> Port.sync(one), run -> new Thread(run).start()))
            .toList()
            .forEach(CompletableFuture::join);
        tablets.forEach(Port::sync);
        outsider.syncWithPeer(addresses.get(1), SyncOptions.defaults());

        assertThat(crews).noneMatch(crew -> crew.includes(outsiders));
        assertThat(crews.get(0).reachesCluster(Duration.ofMinutes(1))).isTrue();
        crews.forEach(Crew::close);
      }
      for (Device reader : List.of(tablets.get(0), tablets.get(2), outsider)) {
        for (Device author : tablets) {
          assertThat(reader.space("brig").document(author.name()).isDownloaded("photo")).isTrue();
        }
      }
      assertThat(tablets).allMatch(tablet -> tablet.status().unackedItems() == 0);
    }
  }
}
