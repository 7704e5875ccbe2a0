package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.StatusKey;
import org.blindrelay.client.FleetDevice;
import org.blindrelay.client.FleetDevice.Heard;
import org.blindrelay.client.FleetDevice.Trait;
import org.blindrelay.client.FleetList;
import org.blindrelay.client.status.StatusReader;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Line;
import org.blindrelay.simulation.machine.TaskLoop;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.link.NodeStatuses;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Statuses;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two administrators, two writers, and a spare that never syncs. */
class FleetStatusStoriesTest {
  /** What a device had at the end of a sync. */
  private record Truth(Set<Hash> revocations, Set<Hash> erasures, boolean hasUnsent) {}

  private final Map<String, Truth> truths = new HashMap<>();
  private UnaryOperator<List<Frame>> host = frames -> frames;
  private Quay quay;
  private Tablet deputy;
  private Tablet spare;
  private Hash space;
  private int memos;

  private void found(long seed) {
    quay = new Quay(seed, new Scenario(Scenario.Host.FORGETFUL, 3, 1, 1, 5, 0, 0, 0), 10 * MILLI);
    quay.world.hasStatuses = true;
    quay.world.tablets.forEach(tablet -> tablet.crash(quay.scheduler.now()));
    quay.scheduler.sleep(SECOND);
    quay.world.network.tap((from, frame) -> host.apply(List.of(frame)));
    deputy = quay.world.tablets.get(3);
    spare = quay.world.tablets.get(4);
    space = quay.found(quay.anna, quay.ben);
    quay.world.tablets.subList(0, 4).forEach(this::sync);
  }

  @Test
  void theListTellsWhoHasSyncedAndWhoHasNotHeard() {
    found(1);
    assertThat(names(list().only(Set.of(Trait.UNKNOWN)))).containsExactly(spare.name);

    erase();
    revoke(spare);
    sync(quay.admin);
    Instant cut = now();
    sync(quay.anna);

    FleetList fleet = list();
    assertThat(fleet.gaps()).isEmpty();
    assertThat(names(fleet.only(Set.of(Trait.LACKS_ERASURE)))).containsExactly(quay.ben.name);
    assertThat(statusOf(quay.ben, fleet).erasuresLackedIn()).containsExactly("vessel0");
    assertThat(names(fleet.only(Set.of(Trait.LACKS_REVOCATION))))
        .containsExactly(quay.ben.name, deputy.name);
    assertThat(names(fleet.silentSince(cut))).containsExactly("admin", quay.ben.name, deputy.name);
    assertThat(names(fleet.before("0.6"))).isEmpty();
    assertThat(names(fleet.before("0.10"))).hasSize(4);
  }

  @Test
  void aReaderThatLacksAnErasureSaysThatItCannotJudge() {
    found(1);
    promote();
    erase();
    sync(quay.admin);

    assertThat(list(deputy).gaps()).singleElement().asString().contains("erasures");
    sync(deputy);
    assertThat(list(deputy).gaps()).isEmpty();
  }

  @Test
  void aSyncThatFailsTellsOfItsUnsentWork() {
    found(1);
    quay.edit(quay.anna, space, 3);
    host = frames -> frames.get(0).hasPut() ? List.of() : frames;
    sync(quay.anna);
    host = frames -> frames;

    FleetDevice.Status status = statusOf(quay.anna, list());
    assertThat(status.synced()).isFalse();
    assertThat(status.unsentChanges()).isEqualTo(3);
    sync(quay.anna);
    assertThat(names(list().only(Set.of(Trait.KNOWN, Trait.UNSENT_WORK)))).isEmpty();
  }

  @Test
  void aFullNodeStillTellsOfUnsentWorkAndAfterARestartSaysThatItHasForgotten() {
    found(1);
    quay.world.servers.forEach(node -> node.disk().fullUntil(quay.scheduler.now() + 3600 * SECOND));
    quay.edit(quay.anna, space, 3);
    sync(quay.anna);
    assertThat(list().gaps()).isEmpty();
    assertThat(statusOf(quay.anna, list()).unsentChanges()).isEqualTo(3);

    quay.world.servers.forEach(node -> node.disk().fullUntil(0));
    restartNodes();
    assertThat(statusOf(quay.anna, list()).unsentChanges()).isEqualTo(3);

    quay.world.servers.forEach(node -> node.disk().fullUntil(quay.scheduler.now() + 3600 * SECOND));
    sync(quay.ben);
    quay.world.servers.forEach(node -> node.kill(quay.scheduler.now() + SECOND));
    quay.world.servers.forEach(node -> node.disk().fullUntil(0));
    quay.scheduler.sleep(2 * SECOND);
    quay.awaitVoting();
    assertThat(list().gaps()).singleElement().asString().contains("has lost statuses");
    quay.world.tablets.subList(0, 4).forEach(this::sync);
    assertThat(list().gaps()).isEmpty();
  }

