package org.blindrelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.replica.AuditReport;
import org.blindrelay.simulation.check.Edits;
import org.blindrelay.simulation.check.Ledger;
import org.blindrelay.simulation.machine.Disk;
import org.blindrelay.simulation.machine.ObjectStore;
import org.blindrelay.simulation.machine.Program;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an audit finds, and whom it leaves alone. Times are simulated. */
@Tag("slow")
class AuditStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 3, 10 * MILLI);
  private final World world = quay.world;
  private final Hash space = quay.found(quay.anna, quay.ben);
  private final MirrorHost mirror = new MirrorHost(world);

  AuditStoriesTest() {
    quay.stopScrubbing();
    world.tablets.forEach(quay::upToDate);
  }

  @ParameterizedTest
  @EnumSource(Disk.Rot.class)
  void itNamesTheNodeAndTheChunkThatRotted(Disk.Rot how) {
    ByteString chunk = photograph().get(0);
    assertThat(mirror.audit().nodes()).allMatch(one -> one.certainty() == 1 && one.chunks() > 3);

    world.servers.get(1).disk().rot(chunk, how);

    AuditReport report = mirror.audit();
    assertThat(report.losses()).isOne();
    assertThat(report.nodes().get(1).losses().get(0).chunk())
        .isEqualTo(Part.idOf(chunk.toByteArray()).toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itFindsAPartThatAllNodesLostBeforeTheMirrorHadIt(boolean isIndex) {
    quay.loses = (from, frame) -> MirrorHost.sends(from);
    List<ByteString> chunks = upload(1_200_000);
    ByteString lost =
        world.ledger.entries().stream()
            .flatMap(entry -> entry.parts().stream())
            .filter(part -> isIndex ? isIndexOf(part, chunks.get(0)) : chunks.contains(part))
            .findFirst()
            .orElseThrow();
    loseEverywhere(lost);

    assertThat(mirror.audit().nodes())
        .hasSize(3)
        .allSatisfy(
            node ->
                assertThat(node.losses())
                    .map(AuditReport.Loss::chunk)
                    .containsExactly(Part.idOf(lost.toByteArray()).toString()));
  }

  @Test
  void itClearsNoNodeThatListsAnItemWhichTheMirrorCannotGet() {
    awaitCurrent();
    quay.loses = (from, frame) -> MirrorHost.sends(from);
    quay.edit(quay.anna, space, 1);
    quay.upToDate(quay.anna);
    loseEverywhere(world.ledger.acked().get(world.ledger.acked().size() - 1).body());

    assertThat(mirror.audit().nodes()).map(AuditReport.Node::certainty).containsOnly(0.0);
  }

  private static boolean isIndexOf(ByteString part, ByteString chunk) {
    return Part.decode(part.toByteArray()).children().contains(Part.idOf(chunk.toByteArray()));
  }

  /** Then the mirror gets through again, and copies what it can. */
  private void loseEverywhere(ByteString body) {
    quay.scheduler.sleep(5 * SECOND);
    world.servers.forEach(one -> one.disk().rot(body, Disk.Rot.FLIPS_A_BIT));
    world.servers.forEach(Server::restartNow);
    quay.awaitVoting();
    quay.loses = (from, frame) -> false;
    quay.scheduler.sleep(90 * SECOND);
  }

  @Test
  void itHashesWhatIsSent() {
    photograph();
    Program liar = world.servers.get(2).program();
    world.network.tap(
        (from, frame) -> {
          Objects.Body.Builder zeros =
              Objects.Body.newBuilder().setEncoded(Wire.bytes(new byte[99]));
          boolean lies =
              from.program().equals(liar) && MirrorHost.sends(from.other()) && frame.hasObjects();
          return List.of(
              lies
                  ? frame.toBuilder().setObjects(Objects.newBuilder().addBodies(zeros)).build()
                  : frame);
        });

    AuditReport report = mirror.audit();

    AuditReport.Node node = report.nodes().get(2);
    assertThat(node.losses())
        .hasSize(node.items() + node.chunks())
        .hasSize(report.losses())
        .allMatch(loss -> loss.fault() == AuditReport.Fault.WRONG);
  }

  @Test
  void itFindsWhatAllReplicasHaveRolledBack() {
    Runnable backup = quay.backUp();
    photograph();
    backup.run();

    assertThat(mirror.audit().nodes())
        .allSatisfy(
            node ->
                assertThat(node.losses())
                    .hasSizeGreaterThan(4)
                    .allMatch(loss -> loss.fault() == AuditReport.Fault.MISSING));
  }

  @Test
  void anErasureThatTheMirrorHasYetToHearOfIsNoLoss() {
    photograph();
    quay.upToDate(quay.admin);
    quay.loses = (from, frame) -> MirrorHost.sends(from) && frame.hasFollow();
    Erasures.erase(quay.admin.run(), space, List.of(quay.anna.name));
    quay.upToDate(quay.admin);
    quay.scheduler.sleep(2 * SECOND);
    quay.scheduler.after(3 * SECOND, () -> quay.loses = (from, frame) -> false);

    AuditReport report = mirror.audit();

    assertThat(report.losses()).isZero();
    assertThat(report.unanswered()).isZero();
  }

  @Test
  void aSilentNodeIsNeitherClearedNorAccused() {
    photograph();
    Program silent = world.servers.get(0).program();
    quay.loses = (from, frame) -> from.program().equals(silent) && frame.hasObjects();

    AuditReport report = mirror.audit();

    assertThat(report.losses()).isZero();
    assertThat(report.nodes()).map(AuditReport.Node::certainty).containsExactly(0.0, 1.0, 1.0);
  }

  @Test
  void aReplicaThatIsStillCopyingIsNeitherClearedNorAccused() {
    Program slow = world.servers.get(2).program();
    quay.loses =
        (from, frame) -> from.other().program().equals(slow) && frame.getSerializedSize() > 30_000;
    photograph();

    AuditReport report = mirror.audit();

    assertThat(report.losses()).isZero();
    assertThat(report.nodes()).map(AuditReport.Node::certainty).containsExactly(1.0, 1.0, 0.0);
  }

  @Test
  void coldChunksAreCopiedAndThenReadFromTheBuckets() {
    Buckets buckets = new Buckets(world, 80 * MILLI, 1000, TimeUnit.DAYS.toMillis(90));
    world.use(buckets);
    world.servers.forEach(Server::restartNow);
    quay.awaitVoting();
    quay.loses = (from, frame) -> MirrorHost.sends(from);
    List<ByteString> chunks = upload(300_000);
    assertThat(
            quay.scheduler.await(
                600 * SECOND,
                () ->
                    world.servers.stream()
                        .noneMatch(one -> one.disk().bodies().contains(chunks.get(0)))))
        .isTrue();
    quay.loses = (from, frame) -> false;
    awaitCurrent();
    assertThat(mirror.disk.bodies()).containsAll(chunks);
    assertThat(mirror.audit().nodes())
        .allMatch(one -> one.certainty() == 1 && one.losses().isEmpty());

    quay.scheduler.sleep(600 * SECOND);
    long back = quay.scheduler.now() + 60 * SECOND;
    List.of(buckets.first, buckets.second).forEach(one -> one.fail(ObjectStore.Fault.DOWN, back));
    AuditReport inOutage = mirror.audit();
    assertThat(inOutage.losses()).isZero();
    assertThat(inOutage.nodes()).allMatch(one -> one.unanswered() >= chunks.size());

    List.of(buckets.first, buckets.second).forEach(one -> one.packs().forEach(one::lose));
    quay.scheduler.sleep(600 * SECOND); // Until no node has the pack in memory.

    assertThat(mirror.audit().nodes()).allMatch(one -> one.losses().size() >= chunks.size());
  }

  /** One item in a hundred is gone from one node, of many more than an audit asks for. */
  @Test
  void aLossOfOnePercentShowsInNearlyEveryAudit() {
    for (int i = 0; i < 1000; i++) {
      Reader.open(quay.anna.run(), new Edits.Place(space, "note" + i)).put("{}");
      Quay.core(quay.anna).seal();
    }
    quay.syncPatiently(quay.anna);
    awaitCurrent();
    Set<ByteString> lost = new HashSet<>();
    List<Ledger.Entry> all = world.ledger.entries();
    for (int i = 0; i < all.size(); i += 100) {
      lost.add(all.get(i).body());
    }
    Program node = world.servers.get(0).program();
    Frame.Builder unreadable =
        Frame.newBuilder()
            .setObjects(Objects.newBuilder().addBodies(Objects.Body.newBuilder().setDamaged(true)));
    world.network.tap(
        (from, frame) ->
            List.of(
                from.program().equals(node)
                        && frame.getObjects().getBodiesList().stream()
                            .anyMatch(one -> lost.contains(one.getEncoded()))
                    ? frame.toBuilder().setObjects(unreadable.getObjects()).build()
                    : frame));

    List<AuditReport> reports = Stream.generate(mirror::audit).limit(10).toList();

    assertThat(reports).filteredOn(one -> one.losses() > 0).hasSizeGreaterThanOrEqualTo(9);
    assertThat(reports.stream().map(one -> one.nodes().get(0).losses()).distinct())
        .hasSizeGreaterThan(1);
    assertThat(reports.get(0).nodes().get(1).certainty()).isBetween(0.99, 0.991);
  }

  private List<ByteString> upload(int bytes) {
    quay.attach(quay.anna, space, bytes);
    quay.upToDate(quay.anna);
    return world.ledger.entries().stream()
        .flatMap(entry -> entry.parts().stream())
        .filter(part -> part.size() > 30_000)
        .toList();
  }

  /** Returns its chunks, once the mirror has them. */
  private List<ByteString> photograph() {
    List<ByteString> chunks = upload(300_000);
    quay.scheduler.sleep(5 * SECOND);
    awaitCurrent();
    return chunks;
  }

  private void awaitCurrent() {
    assertThat(quay.scheduler.await(90 * SECOND, mirror.isCurrentFromNow())).isTrue();
  }
}
