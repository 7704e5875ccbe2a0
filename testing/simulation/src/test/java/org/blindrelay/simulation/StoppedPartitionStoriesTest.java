package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.Quay.sends;
import static org.blindrelay.simulation.Scenario.Host.HONEST;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.client.Document;
import org.blindrelay.client.DocumentStatus;
import org.blindrelay.client.SyncOptions;
import org.blindrelay.client.SyncResult;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Notice;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.sync.SyncProblem;
import org.blindrelay.sync.background.Background.State;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seven nodes hold four partitions. Times are simulated. */
class StoppedPartitionStoriesTest {
  private static final long OUTAGE = 200 * SECOND;

  private final Quay quay = new Quay(1, new Scenario(HONEST, 7, 4, 1, 3, 0, 0, 0), 20 * MILLI);
  private final Hash inbox = Notice.inboxOf(quay.anna.id);
  private final Hash directory = core(quay.admin).organization().directory();
  private final Hash board =
      foundWhere(
          one ->
              one != partition(inbox)
                  && one != partition(directory)
                  && one != partition(Notice.inboxOf(quay.ben.id)));
  private final Hash ship = foundWhere(one -> outlives(one, board) && outlives(one, inbox));
  private final List<Frame> sent = new ArrayList<>();
  private long backAt;

  StoppedPartitionStoriesTest() {
    for (Hash space : List.of(board, ship)) {
      quay.world.spaces.add(space);
      quay.grant(space, quay.anna);
      quay.grant(space, quay.ben);
    }
    quay.world.tablets.forEach(quay::upToDate);
    quay.loses = (from, frame) -> sends(quay.anna, from) && !sent.add(frame);
  }

  @Test
  void aSyncSavesAndFetchesTheRestAndNamesWhatIsMissing() {
    quay.edit(quay.ben, ship, 1);
    quay.upToDate(quay.ben);
    quay.edit(quay.anna, ship, 1);
    quay.edit(quay.anna, board, 1);
    stop(board);
    long start = quay.scheduler.now();

    SyncResult result = quay.syncPatiently(quay.anna);

    assertThat(quay.scheduler.now() - start).isLessThan(17 * SECOND);
    assertLeavesOnly(result, board);
    assertThat(items(quay.anna, ship)).isEqualTo(items(quay.ben, ship) + 1);
    assertThat(status(quay.anna, ship)).isEqualTo(DocumentStatus.SAVED);
    assertThat(status(quay.anna, board)).isEqualTo(DocumentStatus.ON_DEVICE);
    assertThat(links()).isLessThanOrEqualTo(3);
    assertThat(sent).filteredOn(frame -> frame.getRead().getLeaseMs() > 0).hasSizeLessThan(4);
  }

  @Test
  void aGatewayThatHasAskedOtherNodesSparesItsDevicesASecondOne() {
    stop(board);
    SyncOptions briefly = SyncOptions.defaults().withTimeout(Duration.ofSeconds(1));
    List<SyncResult> results = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      sent.clear();
      Uplink.sync(quay.anna.run(), briefly, results::add);
      quay.scheduler.sleep(1200 * MILLI);
    }