  @Test
  void aStatusOutlastsAPowerCutOfQuietNodes() {
    found(1);
    quay.scheduler.sleep(30 * SECOND);
    Instant before = now();
    sync(quay.anna);
    restartNodes();

    assertThat(statusOf(quay.anna, list()).asOf()).isAfterOrEqualTo(before);
  }

  private void restartNodes() {
    assertThat(ask(quay.admin).gaps()).isEmpty();
    quay.scheduler.sleep(2 * SECOND);
    quay.world.servers.forEach(node -> node.cutPower(quay.scheduler.now() + SECOND));
    quay.scheduler.sleep(2 * SECOND);
    quay.awaitVoting();
  }

  @Test
  void aTabletThatStaysOnlineTellsOfWorkThatItIsSlowToSend() {
    found(1);
    quay.throttle(
        quay.anna, new Line(quay.scheduler, 160, SECOND), new Line(quay.scheduler, 8000, SECOND));
    Uplink uplink = Uplink.subscribe(quay.anna.run(), new SyncObserver() {}, () -> {});
    sync(quay.anna);
    quay.attach(quay.anna, space, 3_000_000);
    uplink.syncPartly(false, sufficed -> {});
    quay.world.date = now();
    quay.scheduler.sleep(60 * SECOND);

    assertThat(core(quay.anna).<Boolean>with(parts -> parts.standing().hasUnsent())).isTrue();
    assertThat(names(list().only(Set.of(Trait.KNOWN, Trait.UNSENT_WORK))))
        .containsExactly(quay.anna.name);
  }

  @Test
  void aMemberWhoseStatusLacksTheSpaceMayLackItsErasuresUnlessItHasErasedIt() {
    found(1);
    sync(spare);
    quay.grant(space, spare);
    erase();
    sync(quay.admin);
    assertThat(statusOf(spare, list()).erasures()).isEqualTo(Heard.UNKNOWN);
    assertThat(statusOf(deputy, list()).erasures()).isEqualTo(Heard.ALL);

    sync(spare);
    core(quay.admin).remove(space, spare.name);
    List.of(quay.admin, spare).forEach(this::sync);
    core(spare).run(() -> core(spare).workspace().erasure().erase(space, false));
    sync(spare);
    assertThat(statusOf(spare, list()).erasures()).isEqualTo(Heard.ALL);

    quay.grant(space, spare);
    assertThat(statusOf(spare, list()).erasures()).isEqualTo(Heard.UNKNOWN);
  }

  @Test
  void aSyncGainsOneFrameAndWaitsForNoReply() {
    found(1);
    List<Frame> seen = new ArrayList<>();
    host =
        frames -> {
          seen.addAll(frames);
          return frames;
        };
    sync(quay.anna);

    assertThat(seen).noneMatch(frame -> !frame.getStatusKey().isEmpty());
    assertThat(seen)
        .filteredOn(frame -> !frame.getStatus().isEmpty())
        .singleElement()
        .matches(frame -> frame.getRequest() == 0 && frame.getSerializedSize() < 320);
  }

  @Test
  void aClockThatRanAheadMakesNoStatusLookRecent() {
    found(1);
    quay.world.date = now().plus(Duration.ofDays(400));
    quay.upToDate(quay.anna);
    quay.scheduler.sleep(5 * SECOND);
    assertThat(statusOf(quay.anna, list()).asOf()).isBefore(now());
  }

  @Test
  void theHostCanNeitherForgeNorFreshenAStatus() {
    found(1);
    List<Statuses.Entry> real = ask(quay.admin).entries();
    StatusReader reader = core(quay.admin).with(StatusReader::new);
    Statuses.Entry annas =
        real.stream()
            .filter(one -> one.getDevice().equals(Wire.bytes(quay.anna.id)))
            .toList()
            .get(0);

    List<Statuses.Entry> forged = new ArrayList<>();
    forged.add(annas.toBuilder().setDevice(Wire.bytes(spare.id)).build());
    for (int at = 0; at < annas.getStatus().size(); at++) {
      byte[] bytes = annas.getStatus().toByteArray();
      bytes[at] ^= 1;
      forged.add(annas.toBuilder().setStatus(Wire.bytes(bytes)).build());
      forged.add(annas.toBuilder().setStatus(annas.getStatus().substring(0, at)).build());
    }
    FleetList fleet = reader.read(forged, List.of());
    assertThat(names(fleet.only(Set.of(Trait.KNOWN)))).isEmpty();
    assertThat(fleet.gaps()).singleElement().asString().contains("(" + forged.size() + ")");

    Statuses.Entry fresh = annas.toBuilder().setUnixSeconds(Long.MAX_VALUE).build();
    assertThat(statusOf(quay.anna, reader.read(List.of(fresh), List.of())))
        .isEqualTo(statusOf(quay.anna, reader.read(List.of(annas), List.of())));
  }

