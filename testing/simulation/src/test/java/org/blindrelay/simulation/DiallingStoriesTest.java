package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Dialer;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Loop;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.machine.Socket;
import org.blindrelay.simulation.machine.Weather;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.background.LiveSync;
import org.blindrelay.sync.cluster.ClusterSync;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Hello;
import org.blindrelay.wire.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom a device dials, how soon, and what it says if that gets nowhere. Times are simulated. */
class DiallingStoriesTest {
  /** One of Anna's links, as it opened. */
  private record Opened(Socket socket, Hello hello, long at) {
    String host() {
      return socket.other().program().host();
    }
  }

  private final List<Opened> links = new ArrayList<>();
  private Predicate<Opened> sendsOn = link -> false;
  private Quay quay;
  private Hash space;

  private void setOut(int nodes) {
    quay = new Quay(HONEST, nodes, 3, 2 * MILLI);
    space = quay.found(quay.anna);
    quay.world.tablets.forEach(quay::upToDate);
    quay.loses = (from, frame) -> frame.hasHello() && sends(quay.anna, from) && greet(from, frame);
  }

  private boolean greet(Socket from, Frame frame) {
    Opened link = new Opened(from, frame.getHello(), quay.scheduler.now());
    links.add(link);
    boolean refused = sendsOn.test(link);
    if (refused) {
      from.other().transmit(Wire.refusal(Refusal.Reason.GO_ELSEWHERE, "it is busy").build());
    }
    return refused;
  }

  /** Nothing passes between Anna and those hosts, nor is anything refused. */
  private void silence(Predicate<String> hosts, long micros) {
    String anna = quay.anna.run().program.host();
    quay.world.network.add(
        new Weather(
            Weather.Effect.STALL,
            (from, to) ->
                (from.host().equals(anna) && hosts.test(to.host()))
                    || (to.host().equals(anna) && hosts.test(from.host())),
            frame -> true,
            1,
            quay.scheduler.now() + micros));
  }

  private Opened last() {
    return links.get(links.size() - 1);
  }

  /** With one link, since a metered one keeps no standby. */
  private void subscribe() {
    Quay.core(quay.anna).following().coverage().setMetered(true);
    Uplink.subscribe(quay.anna.run());
    quay.scheduler.sleep(SECOND);
  }

  @Test
  void aSyncWithWorkToSendNamesTheNodesThatItsGatewayCannotReach() {
    setOut(3);
    quay.edit(quay.anna, space, 1);
    quay.world.servers.subList(0, 2).forEach(Server::die);

    assertThat(quay.sync(quay.anna).problems())
        .anyMatch(
            each ->
                each.contains("node 0 is unreachable") && each.contains("node 1 is unreachable"));
  }

  @Test
  void aDeviceThatEveryNodeSendsOnGoesBackToTheFirstAndInsists() {
    setOut(3);
    sendsOn = link -> !link.hello.getInsist();

    quay.upToDate(quay.anna);

    assertThat(links)
        .map(link -> link.hello.getInsist())
        .containsExactly(false, false, false, true);
    assertThat(last().host()).isEqualTo(links.get(0).host());
  }

  @Test
  void aNodeThatSendsOnADeviceThatInsistsIsNotAskedAgainBeforeTheOthers() {
    setOut(3);
    sendsOn = link -> !link.hello.getInsist() || links.size() == 4;

    quay.upToDate(quay.anna);

    assertThat(links).hasSize(7);
    assertThat(links.subList(3, 6)).map(Opened::host).doesNotHaveDuplicates();
  }

  @Test
  void insistingInVainDoesNotKeepItFromTheOtherNodes() {
    setOut(4);
    sendsOn = link -> !link.host().equals(Server.host(3));

    quay.upToDate(quay.anna);
  }

  @Test
  void theOneNodeThatCanBeReachedIsDialledAsSoonAsItIsFound() {
    setOut(12);
    silence(host -> !host.equals(Server.host(11)), 60 * SECOND);
    long start = quay.scheduler.now();

    quay.upToDate(quay.anna);

    assertThat(last().at - start).isLessThan(13 * SECOND);
  }

  @Test
  void aLinkThatBreaksAgainAndAgainIsReplacedAtOnceAndKeepsItsPlaceInLine() {
    setOut(3);
    sendsOn = link -> links.size() == 1;
    subscribe();
    assertThat(last().hello.getResumes()).isFalse();

    for (int drop = 0; drop < 8; drop++) {
      quay.edit(quay.anna, space, 1);
      quay.upToDate(quay.anna);
      long start = quay.scheduler.now();
      last().socket.abort();
      quay.scheduler.sleep(SECOND);

      assertThat(last().at - start).isBetween(0L, 20 * MILLI);
      assertThat(last().hello.getResumes()).isTrue();
      assertThat(last().hello.getInsist()).isFalse();
    }
  }