    assertLeavesOnly(results.get(7), board);
    assertThat(links()).isOne();
  }

  @Test
  void aGatewayThatAloneCannotReachAPairIsStillLeft() {
    List<String> pair = pairOf(board).stream().map(Server::toString).toList();
    List<String> cutOff = new ArrayList<>();
    quay.loses =
        (from, frame) -> {
          List<String> ends = List.of(from.program().host(), from.other().program().host());
          if (cutOff.isEmpty() && sends(quay.anna, from)) {
            cutOff.add(ends.get(1));
          }
          return ends.stream().anyMatch(cutOff::contains) && ends.stream().anyMatch(pair::contains);
        };
    for (int i = 0; i < 8; i++) {
      quay.upToDate(quay.anna);
    }
  }

  @Test
  void anIdleTabletHardlyAsksUntilAnEditWaitsForThePartition() {
    BackgroundRun anna = online(quay.anna);
    stop(board);
    anna.setOnline(true);
    assertThat(quay.scheduler.await(10 * SECOND, () -> anna.status().restIsSynced())).isTrue();
    quay.scheduler.sleep(SECOND);
    sent.clear();
    quay.scheduler.sleep(5 * SECOND);
    assertThat(probes()).isZero();

    quay.anna.run().act(run -> Writer.editOnce(run, new Edits.Place(board, "report")));
    quay.scheduler.sleep(2500 * MILLI);
    assertThat(probes()).isPositive();
  }

  private long probes() {
    return sent.stream()
        .map(Frame::getRead)
        .filter(read -> read.getAsksCount() > 0 && read.getNonce().isEmpty() && !read.getWatch())
        .count();
  }

  @Test
  void aCallerWithTimeLeftIsUpToDateSoonAfterThePartitionIsBack() {
    quay.edit(quay.anna, board, 1);
    stop(board);
    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(
        quay.anna.run(), SyncOptions.defaults().withTimeout(Duration.ofMinutes(5)), results::add);
    awaitReturn();

    quay.scheduler.await(11 * SECOND, () -> !results.isEmpty());
    assertThat(results).singleElement().matches(SyncResult::upToDate);
  }

  @ParameterizedTest
  @ValueSource(strings = {"board", "inbox", "full disks"})
  void inTheBackgroundEditsTravelAndRetriesKeepTheLink(String what) {
    BackgroundRun anna = online(quay.anna);
    Hash stopped = what.equals("inbox") ? inbox : board;
    if (what.equals("full disks")) {
      backAt = quay.scheduler.now() + OUTAGE;
      pairOf(board).forEach(server -> server.disk().fullUntil(backAt));
      quay.edit(quay.anna, board, 1);
    } else {
      stop(stopped);
    }
    for (int i = 0; i < 20; i++) {
      assertSavesAnEdit();
    }
    assertThat(SyncProblem.spaces(anna.status().problems())).contains(stopped).doesNotContain(ship);
    assertThat(anna.status().restIsSynced()).isTrue();

    quay.edit(quay.ben, ship, 1);
    quay.sync(quay.ben, SyncOptions.defaults());
    assertThat(items(quay.anna, ship)).isEqualTo(items(quay.ben, ship));
    sent.clear();
    quay.scheduler.sleep(60 * SECOND);
    assertThat(links()).isZero();
    assertThat(sent).hasSizeLessThan(what.equals("full disks") ? 150 : 40);

    awaitReturn();
    quay.scheduler.await(35 * SECOND, anna::isAtRest);
    assertThat(anna.isAtRest()).isTrue();
    assertThat(anna.status().problems()).isEmpty();
  }

  /** The cluster may have been restored, and no quorum can say whether it still has the photo. */
  @Test
  void noPhotoOfAStoppedSpaceIsEvictedForTheOthers() {
    Document notice = Reader.open(quay.anna.run(), new Edits.Place(board, "notice"));
    notice.attach("photo", new byte[300_000]);
    core(quay.anna).run(() -> core(quay.anna).outbox().cache().setBudget(400_000L));
    online(quay.anna);
    stop(board);
    for (int i = 0; i < 20; i++) {
      assertSavesAnEdit();
    }

    for (int i = 0; i < 3; i++) {
      quay.attach(quay.ben, ship, 70_000);
      quay.sync(quay.ben, SyncOptions.defaults());
      quay.scheduler.sleep(6 * SECOND);
    }

    assertThat(core(quay.anna).outbox().cache().heldBytes()).isGreaterThan(370_000);
    assertThat(notice.isDownloaded("photo")).isTrue();
  }

  @Test
  void editsAreSavedWhileACallerWaitsForThePartition() {
    online(quay.anna);
    stop(board);
    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(
        quay.anna.run(), SyncOptions.defaults().withTimeout(Duration.ofMinutes(1)), results::add);
    for (int i = 0; i < 20; i++) {
      assertSavesAnEdit();
    }
    quay.scheduler.await(30 * SECOND, () -> !results.isEmpty());
    assertLeavesOnly(results.get(0), board);
  }

  @Test
  void theRestIsNotSyncedIfSavedWorkFallsInDoubtDuringTheWait() {
    online(quay.anna);
    assertSavesAnEdit();
    List<Item> saved = Quay.inOrder(quay.anna, ship);
    Hash last = saved.get(saved.size() - 1).id();
    ByteString body = quay.world.ledger.get(last).body();
    stop(board);
    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(
        quay.anna.run(), SyncOptions.defaults().withTimeout(Duration.ofSeconds(30)), results::add);
    quay.scheduler.sleep(10 * SECOND);

    quay.world.durability.rotted(body);
    quay.world.replicasOf(ship).forEach(server -> server.disk().rot(body, Disk.Rot.FAILS_CHECKSUM));
    quay.scheduler.sleep(10 * SECOND);
    BooleanSupplier isDoubted = () -> core(quay.anna).outbox().contains(ship, last);
    quay.loses = (from, frame) -> sends(quay.anna, from) && isDoubted.getAsBoolean();
    quay.anna.run().act(run -> Writer.editOnce(run, new Edits.Place(ship, "report")));
    quay.scheduler.await(30 * SECOND, () -> !results.isEmpty());

    assertThat(isDoubted.getAsBoolean()).isTrue();
    assertThat(results).singleElement().matches(result -> !result.restIsSynced());
  }

  // keelson-1
  @Test
  void theRestIsSyncedAsOfItsLastReadAndNotOfTheWaitsEnd() {
    stop(board);
    List<SyncResult> results = new ArrayList<>();
    Uplink.sync(
        quay.anna.run(), SyncOptions.defaults().withTimeout(Duration.ofMinutes(2)), results::add);
    quay.scheduler.sleep(115 * SECOND);
    int acksBefore = quay.world.ledger.acked().size();
    quay.edit(quay.ben, ship, 1);
    quay.sync(quay.ben, SyncOptions.defaults());
    quay.scheduler.await(30 * SECOND, () -> !results.isEmpty());

    assertLeavesOnly(results.get(0), board);
    assertThat(items(quay.anna, ship)).isLessThan(items(quay.ben, ship));
    // The witness's clock counts acks.
    assertThat(results.get(0).restSyncedAsOf()).isEqualTo(quay.world.date.plusNanos(acksBefore));
  }

  @Test
  void aSpaceThatRefusesUploadsHoldsUpNoOtherAndIsTriedAgain() {
    BackgroundRun anna = online(quay.anna);
    long endsAt = quay.scheduler.now() + 100 * SECOND;
    List<Long> puts = new ArrayList<>();
    quay.world.network.tap(
        (from, frame) -> {
          if (sends(quay.anna, from)
              && frame.hasPut()
              && Hash.fromBytes(frame.getPut().getSpace().toByteArray()).equals(board)
              && quay.scheduler.now() < endsAt) {
            puts.add(quay.scheduler.now());
            Refusal.Builder refusal = Refusal.newBuilder().setReason(Refusal.Reason.OVER_QUOTA);
            for (Server replica : quay.world.replicasOf(board)) {
              from.other()
                  .send(
                      Frame.newBuilder()
                          .setRequest(frame.getRequest())
                          .setNode(replica.node())
                          .setRefusal(refusal)
                          .build());
            }
            return List.of();
          }
          return List.of(frame);
        });
    quay.edit(quay.anna, board, 1);
    for (int i = 0; i < 45; i++) {
      assertSavesAnEdit();
    }
    assertThat(anna.status().problems())
        .singleElement()
        .matches(one -> one.kind() == SyncProblem.Kind.REFUSED && board.equals(one.spaceId()));
    assertThat(anna.status().restIsSynced()).isTrue();
    // The shortest waits between tries are 4, 8, 16, 32 and 64 s.
    long tries =
        IntStream.range(0, puts.size())
            .filter(i -> i == 0 || puts.get(i) - puts.get(i - 1) > SECOND)
            .count();
    assertThat(tries).isLessThanOrEqualTo(5);
    assertThat(puts).hasSizeLessThanOrEqualTo(6 * (int) tries);

    quay.scheduler.await(200 * SECOND, anna::isAtRest);
    assertThat(status(quay.anna, board)).isEqualTo(DocumentStatus.SAVED);
  }

  @Test
  void aGrantWaitsForItsNoticeAndNoOtherSpaceDoes() {
    Hash other = foundWhere(one -> outlives(one, inbox));
    quay.upToDate(quay.admin);
    stop(inbox);
    quay.grant(other, quay.anna);
    new CrewChanges(quay.world).remove(quay.admin.run(), ship, quay.ben);
    long records = items(quay.admin, other);

    SyncResult result = quay.sync(quay.admin);

    assertThat(result.restIsSynced()).isTrue();
    assertThat(SyncProblem.spaces(result.causes())).contains(inbox, other).doesNotContain(ship);
    assertThat(quay.world.ledger.acked())
        .filteredOn(one -> one.item().space().equals(other))
        .hasSizeLessThan((int) records);
    quay.sync(quay.ben);
    assertThat(Quay.isMember(quay.ben, ship)).isFalse();
    awaitReturn();
    quay.upToDate(quay.admin);
    quay.upToDate(quay.anna);
    assertThat(Quay.isMember(quay.anna, other)).isTrue();
  }

  /** It takes a quorum of every partition. */
  @Test
  void aRevocationIsNotCalledSavedThoughEditsStillAre() {
    BackgroundRun admin = online(quay.admin);
    stop(board);
    core(quay.admin).with(parts -> parts.revoker().revoke(quay.ben.name, Erase.NO));
    for (int i = 0; i < 8; i++) {
      long before = admin.changesSent();
      quay.admin.run().act(run -> Writer.editOnce(run, new Edits.Place(ship, "report")));
      quay.scheduler.sleep(20 * SECOND);
      assertThat(admin.changesSent()).isGreaterThan(before);
      assertThat(admin.status().state()).isIn(State.SYNCING, State.WAITING);
      assertThat(core(quay.admin).revocations().unacked()).isNotEmpty();
    }
    awaitReturn();
    assertThat(quay.scheduler.await(60 * SECOND, admin::isAtRest)).isTrue();
  }

  private void assertSavesAnEdit() {
    quay.anna.run().act(run -> Writer.editOnce(run, new Edits.Place(ship, "report")));
    quay.scheduler.sleep(2 * SECOND);
    assertThat(status(quay.anna, ship)).isEqualTo(DocumentStatus.SAVED);
  }

  private static void assertLeavesOnly(SyncResult result, Hash space) {
    assertThat(result.upToDate()).isFalse();
    assertThat(result.currentAsOf()).isNull();
    assertThat(result.restIsSynced()).isTrue();
    assertThat(SyncProblem.spaces(result.causes())).containsExactly(space);
  }

  private BackgroundRun online(Tablet tablet) {
    BackgroundRun run =
        BackgroundRun.start(tablet.run(), Duration.ofSeconds(1), Duration.ofMinutes(5));
    assertThat(quay.scheduler.await(5 * SECOND, run::isAtRest)).isTrue();
    return run;
  }

  private Hash foundWhere(IntPredicate partitions) {
    while (true) {
      Hash space = core(quay.admin).createSpace("space" + quay.scheduler.random.nextInt(1 << 30));
      if (partitions.test(partition(space))) {
        return space;
      }
    }
  }

  private boolean outlives(int partition, Hash stopped) {
    List<Integer> members = quay.world.map.partitions().get(partition).members();
    return !pairOf(stopped).stream().allMatch(server -> members.contains(server.node()));
  }

  private int partition(Hash space) {
    return quay.world.map.partitionNumber(space);
  }

  private List<Server> pairOf(Hash space) {
    return quay.world.replicasOf(space).subList(0, 2);
  }

  private void stop(Hash space) {
    backAt = quay.scheduler.now() + OUTAGE;
    pairOf(space).forEach(server -> server.kill(backAt));
  }

  private void awaitReturn() {
    quay.scheduler.sleep(backAt - quay.scheduler.now() + MILLI);
    quay.awaitVoting();
  }

  private long links() {
    return sent.stream().filter(Frame::hasHello).count();
  }

  private DocumentStatus status(Tablet tablet, Hash space) {
    return Reader.open(tablet.run(), new Edits.Place(space, "report")).status();
  }

  private static long items(Tablet tablet, Hash space) {
    return core(tablet).verifiedStore().store().space(space).end().position();
  }
}