  @Test
  void aDeviceTakesNoKeyThatNoAdministratorMade() {
    found(1);
    for (Tablet lender : List.of(quay.ben, quay.admin)) {
      byte[] key =
          StatusKey.sign(
                  core(quay.ben).revocations().list(),
                  Hash.ZERO,
                  core(quay.ben).identity().keys().encryptionKey(),
                  Credential.decode(core(lender).credential()),
                  core(quay.ben).signer())
              .encode();
      core(spare).run(() -> core(spare).ownStatus().offerKey(key));
      assertThat(core(spare).<Long>transact(() -> core(spare).ownStatus().keyTag())).isZero();
    }
  }

  @Test
  void aNodeServesOnlyAdministratorsAndKeepsNoLongStatus() {
    found(1);
    NodeStatuses refused = ask(quay.anna);
    assertThat(refused.entries()).isEmpty();
    assertThat(refused.gaps()).hasSize(3).allMatch(gap -> gap.contains("only administrators"));

    ByteString junk = ByteString.copyFrom(new byte[Wire.MAX_STATUS_BYTES + 1]);
    host =
        frames ->
            frames.get(0).getStatus().isEmpty()
                ? frames
                : List.of(frames.get(0).toBuilder().setStatus(junk).build());
    sync(spare);
    assertThat(ask(quay.admin).entries())
        .isNotEmpty()
        .noneMatch(entry -> entry.getDevice().equals(Wire.bytes(spare.id)));
  }

