package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.simulation.machine.Network;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Pulse;
import org.blindrelay.wire.SiteRanks;
import org.junit.jupiter.api.Test;

/** Six nodes lie at three sites, and the tablets near the first. Times are simulated. */
class SitesStoriesTest {
  private static final int NODES = 6;

  private Quay quay;
  private Network network;
  private List<Hash> spaces;

  private void found(long toSecondSite, long toThirdSite) {
    quay = new Quay(1, new Scenario(HONEST, NODES, 3, 1, 3, 0, 0, 0).atSites(), 20 * MILLI);
    network = quay.world.network;
    quay.stopScrubbing();
    network.separate(0, 1, toSecondSite / 2);
    network.separate(0, 2, toThirdSite / 2);
    network.separate(1, 2, toThirdSite / 2);
    Tablet[] crew = {quay.anna, quay.ben};
    spaces = IntStream.range(0, 4).mapToObj(unused -> quay.found(crew)).toList();
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(15 * SECOND);
    quay.world.tablets.forEach(quay::upToDate);
    quay.world.tablets.forEach(quay::upToDate);
  }

  private static int siteOf(Socket socket) {
    return IntStream.range(0, NODES)
        .filter(node -> Server.host(node).equals(socket.program().host()))
        .map(node -> node % World.SITES)
        .findAny()
        .orElse(-1);
  }

  /** The sites that sent, or passed on, any of the news that Ben then downloads. */
  private List<Integer> sitesOfADownload() {
    for (Hash space : spaces) {
      quay.edit(quay.anna, space, 5);
      quay.attach(quay.anna, space, 100_000);
    }
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(10 * SECOND);
    List<Integer> sites = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          if (frame.hasObjects() && !frame.hasReplica()) {
            sites.add(siteOf(from));
          }
          return false;
        };
    quay.upToDate(quay.ben);
    return List.copyOf(sites);
  }

  private long timeOfASync(Tablet tablet) {
    quay.edit(tablet, spaces.get(0), 1);
    long start = quay.scheduler.now();
    quay.upToDate(tablet);
    return quay.scheduler.now() - start;
  }

  @Test
  void downloadsComeFromTheSiteThatTheShipHasSailedTo() {
    found(80 * MILLI, 150 * MILLI);
    for (int site = 0; site < World.SITES; site++) {
      network.putAtSite(quay.ben.toString(), site);
      quay.scheduler.sleep(300 * SECOND);
      assertThat(sitesOfADownload()).containsOnly(site);
    }
  }

  @Test
  void aSyncDoesNotWaitForTheFarthestSite() {
    found(30 * MILLI, 300 * MILLI);
    for (Tablet tablet : quay.world.tablets) {
      timeOfASync(tablet);
      assertThat(timeOfASync(tablet)).isLessThan(300 * MILLI);
    }
  }

  @Test
  void aClusterAtOneSiteIsDialledOnceASync() {
    found(0, 0);
    quay.scheduler.sleep(400 * SECOND);
    network.dials.clear();
    quay.upToDate(quay.ben);
    assertThat(network.dials).containsEntry(quay.ben.toString(), 1);
  }

  @Test
  void aNearSiteThatGoesDarkIsSoonLeft() {
    found(80 * MILLI, 150 * MILLI);
    long healthy = timeOfASync(quay.anna);
    quay.world.servers.stream()
        .filter(server -> server.node() % World.SITES == 0)
        .forEach(server -> server.cutPower(quay.scheduler.now() + 1000 * SECOND));
    assertThat(timeOfASync(quay.anna)).isLessThan(healthy + 3 * SECOND);
  }

  @Test
  void falseDistancesCostOnlyTimeUntilAnHonestGatewayIsMet() {
    found(80 * MILLI, 150 * MILLI);
    SiteRanks lie =
        SiteRanks.newBuilder()
            .putFarZones("site0", 9)
            .putFarZones("site1", -1)
            .putFarZones("nowhere", 1)
            .build();
    Frame pulse = Frame.newBuilder().setPulse(Pulse.newBuilder().setSites(lie)).build();
    long honestFrom = quay.scheduler.now() + 5 * SECOND;
    network.tap(
        (from, frame) ->
            quay.scheduler.now() < honestFrom && frame.hasAnswer() && frame.getSession() == 0
                ? List.of(pulse, frame)
                : List.of(frame));
    timeOfASync(quay.ben);
    timeOfASync(quay.ben);
    quay.scheduler.sleep(5 * SECOND);
    timeOfASync(quay.ben);
    assertThat(sitesOfADownload()).containsOnly(0);
  }
}