  @Test
  void aSyncTellsEachGatewayItsWholeAgeAndAsksForNoMore() {
    setOut(3);
    quay.world.network.place(quay.anna.run().program.host(), 100 * MILLI);
    quay.edit(quay.anna, space, 1);
    var greeting = quay.loses;
    quay.loses =
        (from, frame) -> {
          if (frame.hasRead() && sends(quay.anna, from) && links.size() < 3) {
            from.abort();
          }
          return greeting.test(from, frame);
        };
    long start = quay.scheduler.now();

    quay.upToDate(quay.anna);

    assertThat(links)
        .hasSize(3)
        .allSatisfy(
            link -> {
              assertThat(link.hello.getResumes()).isFalse();
              assertThat(link.hello.getWaitedMs() * MILLI)
                  .isGreaterThan(200 * MILLI)
                  .isCloseTo(link.at - start, withinPercentage(10));
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStandbyLinkNeverDialsTheFirstLinksGateway(boolean isEditedOn) {
    setOut(3);
    quay.edit(quay.anna, space, isEditedOn ? 1 : 0);
    Uplink.subscribe(quay.anna.run());
    quay.scheduler.sleep(SECOND);
    for (int drop = 0; drop < 3; drop++) {
      last().socket.abort();
      quay.scheduler.sleep(isEditedOn ? SECOND : 31 * SECOND);
    }

    assertThat(links).hasSize(5).map(Opened::host).containsOnlyOnce(links.get(0).host());
  }

  private void setOutBySatellite() {
    setOut(3);
    quay.world.network.place(quay.anna.run().program.host(), 300 * MILLI);
    quay.attach(quay.anna, space, 100_000);
  }

  @Test
  void onASlowLinkTheDialThatLostTakesOverFromAGatewayThatDies() {
    setOutBySatellite();
    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(quay.anna.run(), SyncOptions.defaults(), results::add);
    quay.scheduler.await(10 * SECOND, () -> !links.isEmpty());
    quay.scheduler.sleep(700 * MILLI);
    long diedAt = quay.scheduler.now();
    last().socket.other().abort();

    quay.scheduler.await(20 * SECOND, () -> !results.isEmpty());

    assertThat(results).singleElement().matches(SyncResult::upToDate);
    assertThat(links).hasSize(2).map(Opened::host).doesNotHaveDuplicates();
    assertThat(last().at - diedAt).isLessThan(500 * MILLI);
  }

  @Test
  void aSyncThatHasEndedLeavesNoSpareLinkOpen() {
    setOutBySatellite();

    quay.upToDate(quay.anna);

    assertThat(quay.world.network.socketsOf(quay.anna.run().program)).isEmpty();
  }

  @Test
  void afterALongOutageItWaitsInLineLikeAnyOther() {
    setOut(3);
    subscribe();
    silence(host -> true, 60 * SECOND);
    last().socket.abort();
    links.clear();

    quay.scheduler.sleep(80 * SECOND);

    assertThat(last().hello.getResumes()).isFalse();
  }

  @Test
  void aShortOutageIsNoticedToBeOverWithinATenthOfItsLength() {
    setOut(3);
    for (long outage = SECOND; outage < 1500 * MILLI; outage += 170 * MILLI) {
      long over = quay.scheduler.now() + outage;
      for (Server server : quay.world.servers) {
        String host = Server.host(server.node());
        quay.world.network.alias(host, () -> quay.scheduler.now() < over ? "nowhere" : host);
      }
      quay.upToDate(quay.anna);

      assertThat(last().at - over).isBetween(0L, outage / 10);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeviceThatIsAlwaysDroppedDialsSeldomAndGetsThroughAfterwards(boolean opensFirst) {
    setOut(8);
    long over = quay.scheduler.now() + 240 * SECOND;
    List<Long> dropped = new ArrayList<>();
    Tablet.Run run = quay.anna.run();
    Loop loop = run.newSyncLoop(() -> {});
    ClusterSync.Environment usual = new Witness(run).environment(loop);
    Dialer swamped =
        (address, tlsPin, listener) -> {
          if (quay.scheduler.now() >= over) {
            return usual.dialer().dial(address, tlsPin, listener);
          }
          dropped.add(quay.scheduler.now());
          Link link = new InHandshake();
          if (opensFirst) {
            loop.after(100, () -> listener.opened(link, tlsPin == null ? Hash.ZERO : tlsPin));
          }
          loop.after(200, () -> listener.closed(link, "the other side closed the link"));
          return link;
        };
    var environment =
        new ClusterSync.Environment(loop, swamped, usual.lastReading(), usual.wallClock());
    loop.execute(() -> new LiveSync(run.core, environment, new SyncObserver() {}));

    quay.scheduler.sleep(260 * SECOND);

    assertThat(dropped).filteredOn(at -> at > over - 200 * SECOND).hasSizeBetween(12, 60);
    assertThat(links.get(0).at - over).isBetween(0L, 17 * SECOND);
  }

  /** A connection that has sent its part of the handshake. */
  private static final class InHandshake implements Link {
    @Override
    public void send(Frame frame) {}

    @Override
    public void finish() {}

    @Override
    public void abort() {}

    @Override
    public long bytesSent() {
      return 300;
    }

    @Override
    public long bytesReceived() {
      return 0;
    }
  }

  @Test
  void linksThatCarryOnlySmallFramesAreNamedAsTheCause() {
    setOut(3);
    quay.attach(quay.anna, space, 20_000);
    quay.loses = (from, frame) -> sends(quay.anna, from) && frame.getSerializedSize() > 1400;

    assertThat(quay.syncPatiently(quay.anna).problems())
        .anyMatch(problem -> problem.contains("MTU"))
        .noneMatch(problem -> problem.contains("org connect"));
  }

  @Test
  void aSilentNetworkIsNotBlamedOnItsPackets() {
    setOut(3);
    silence(host -> true, 60 * SECOND);

    assertThat(quay.sync(quay.anna).problems())
        .anyMatch(problem -> problem.startsWith("no node can be reached"))
        .noneMatch(problem -> problem.contains("MTU"));
  }
}