  @Test
  void aNewAdministratorReadsEarlierStatusesAndASilentNodeIsNamed() {
    found(1);
    revoke(spare);
    sync(quay.admin);
    promote();
    assertThat(names(list(deputy).only(Set.of(Trait.KNOWN)))).hasSize(4);

    quay.world.servers.get(1).kill(quay.scheduler.now() + 600 * SECOND);
    assertThat(list().gaps()).singleElement().asString().startsWith("Node 1 ");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsShownWasTrueAtItsTimeAndARevokedAdministratorReadsNothingLater(int seed) {
    found(seed);
    promote();
    Random dice = new Random(new Random(seed).nextLong());
    List<Tablet> writers = List.of(quay.anna, quay.ben);
    List<Tablet> honest = List.of(quay.admin, quay.anna, quay.ben);
    Runnable backup = quay.backUp();
    StatusReader thief = core(deputy).with(StatusReader::new);
    Set<Hash> theft = Set.of();
    for (int step = 0; step < 25; step++) {
      Tablet writer = writers.get(dice.nextInt(2));
      switch (dice.nextInt(12)) {
        case 0 -> quay.edit(writer, space, 1);
        case 1 -> {
          sync(quay.admin);
          erase();
        }
        case 2 -> {
          if (theft.isEmpty()) {
            sync(deputy);
            thief = core(deputy).with(StatusReader::new);
            revoke(deputy);
            theft = truthOf(quay.admin).revocations;
          }
        }
        case 3 -> quay.meet(writer, quay.admin);
        case 4 -> writer.backUp();
        case 5 -> {
          writer.restore(quay.scheduler.now());
          quay.scheduler.sleep(SECOND);
          sync(writer);
        }
        case 6 -> {
          quay.comeBackFrom(backup);
          backup = quay.backUp();
          sync(quay.admin);
        }
        case 7 -> {
          Server node = quay.world.servers.get(dice.nextInt(3));
          node.replaceDisk(dice.nextBoolean() ? node.oldDisk() : node.disk(), quay.scheduler.now());
          quay.awaitVoting();
        }
        case 8 -> {
          // As on a link whose uploads stall, or one whose other end has 0.5.0.
          host =
              dice.nextBoolean() ? FleetStatusStoriesTest::stalling : FleetStatusStoriesTest::old;
          sync(honest.get(dice.nextInt(3)));
          host = frames -> frames;
        }
        default -> sync(honest.get(dice.nextInt(3)));
      }
      List<Statuses.Entry> entries = ask(quay.admin).entries();
      checkTruth(core(quay.admin).with(StatusReader::new).read(entries, List.of()));
      for (FleetDevice seen : thief.read(entries, List.of()).devices()) {
        if (seen.status() != null && !theft.isEmpty()) {
          assertThat(truthAt(seen).revocations).doesNotContainAnyElementsOf(theft);
        }
      }
    }
    honest.forEach(this::sync);
    Instant lastRound = now();
    honest.forEach(this::sync);
    assertThat(names(list().silentSince(lastRound))).isSubsetOf(deputy.name, spare.name);
    for (Trait trait : List.of(Trait.UNSENT_WORK, Trait.LACKS_ERASURE, Trait.LACKS_REVOCATION)) {
      assertThat(names(list().only(Set.of(trait)))).isSubsetOf(deputy.name, spare.name);
    }
  }

  private static List<Frame> stalling(List<Frame> frames) {
    return frames.get(0).hasPut() ? List.of() : frames;
  }

  private static List<Frame> old(List<Frame> frames) {
    Frame plain = frames.get(0).toBuilder().clearStatus().clearStatusKey().build();
    return plain.getSerializedSize() == 0 ? List.of() : List.of(plain);
  }

  private void checkTruth(FleetList fleet) {
    Truth ours = truthOf(quay.admin);
    for (FleetDevice device : fleet.devices()) {
      FleetDevice.Status status = device.status();
      if (status != null && !status.asOf().equals(Instant.EPOCH)) {
        Truth truth = truthAt(device);
        assertThat(status.revocations() == Heard.ALL)
            .isEqualTo(truth.revocations.containsAll(ours.revocations));
        assertThat(status.erasures() == Heard.ALL)
            .isEqualTo(truth.erasures == null || truth.erasures.containsAll(ours.erasures));
        assertThat(status.unsentChanges() + status.unsentItems() > 0).isEqualTo(truth.hasUnsent);
      }
    }
  }

  private Truth truthAt(FleetDevice device) {
    Instant asOf = device.status().asOf();
    Truth truth =
        asOf.equals(Instant.EPOCH)
            ? new Truth(Set.of(), Set.of(), false)
            : truths.get(device.name() + asOf);
    assertThat(truth).as("a sync of %s at %s", device.name(), asOf).isNotNull();
    return truth;
  }

  private Truth truthOf(Tablet tablet) {
    return core(tablet)
        .with(
            parts ->
                new Truth(
                    Set.copyOf(StatusKey.revocationsIn(parts.revocations.list())),
                    parts.spaces.current(space) == null
                        ? null
                        : Set.copyOf(parts.verifiedStore.access(space).erasures().records()),
                    parts.standing().hasUnsent()));
  }

  private Instant now() {
    return Instant.ofEpochSecond(TaskLoop.unixSeconds(quay.scheduler));
  }

  private void sync(Tablet tablet) {
    quay.world.date = now();
    quay.sync(tablet);
    truths.put(tablet.name + quay.world.date, truthOf(tablet));
    quay.scheduler.sleep(2 * SECOND);
  }

  private void promote() {
    core(quay.admin).with(parts -> parts.administration().promote(deputy.name));
    List.of(quay.admin, deputy).forEach(this::sync);
  }

  private void revoke(Tablet tablet) {
    core(quay.admin).with(parts -> parts.revoker().revoke(tablet.name, Erase.NO));
  }

  private void erase() {
    String name = "memo" + memos++;
    Reader.open(quay.admin.run(), new Edits.Place(space, name)).put("{}");
    sync(quay.admin);
    assertThat(Erasures.erase(quay.admin.run(), space, List.of(name))).isTrue();
  }

  private NodeStatuses ask(Tablet reader) {
    List<NodeStatuses> asking = new ArrayList<>();
    Tablet.Run run = reader.run();
    TaskLoop loop = run.newSyncLoop(() -> {});
    loop.execute(
        () ->
            asking.add(
                new NodeStatuses(run.core, 5, loop, quay.world.network.dialer(run.program))));
    assertThat(quay.scheduler.await(60 * SECOND, () -> !asking.isEmpty() && asking.get(0).isDone()))
        .isTrue();
    return asking.get(0);
  }

  private FleetList list() {
    return list(quay.admin);
  }

  private FleetList list(Tablet reader) {
    return core(reader).with(StatusReader::new).read(ask(reader), List.of());
  }

  private static List<String> names(FleetList fleet) {
    return fleet.devices().stream().map(FleetDevice::name).toList();
  }

  private static FleetDevice.Status statusOf(Tablet tablet, FleetList fleet) {
    return fleet.devices().stream()
        .filter(one -> one.id().equals(tablet.id))
        .toList()
        .get(0)
        .status();
  }
}
