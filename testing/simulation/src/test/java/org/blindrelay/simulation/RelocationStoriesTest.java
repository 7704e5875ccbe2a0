package org.blindrelay.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.simulation.Quay.core;
import static org.blindrelay.simulation.machine.Scheduler.MILLI;
import static org.blindrelay.simulation.machine.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.blindrelay.access.Action;
import org.blindrelay.access.Credential;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.SyncResult;
import org.blindrelay.client.auth.keys.Wrapping;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.client.runtime.Workspace;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.MapCodec;
import org.blindrelay.reconcile.RevocationRows;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.StoreException;
import org.blindrelay.sync.SyncObserver;
import org.blindrelay.sync.attachments.AttachmentIndex;
import org.blindrelay.sync.files.FileReceipts;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.wire.Frame;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The organization leaves for an empty cluster, and the former one goes on serving. */
@Tag("slow")
class RelocationStoriesTest {
  private final Quay quay = new Quay(Scenario.Host.FORGETFUL, 4, 10 * MILLI);
  private final Tablet admin = quay.admin;
  private final Tablet atSea = quay.anna;
  private final Tablet ashore = quay.ben;
  private final Tablet chief = quay.world.tablets.get(3);
  private final Hash space = quay.found(atSea, ashore, chief);
  private final Relocation relocation = new Relocation(quay.world);
  private final ClusterMap former = quay.world.map;

  enum Way {
    SHIPMATE,
    FILE,
    FORMER_HOST,
    SEED
  }

  @ParameterizedTest
  @EnumSource
  void workThatOnlyTheFormerHostSavedFollowsTheNotice(Way way) {
    if (way == Way.SEED) {
      relocation.nameSeed();
    }
    syncAll();
    quay.edit(atSea, space, 1);
    quay.attach(atSea, space, 100_000);
    quay.upToDate(atSea);
    assertThat(unsaved(atSea)).isZero();
    move();

    switch (way) {
      case SHIPMATE -> quay.meet(atSea, admin);
      case FILE -> Quay.giveFile(admin, atSea, space);
      case FORMER_HOST -> relocation.tellFormerCluster();
      case SEED -> quay.scheduler.sleep(3600 * SECOND);
    }
    if (way == Way.SHIPMATE || way == Way.FILE) {
      assertThat(unsaved(atSea)).isEqualTo(Quay.inOrder(atSea, space).size());
    }
    quay.scheduler.sleep(SECOND);
    SyncResult result = quay.upToDate(atSea);

    assertThat(hasMoved(atSea)).isTrue();
    assertThat(result.warnings()).isEmpty();
    assertThat(result.losses()).isEmpty();
    assertThat(unsaved(atSea)).isZero();
    assertNewClusterHasAllOf(atSea);
  }

  @Test
  void aTabletThatHasNotHeardIsStillUpToDateAtTheFormerHost() {
    syncAll();
    move();
    quay.edit(atSea, space, 1);

    quay.upToDate(atSea);

    assertThat(hasMoved(atSea)).isFalse();
  }

  @Test
  void aFormerHostThatHasTheNoticeSavesNothingAndTakesNoOrders() {
    syncAll();
    core(admin).run(() -> core(admin).workspace().administration().promote(chief.name));
    List.of(admin, chief).forEach(quay::upToDate);
    Uplink.subscribe(ashore.run(), new SyncObserver() {}, () -> {});
    move();
    close();
    core(admin).with(parts -> parts.revoker().revoke(chief.name, Erase.NO));
    quay.upToDate(admin);
    core(chief).with(parts -> parts.revoker().revoke(atSea.name, Erase.UNLESS_UNSENT));
    quay.edit(atSea, space, 1);

    assertThat(quay.sync(chief).upToDate()).isFalse();
    quay.upToDate(atSea);

    assertThat(List.of(atSea, ashore, chief)).allMatch(this::hasMoved);
    assertThat(core(atSea).revocations().list().isRevoked(atSea.id)).isFalse();
    assertNewClusterHasAllOf(atSea);
  }

  @Test
  void aTabletThatWasRevokedAtTheFormerHostHearsOfTheMoveThere() {
    syncAll();
    core(admin).with(parts -> parts.revoker().revoke(atSea.name, Erase.NO));
    quay.upToDate(admin);
    move();
    close();

    quay.sync(atSea);

    assertThat(hasMoved(atSea)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aTabletThatReadsNoNoticeInARefusalHearsToo(int edits) {
    syncAll();
    move();
    close();
    quay.alters =
        frame ->
            frame.hasMapRequest()
                ? frame.toBuilder()
                    .setMapRequest(frame.getMapRequest().toBuilder().clearReadsNoticesInRefusals())
                    .build()
                : frame.hasPulse() ? frame : frame.toBuilder().clearKnownRevocations().build();
    quay.edit(atSea, space, edits);

    quay.upToDate(atSea);

    assertNewClusterHasAllOf(atSea);
  }

  @Test
  void aFormerHostThatWasOutOfReachIsToldLater() {
    syncAll();
    move();
    assertThat(core(admin).status().notices()).anyMatch(one -> one.contains("unfinished"));

    Uplink.subscribe(admin.run(), new SyncObserver() {}, () -> {});
    quay.scheduler.sleep(70 * SECOND);
    quay.upToDate(atSea);

    assertThat(hasMoved(atSea)).isTrue();
    assertThat(core(admin).status().notices()).noneMatch(one -> one.contains("unfinished"));
  }

  @Test
  void aTabletThatMissedAMoveBackFindsItWhenTheOtherHostHasGone() {
    syncAll();
    move();
    close();
    quay.upToDate(atSea);
    relocation.moveBack();
    quay.upToDate(admin);
    quay.edit(atSea, space, 1);

    assertThat(quay.syncPatiently(atSea).problems()).isEmpty();

    assertThat(core(atSea).map().cluster()).isEqualTo(former.cluster());
    assertNewClusterHasAllOf(atSea);
  }

  @Test
  void aSyncThatHearsInItsLastRoundDoesNotEndAtTheFormerHost() {
    syncAll();
    quay.edit(atSea, space, 1);
    quay.upToDate(atSea);
    move();
    List<RevocationEntry> news = new ArrayList<>(notices(admin));
    Core sea = core(atSea);
    quay.loses =
        (from, frame) -> {
          if (frame.hasAnswer() && Quay.sends(atSea, from.other())) {
            sea.run(() -> sea.revocations().queue(news));
            news.clear();
          }
          return false;
        };

    quay.upToDate(atSea);

    assertNewClusterHasAllOf(atSea);
  }

  @Test
  void aTabletThatStaysOnlineLeavesAtOnce() {
    syncAll();
    Uplink.subscribe(atSea.run(), new SyncObserver() {}, () -> {});
    quay.edit(atSea, space, 1);
    quay.upToDate(atSea);
    move();

    Quay.giveFile(admin, atSea, space);
    quay.scheduler.sleep(5 * SECOND);

    assertNewClusterHasAllOf(atSea);
  }

  @Test
  void nothingIsFreedOnTheFormerHostsWord() {
    syncAll();
    quay.edit(atSea, space, 1);
    quay.upToDate(atSea);
    Core sea = core(atSea);
    sea.run(() -> sea.following().coverage().setFollowed(space, false));
    quay.upToDate(atSea);
    move();
    Quay.giveFile(admin, atSea, space);
    Runnable free = () -> sea.run(() -> sea.workspace().eviction(space).run());

    assertThatThrownBy(free::run).hasMessageContaining("ync");
    quay.upToDate(atSea);
    assertNewClusterHasAllOf(atSea);
    free.run();
  }

  @Test
  void whatWasFreedBeforeIsReportedWithoutProofAgainstTheNewHost() {
    syncAll();
    quay.edit(atSea, space, 1);
    quay.upToDate(atSea);
    Core sea = core(atSea);
    sea.run(() -> sea.following().coverage().setFollowed(space, false));
    quay.upToDate(atSea);
    sea.run(() -> sea.workspace().eviction(space).run());
    move();
    Quay.giveFile(admin, atSea, space);

    SyncResult result = quay.upToDate(atSea);

    assertThat(result.warnings()).singleElement().asString().contains("the former host");
    assertThat(result.losses()).isEmpty();
  }

  @Test
  void aFileFromATabletThatHasNotHeardDoesNotAccuseTheNewHost() {
    syncAll();
    core(admin).grant(space, Map.of(chief.name, Role.ADMIN));
    List.of(admin, chief).forEach(quay::upToDate);
    move();
    core(chief).grant(space, Map.of(atSea.name, Role.READER));
    quay.upToDate(chief);
    quay.meet(ashore, admin);
    quay.upToDate(ashore);
    Quay.giveFile(chief, ashore, space);

    assertThat(quay.upToDate(ashore).warnings()).isEmpty();
  }

  @Test
  void aCouriersReceiptsFromTheFormerHostSaveNothing() {
    syncAll();
    move();
    Quay.giveFile(admin, atSea, space);
    Frame map = Frame.newBuilder().setMapUpdate(Wire.bytes(MapCodec.encode(former))).build();

    assertThatThrownBy(() -> new FileReceipts(core(atSea)).read(() -> Quay.file(List.of(map))))
        .hasMessageContaining("has left");
    assertThatThrownBy(() -> core(atSea).connect(ClusterMapJson.print(former)))
        .hasMessageContaining("moved away");
  }

  @Test
  void noAdministratorCanSignANotice() {
    Core thief = core(admin);
    RevocationEntry.Relocate notice = new RevocationEntry.Relocate(1, former, former);

    assertThatThrownBy(
            () ->
                RevocationEntry.sign(
                    thief.organization(),
                    thief.signer(),
                    Credential.decode(thief.credential()),
                    0,
                    notice))
        .isInstanceOf(FormatException.class);
  }

  @Test
  void norPassItsOwnSignatureOffAsTheRecoveryKeys() {
    syncAll();
    relocation.foundCluster();
    Core thief = core(admin);
    RevocationEntry forged =
        RevocationEntry.sign(
            thief.organization(),
            thief.signer(),
            Credential.OF_RECOVERY_KEY,
            0,
            new RevocationEntry.Relocate(1, former, quay.world.map));
    thief.run(() -> thief.revocations().queue(List.of(forged)));

    quay.meet(admin, atSea);

    assertThat(hasMoved(atSea)).isFalse();
  }

  @Test
  void aLaterNoticeUndoesItThoughTheFirstHadTheHighestNumber() {
    syncAll();
    move();
    Core key = quay.recoveryDevice();
    RevocationEntry highest =
        RevocationEntry.sign(
            key.organization(),
            key.signer(),
            Credential.OF_RECOVERY_KEY,
            0,
            new RevocationEntry.Relocate(Integer.MAX_VALUE, former, quay.world.map));
    core(admin).run(() -> core(admin).revocations().queue(List.of(highest)));
    quay.meet(admin, atSea);
    quay.edit(atSea, space, 1);
    quay.upToDate(atSea);

    relocation.sign(core(admin), former);
    quay.world.servers.clear();
    quay.world.servers.addAll(quay.world.otherServers);
    quay.meet(admin, atSea);

    assertThat(core(atSea).map().cluster()).isEqualTo(former.cluster());
    assertThat(quay.upToDate(atSea).warnings()).isEmpty();
    assertNewClusterHasAllOf(atSea);
  }

  @Test
  void aTabletThatIsRestoredFromBeforeTheMoveFollowsAgain() {
    syncAll();
    quay.edit(atSea, space, 1);
    Tablet.Image copy = atSea.image().copy();
    move();
    quay.meet(admin, atSea);
    atSea.restore(copy, quay.scheduler.now());
    quay.scheduler.sleep(SECOND);
    assertThat(hasMoved(atSea)).isFalse();

    quay.meet(admin, atSea);
    quay.upToDate(atSea);

    assertNewClusterHasAllOf(atSea);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatTheRevokerHadFromTheFormerHostKeepsItsEffect(boolean mateIsBackFirst) {
    syncAll();
    quay.edit(atSea, space, 2);
    List.of(atSea, ashore, admin).forEach(quay::upToDate);
    quay.edit(atSea, space, 1);
    List<Item> items = Quay.inOrder(atSea, space);
    quay.meet(atSea, ashore);
    core(admin).with(parts -> parts.revoker().revoke(atSea.name, Erase.NO));
    relocation.foundCluster();
    quay.awaitVoting();
    relocation.sign(core(admin), quay.world.map);
    List<RevocationEntry> list = core(admin).revocations().list().entries();
    core(ashore).run(() -> core(ashore).revocations().queue(list));

    List.of(mateIsBackFirst ? ashore : admin, ashore, admin, ashore, admin).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(ashore)))
        .containsOnly(List.of(items.get(items.size() - 1).id()));
  }

  @Test
  void itsReceiptsDoNotCountAgainstARevocationFromAfterTheMove() {
    syncAll();
    move();
    core(admin).with(parts -> parts.revoker().revoke(atSea.name, Erase.NO));
    quay.upToDate(admin);
    quay.edit(atSea, space, 1);
    List.of(atSea, ashore).forEach(quay::upToDate);
    quay.meet(ashore, admin);

    List.of(ashore, admin, ashore, admin).forEach(quay::upToDate);

    assertThat(held(admin)).hasSize(1).isEqualTo(held(ashore));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAgainstADemotionOrARevocationThatItNeverGot(boolean revokes) {
    syncAll();
    if (revokes) {
      core(admin).with(parts -> parts.revoker().revoke(atSea.name, Erase.NO));
    }
    move();
    if (!revokes) {
      core(admin).grant(space, Map.of(atSea.name, Role.READER));
    }
    quay.edit(atSea, space, 1);
    List.of(atSea, ashore).forEach(quay::upToDate);
    quay.upToDate(admin);
    quay.meet(ashore, admin);

    List.of(ashore, admin, ashore, admin).forEach(quay::upToDate);

    assertThat(held(admin)).hasSize(1).isEqualTo(held(ashore));
  }

  @Test
  void norWhenAMemberPublishesThemAllTheSame() {
    syncAll();
    move();
    Decision.DEMOTE.makeUnsettled(quay, atSea, chief, space);
    quay.edit(atSea, space, 1);
    List.of(atSea, ashore).forEach(quay::upToDate);
    List<Hash> late = List.of(requireNonNull(core(atSea).lastOwnBundle(space)));
    quay.meet(ashore, admin);

    core(ashore)
        .run(
            () -> {
              Workspace parts = core(ashore).workspace();
              SpaceAccess access = parts.verifiedStore.access(space);
              Hash demotion = access.rights().openDemotions(atSea.id).get(0).id();
              Hash grant = access.rights().allGrants(ashore.id).get(0).id();
              Action.Proof proof =
                  parts
                      .outbox
                      .receipts()
                      .prove(space, atSea.id, demotion, demotion, late, former)
                      .get(0);
              parts.recorder.record(space, grant, proof, Wrapping.NONE, new Batch());
            });
    List.of(ashore, admin, ashore, admin).forEach(quay::upToDate);

    assertThat(List.of(held(admin), held(ashore))).containsOnly(late);
  }

  @Test
  void aThiefsOrderAtAFormerHostThatWasNeverToldEndsAtTheNewOne() {
    syncAll();
    core(admin).run(() -> core(admin).workspace().administration().promote(chief.name));
    List.of(admin, chief).forEach(quay::upToDate);
    move();
    core(admin).with(parts -> parts.revoker().revoke(chief.name, Erase.NO));
    quay.upToDate(admin);
    core(chief).with(parts -> parts.revoker().revoke(atSea.name, Erase.NO));
    List.of(chief, atSea).forEach(quay::sync);
    assertThat(core(atSea).revocations().list().isRevoked(atSea.id)).isTrue();

    core(atSea).run(() -> core(atSea).revocations().queue(notices(admin)));
    quay.sync(atSea);

    assertThat(core(atSea).revocations().list().isRevoked(atSea.id)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsWordIsTakenBackAlsoByHandOrAtAnUpgrade(boolean byHand) {
    syncAll();
    quay.edit(atSea, space, 1);
    quay.upToDate(atSea);
    move();
    Core sea = core(atSea);
    if (byHand) {
      sea.connect(ClusterMapJson.print(quay.world.map));
    } else {
      Batch asStoredBefore = RevocationRows.put(new Batch(), notices(admin));
      sea.run(() -> sea.workspace().engine.write(asStoredBefore));
      atSea.crash(quay.scheduler.now());
      quay.scheduler.sleep(SECOND);
    }

    assertThat(unsaved(atSea)).isEqualTo(Quay.inOrder(atSea, space).size());
    assertThat(quay.upToDate(atSea).warnings()).isEmpty();
    assertNewClusterHasAllOf(atSea);
  }

  @Test
  void theFormerHostsDatesHoldLateWorkOnATabletThatNeverKnewIt() {
    List.of(admin, atSea, ashore).forEach(quay::upToDate);
    Decision.DEMOTE.makeUnsettled(quay, atSea, chief, space);
    quay.edit(atSea, space, 1);
    List.of(atSea, ashore, ashore).forEach(quay::sync);
    List<Hash> late = held(ashore);
    assertThat(late).hasSize(1);
    relocation.foundCluster();
    quay.awaitVoting();
    relocation.sign(core(admin), quay.world.map);
    core(ashore).run(() -> core(ashore).revocations().queue(notices(admin)));
    core(chief).connect(ClusterMapJson.print(quay.world.map));

    List.of(ashore, chief).forEach(quay::upToDate);

    assertThat(Quay.inOrder(chief, space)).anyMatch(item -> item instanceof Bundle);
    assertThat(List.of(held(ashore), held(chief))).containsOnly(late);
  }

  @Test
  void aPhotoThatAShipmateCompletesAfterTheNoticeIsNotSavedOnTheFormerHostsWord() {
    syncAll();
    Core shore = core(ashore);
    shore.run(() -> shore.outbox().cache().setBudget(0L));
    shore.run(shore.outbox().cache()::trim);
    quay.attach(atSea, space, 100_000);
    List.of(atSea, ashore).forEach(quay::upToDate);
    move();
    shore.run(() -> shore.revocations().queue(notices(admin)));

    shore.run(() -> shore.outbox().cache().setBudget(null));
    quay.meet(ashore, atSea);

    List<AttachmentIndex.Row> photos =
        shore.with(parts -> parts.outbox.attachments().rows(AttachmentIndex.State.HELD));
    assertThat(photos)
        .isNotEmpty()
        .noneMatch(row -> shore.with(parts -> parts.outbox.saved().isSaved(row)));
    quay.upToDate(ashore);
    assertThat(unsaved(ashore)).isZero();
    assertNewClusterHasAllOf(ashore);
  }

  @Test
  void aNoticeThatOutlivesAFailedWriteIsFollowedAtOnce() {
    syncAll();
    move();
    List<RevocationEntry> news = notices(admin);
    Core sea = core(atSea);
    Runnable keepsOnlyItsFirstBatch =
        () -> {
          Engine engine = sea.verifiedStore().store().engine();
          engine.write(RevocationRows.put(new Batch(), news));
          engine.sync();
          throw new StoreException("the disk is full");
        };

    assertThatThrownBy(() -> sea.run(keepsOnlyItsFirstBatch)).isInstanceOf(StoreException.class);

    assertThat(unsaved(atSea)).isPositive();
    assertThat(hasMoved(atSea)).isTrue();
  }

  private void syncAll() {
    quay.world.tablets.forEach(quay::upToDate);
  }

  private void move() {
    relocation.foundCluster();
    quay.awaitVoting();
    relocation.sign(core(admin), quay.world.map);
    assertThat(quay.upToDate(admin).warnings()).isEmpty();
  }

  private void close() {
    relocation.tellFormerCluster();
    assertThat(quay.scheduler.await(20 * SECOND, relocation::isClosed)).isTrue();
  }

  private List<RevocationEntry> notices(Tablet tablet) {
    return core(tablet).revocations().list().relocations().entries();
  }

  private boolean hasMoved(Tablet tablet) {
    return core(tablet).map().cluster().equals(quay.world.map.cluster());
  }

  private long unsaved(Tablet tablet) {
    return core(tablet).with(parts -> parts.outbox.saved().unsaved(space).items());
  }

  private List<Hash> held(Tablet tablet) {
    return core(tablet).with(parts -> new ArrayList<>(parts.holds.held(space)));
  }

  private void assertNewClusterHasAllOf(Tablet tablet) {
    for (Item item : Quay.inOrder(tablet, space)) {
      assertThat(quay.world.servers)
          .filteredOn(server -> server.canServe(Wire.bytes(item.encoded())))
          .hasSizeGreaterThanOrEqualTo(2);
    }
  }
}
